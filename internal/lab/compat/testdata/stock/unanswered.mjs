// This ends a use of node-redis while its WATCH has no reply, and then makes a transaction that watches nothing. See watch_test.go.
import { setTimeout as sleep } from 'node:timers/promises';
import { WatchError } from 'redis';

const region = 'use';
const sentinels = process.argv.slice(2).map((address) => ({ host: address.split(':')[0], port: Number(address.split(':')[1]) }));
let user, password, tls;

// PAGE

const other = sendOnce(client.duplicate());
other.on('error', console.error);
await other.connect();

let outcome;
for (; !outcome; await sleep(100)) { // A busy machine may fail a command.
  let watched;
  await client.use(async (connection) => { watched = connection.watch('stock').catch(() => null); });
  if (!(await watched) || !(await other.incr('stock').catch(() => null))) continue;
  outcome = await client.multi().incr('coins').exec().then(() => 'it ran', (e) => e instanceof WatchError && 'it met a conflict');
}
process.stdout.write(`${outcome}\n`, () => process.exit(0));
