// This gives ioredis a read that outlasts its reader's socketTimeout, and another read behind that. See slow_test.go.
import { setTimeout as sleep } from 'node:timers/promises';

const region = 'use';
const sentinels = process.argv.slice(2).map((address) => ({ host: address.split(':')[0], port: Number(address.split(':')[1]) }));
let user, password, tls;
setTimeout(() => process.stdout.write('it still waits\n', () => process.exit(0)), 90_000).unref();

// PAGE

// A busy machine may fail a command.
async function persist(send) {
  for (; ; await sleep(100)) {
    try {
      return await send();
    } catch {}
  }
}

const follow = (client) => client.xread('BLOCK', 2000, 'STREAMS', 'perch:log', '$');
await persist(() => writer.set('coins', 60));
let entries, coins;
do [entries, coins] = await persist(() => Promise.all([follow(waiter), reader.get('coins')]));
while (entries); // A SET that had timed out has ended the wait.

async function batch(commands) {
  const [[error, reply]] = await commands.exec();
  if (error) throw error;
  return reply;
}
const size = await persist(() => batch(waiter.pipeline().dbsize()));
const piped = await persist(() => batch(reader.pipeline([['get', 'coins']])));
const atomic = await persist(() => batch(reader.multi().get('coins')));
const keys = await persist(() => waiter.scanStream().toArray());

process.stdout.write(`entries ${entries}; coins ${coins} ${piped} ${atomic}; keys ${size} ${keys.flat()}\n`, () => process.exit(0));
