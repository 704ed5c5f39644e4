// This makes watched transactions through ioredis or node-redis. The first waits for a line of input before its MULTI. See watch_test.go.
import { once } from 'node:events';
import { setTimeout as sleep } from 'node:timers/promises';

const [key, ...addresses] = process.argv.slice(2);
const region = 'use';
const sentinels = addresses.map((address) => ({ host: address.split(':')[0], port: Number(address.split(':')[1]) }));
let user, password, tls;

// PAGE

// WATCHING

async function buy(connection, think) {
  await connection.watch(key);
  const coins = Number(await connection.get(key));
  await think();
  return connection.multi().set(key, String(coins + 1)).exec();
}

const attempt = (think) => (key === 'ioredis' ? buy(watcher, think) : watcher.use((connection) => buy(connection, think)));

const outcome = await attempt(async () => {
  console.log('watching');
  await once(process.stdin, 'data');
  setTimeout(() => console.log('sent'), 100);
}).catch((e) => e.message);
do await sleep(100);
while (!(await attempt(() => {}).catch(() => null)));
process.stdout.write(`the first got ${outcome}\n`, () => process.exit(0));
