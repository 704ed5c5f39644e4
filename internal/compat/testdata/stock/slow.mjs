// This gives the reader of ioredis a read that outlasts its socketTimeout, and another read behind that. See slow_test.go.
import { setTimeout as sleep } from 'node:timers/promises';

const region = 'use';
const sentinels = process.argv.slice(2).map((address) => ({ host: address.split(':')[0], port: Number(address.split(':')[1]) }));
let user, password, tls;
setTimeout(() => process.stdout.write('it still waits\n', () => process.exit(0)), 90_000).unref();

// PAGE

// A busy machine may fail a command.
async function persist(send) {
  for (; ; await sleep(100)) {
    try {
      return await send();
    } catch {}
  }
}

const follow = (client) => client.xread('BLOCK', 2000, 'STREAMS', 'perch:log', '$');
await persist(() => writer.set('coins', 60));
let entries, coins;
do [entries, coins] = await persist(() => Promise.all([follow(reader), reader.get('coins')]));
while (entries); // A SET that had timed out has ended the wait.

let refusal;
try {
  await follow(reader.pipeline()).exec();
} catch (e) {
  refusal = e.message;
}

async function batch(commands) {
  const [[error, reply]] = await commands.exec();
  if (error) throw error;
  return reply;
}
const size = await persist(() => batch(waiter.pipeline().dbsize()));
const piped = await persist(() => batch(reader.pipeline([['get', 'coins']])));
const atomic = await persist(() => batch(reader.multi().get('coins')));
const keys = await persist(() => reader.scanStream().toArray());

// The process ends only if waiter ends with reader.
await persist(() => reader.get('coins'));
for (const client of [writer, reader]) client.disconnect();
console.log(`entries ${entries}; coins ${coins} ${piped} ${atomic}; keys ${size} ${keys.flat()}; ${refusal}`);
