// This sends one pipeline through node-redis, and loses its last two commands once. See cut_test.go.
import { Socket } from 'node:net';

const region = 'use';
const sentinels = process.argv.slice(2).map((address) => ({ host: address.split(':')[0], port: Number(address.split(':')[1]) }));
let user, password, tls;

// PAGE

let losses = 2;
const write = Socket.prototype.write;
Socket.prototype.write = function (data, ...rest) {
  return (String(data).includes('lost') && losses-- > 0) || write.call(this, data, ...rest);
};
await client.multi().incr('node-redis').set('lost', 'x').set('lost', 'y').execAsPipeline().catch((e) => {
  console.log('the pipeline failed:', e.message);
});
process.exit(0);
