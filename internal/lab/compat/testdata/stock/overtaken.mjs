// This ends a use of node-redis while its WATCH waits for a new connection to the master. It then makes a transaction
// that watches nothing. See watch_test.go.
import { Socket } from 'node:net';
import { setTimeout as sleep } from 'node:timers/promises';
import { WatchError } from 'redis';

const region = 'use';
const sentinels = process.argv.slice(2).map((address) => ({ host: address.split(':')[0], port: Number(address.split(':')[1]) }));
let user, password, tls;

let toMaster;
const write = Socket.prototype.write;
Socket.prototype.write = function (data, ...rest) {
  if (String(data).includes('\r\ncoins\r\n')) toMaster = this;
  return write.call(this, data, ...rest);
};

// PAGE

const other = sendOnce(client.duplicate());
other.on('error', console.error);
await other.connect();

let outcome;
for (; !outcome; await sleep(100)) { // A busy machine may fail a command.
  if (!(await client.incr('coins').catch(() => null)) || toMaster.destroyed) continue;
  await new Promise((resolve) => toMaster.once('close', resolve).destroy());
  let watched;
  await client.use(async (connection) => { watched = connection.watch('stock').catch(() => null); });
  if (!(await watched) || !(await other.incr('stock').catch(() => null))) continue;
  outcome = await client.multi().incr('coins').exec().then(() => 'it ran', (e) => e instanceof WatchError && 'it met a conflict');
}
process.stdout.write(`${outcome}\n`, () => process.exit(0));
