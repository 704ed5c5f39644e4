// This sends one pipeline through node-redis, whose last two commands are as late as a packet that is lost three times. See cut_test.go.
import { Socket } from 'node:net';

const region = 'use';
const sentinels = process.argv.slice(2).map((address) => ({ host: address.split(':')[0], port: Number(address.split(':')[1]) }));
let user, password, tls;

// PAGE

let losses = 2;
const write = Socket.prototype.write;
Socket.prototype.write = function (data, ...rest) {
  if (!String(data).includes('lost') || losses-- <= 0) return write.call(this, data, ...rest);
  setTimeout(() => write.call(this, data, ...rest), 1400);
  return true;
};
await client.multi().incr('node-redis').set('lost', 'x').set('lost', 'y').execAsPipeline().catch(console.log);
console.log('the pipeline has ended');
process.exit(0);
