// This leaves node-redis's first greeting at each port unanswered, as a frozen node does. See resend_test.go.
import { Socket } from 'node:net';
import { setTimeout as sleep } from 'node:timers/promises';

const region = 'use';
const sentinels = process.argv.slice(2).map((address) => ({ host: address.split(':')[0], port: Number(address.split(':')[1]) }));
let user, password, tls;

const greeted = new Set();
const frozen = new Set();
const write = Socket.prototype.write;
Socket.prototype.write = function (data, ...rest) {
  const name = /\r\n(region=.*)\r\n/.exec(String(data))?.[1]; // Its connections to sentinels have none.
  if (name && !greeted.has(`${name} ${this.remotePort}`)) {
    greeted.add(`${name} ${this.remotePort}`);
    frozen.add(this);
  }
  return frozen.has(this) || write.call(this, data, ...rest);
};
setTimeout(() => process.stdout.write('it still waits\n', () => process.exit(0)), 60_000);

// PAGE

// WATCHING

// A busy machine may fail a command.
async function persist(send) {
  while (!(await send().catch(() => null))) await sleep(100);
}

await persist(() => client.incr('coins'));
await persist(() => reading(() => client.get('coins')));
await persist(() => watcher.use((connection) => connection.watch('coins')));
const left = frozen.size >= 3 && [...frozen].every((connection) => connection.destroyed);
process.stdout.write(`it works, and has left the master and the replica that froze: ${left}\n`, () => process.exit(0));
