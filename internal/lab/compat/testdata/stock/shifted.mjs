// This gives the reader of ioredis a transaction that the node refuses, and three reads behind it. See slow_test.go.
import { setTimeout as sleep } from 'node:timers/promises';

const region = 'use';
const sentinels = process.argv.slice(2).map((address) => ({ host: address.split(':')[0], port: Number(address.split(':')[1]) }));
let user, password, tls;
setTimeout(() => process.stdout.write('it still waits\n', () => process.exit(0)), 90_000).unref();

// PAGE

const keys = ['ann', 'bob', 'cy'];
while (!(await writer.mset(keys.flatMap((key) => [key, key])).catch(() => null))) await sleep(100);

for (; ; await sleep(100)) { // A busy machine may fail a command, but must not change a reply.
  await Promise.allSettled([reader.ping(), waiter.ping()]);
  reader.multi().get('ann').dbsize().exec().catch(() => {});
  const values = await Promise.all(keys.map((key) => reader.get(key).catch(() => undefined)));
  if (values.includes(undefined) && values.every((value, i) => value === undefined || value === keys[i])) continue;
  process.stdout.write(`read ${values}\n`, () => process.exit(0));
  break;
}
