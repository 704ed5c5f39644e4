// This makes a WATCH of node-redis fail, and then a transaction that watches nothing. See watch_test.go.
import { setTimeout as sleep } from 'node:timers/promises';
import { WatchError } from 'redis';

const region = 'use';
const sentinels = process.argv.slice(2).map((address) => ({ host: address.split(':')[0], port: Number(address.split(':')[1]) }));
let user, password, tls;

// PAGE

let outcome;
for (; !outcome; await sleep(100)) { // A busy machine may fail a command.
  const refusal = await client.use((connection) => connection.watch('perch:log')).catch((e) => e.message);
  if (!refusal.startsWith('ERR')) continue;
  outcome = await client.multi().incr('coins').exec().then(() => 'it ran', (e) => e instanceof WatchError && 'it met a conflict');
}
process.stdout.write(`${outcome}\n`, () => process.exit(0));
