// This abandons a watch of node-redis, and makes the first three tries to reset its connection fail. See watch_test.go.
import { Socket } from 'node:net';
import { setTimeout as sleep } from 'node:timers/promises';

const region = 'use';
const sentinels = process.argv.slice(2).map((address) => ({ host: address.split(':')[0], port: Number(address.split(':')[1]) }));
let user, password, tls;

// PAGE

// The first RESET crosses a farewell, and the second finds that connection closed. The third loses the next connection.
const sayFarewell = (socket) => socket.push('-UNKNOWN the node has ended this connection, perhaps in the middle of a pipeline\r\n');
const close = (socket) => socket.destroy();
const faults = [sayFarewell, close, close];
const ended = new Set();
const write = Socket.prototype.write;
Socket.prototype.write = function (data, ...rest) {
  if (String(data).includes('\r\nRESET\r\n') && faults.length > 0) {
    ended.add(this);
    setImmediate(faults.shift(), this);
  }
  return ended.has(this) || write.call(this, data, ...rest);
};

// A busy machine may fail a command.
async function persist(send) {
  while (!(await send().catch(() => null))) await sleep(100);
}

await client.use((connection) => persist(() => connection.watch('coins'))); // If this rejects, the connection is lost.
await persist(() => client.use((connection) => connection.incr('coins')));
process.stdout.write(`it writes again, with ${faults.length} faults left\n`, () => process.exit(0));
