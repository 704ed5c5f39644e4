// This takes from the waiter of ioredis its subscriptions, and then a command, as a frozen node would. See slow_test.go.
import { Socket } from 'node:net';
import { setTimeout as sleep } from 'node:timers/promises';

const region = 'use';
const sentinels = process.argv.slice(2).map((address) => ({ host: address.split(':')[0], port: Number(address.split(':')[1]) }));
let user, password, tls;
const finish = (text) => process.stdout.write(`${text}\n`, () => process.exit(0));

// PAGE

while (!(await waiter.ping().catch(() => null))) await sleep(100);

// Left to itself, it subscribes again after a minute.
const subscribers = () => waiter.connector.failoverDetector?.sentinels.map(({ client }) => client).filter((c) => c.status === 'ready') ?? [];
const giveUp = setTimeout(finish, 50_000, 'it has no subscription');
while (!subscribers().length) await sleep(100);
await Promise.all(subscribers().map(({ stream }) => new Promise((resolve) => stream.once('close', resolve).destroy())));
do await sleep(100);
while (!subscribers().length);
clearTimeout(giveUp);

setTimeout(finish, 90_000, 'it still waits');
if (waiter.options.socketTimeout) waiter.options.socketTimeout /= 20; // to shorten the test
let lost = false;
const write = Socket.prototype.write;
Socket.prototype.write = function (data, ...rest) {
  if (lost || !/dbsize/i.test(String(data))) return write.call(this, data, ...rest);
  lost = true;
  return true;
};
let size;
while ((size = await waiter.dbsize().catch(() => null)) === null) await sleep(100); // A busy machine may fail a command.
finish(`subscribed again; lost ${lost}; keys ${size}`);
