// This loses the last command of a transaction of reads once, and then that of a pipeline, so that ioredis gets only some replies. See slow_test.go.
import { Socket } from 'node:net';
import { setTimeout as sleep } from 'node:timers/promises';

const region = 'use';
const sentinels = process.argv.slice(2).map((address) => ({ host: address.split(':')[0], port: Number(address.split(':')[1]) }));
let user, password, tls;

// PAGE

let lost = true;
const write = Socket.prototype.write;
Socket.prototype.write = function (data, ...rest) {
  if (!lost && String(data).includes('\r\ncoins\r\n')) {
    lost = true;
    data = String(data).slice(0, String(data).lastIndexOf('*'));
  }
  return write.call(this, data, ...rest);
};

async function loseOnce(build) {
  for (; ; await sleep(100)) { // A busy machine may fail a command.
    lost = false;
    const [error, coins] = await reading(build).then((replies) => replies.at(-1), (e) => [e]);
    if (error?.name === 'AbortError') return error.name;
    if (!error && lost) return coins;
  }
}

while (!(await writer.set('coins', 60).catch(() => null))) await sleep(100);
const atomic = await loseOnce(() => reader.multi().get('coins'));
const piped = await loseOnce(() => reader.pipeline().get('coins').get('coins'));
process.stdout.write(`lost once, then read ${[...new Set([atomic, piped])]}\n`, () => process.exit(0));
