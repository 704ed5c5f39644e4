// Sends the commands on its input as one pipeline, and prints what became of each. Its argument is a port.
import { json } from 'node:stream/consumers';
import { Redis } from 'ioredis';

const commands = await json(process.stdin);
const client = new Redis(Number(process.argv[2]));
await client.ping();
console.log('ready');
const replies = await client.pipeline(commands).exec();
console.log(JSON.stringify(replies.map(([error, reply]) => error?.message ?? (reply === null ? 'null' : 'value'))));
client.disconnect();
