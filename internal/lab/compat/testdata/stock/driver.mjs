// This drives ioredis or node-redis. See stock_driver_test.go for what a driver does.
import { readFileSync } from 'node:fs';
import { performance } from 'node:perf_hooks';
import { setTimeout as sleep } from 'node:timers/promises';

const job = JSON.parse(process.argv[2]);
const parse = (address) => ({ host: address.split(':')[0], port: Number(address.split(':')[1]) });
const region = job.Region;
const sentinels = job.Sentinels.map(parse);
const user = job.User || undefined;
const password = job.Password || undefined;
const tls = job.CA ? { ca: readFileSync(job.CA) } : undefined;

// PAGE

async function ioredis() {
  // A command's time-out would otherwise include finding the master and connecting to it.
  await Promise.all([writer, reader].map((c) => new Promise((resolve) => c.once('ready', resolve))));
  const own = job.Pings && new Redis({ ...parse(job.Ping), username: user, password, tls });
  return {
    get: (key) => reader.get(key),
    incr: (key) => writer.incr(key),
    pipe: async (key) => {
      for (const [e] of await writer.pipeline().incr(key).set('tail', 1).exec()) if (e) throw e;
    },
    multi: (a, b) => writer.multi().incr(a).incrby(b, 2).exec(),
    mget: (a, b) => reader.mget(a, b),
    ping: () => own.ping(),
  };
}

async function nodeRedis() {
  const { createClient } = await import('redis');
  const own = job.Pings && (await createClient({ username: user, password, socket: { ...socket, ...parse(job.Ping) } }).connect());
  const get = (key, attempt) => {
    if (attempt > 0) lines += `resent 0 ${Date.now() * 1000} 0 ok\n`;
    return client.get(key);
  };
  return {
    get: (key, attempts = 0) => reading(() => get(key, attempts++)),
    incr: (key) => client.incr(key),
    pipe: (key) => client.multi().incr(key).set('tail', '1').execAsPipeline(),
    multi: (a, b) => client.multi().incr(a).incrBy(b, 2).exec(),
    mget: (a, b) => client.mGet([a, b]),
    ping: () => own.ping(),
  };
}

const ops = await (job.Client === 'ioredis' ? ioredis() : nodeRedis());
await ops.multi(`${job.Prefix}a`, `${job.Prefix}b`);
console.log(`ready [${(await ops.mget(`${job.Prefix}a`, `${job.Prefix}b`)).join(' ')}]`);

let stopped = false;
let running = 0;
let lines = '';
process.stdin.on('end', () => (stopped = true)).resume();
const acknowledged = new Set();

async function issue(kind, n, run) {
  const began = performance.now();
  const date = Date.now() * 1000;
  let outcome = 'ok';
  running++;
  try {
    await run(job.Prefix + n);
  } catch (e) {
    outcome = JSON.stringify(e.message || e.constructor.name);
  }
  running--;
  lines += `${kind} ${n} ${date} ${Math.round((performance.now() - began) * 1000)} ${outcome}\n`;
}

let writes = 0;
async function write(key) {
  await (job.Defaults && writes++ % 2 ? ops.pipe : ops.incr)(key);
  acknowledged.add(key);
}

async function read(key) {
  const written = acknowledged.has(key);
  if ((await ops.get(key)) === null && written) throw new Error('stale');
}

async function keepWatching(kind, finish) {
  // WATCHING
  if (await watcher.acquire().then(() => true, () => false)) throw new Error('acquire() lends a connection that a crash can lose');
  const transact = (key) =>
    watcher.use(async (connection) => {
      await connection.watch(key);
      await connection.get(key);
      await finish(connection, key);
    });
  for (let n = 0; !stopped; await sleep(1)) await issue(kind, n++, (key) => transact(`${key}:${kind}`));
}
if (job.Watches) {
  keepWatching('watched', (connection, key) => connection.multi().incr(key).exec());
  keepWatching('abandoned', () => sleep(200));
}

setInterval(() => {
  process.stdout.write(lines);
  lines = '';
}, 50);
for (let i = 0, zero = performance.now(); !stopped; await sleep(1)) {
  for (; (i * 1000) / job.Rate <= performance.now() - zero; i++) {
    const n = Math.floor(i / 11);
    if (i % 11 === 0) {
      issue('write', n, write);
      continue;
    }
    if (job.Pings && i % 2 === 0) issue('ping', 0, ops.ping);
    issue('read', n - Math.floor(Math.random() * job.Recent), read);
  }
}
while (running > 0) await sleep(10);
process.stdout.write(lines, () => process.exit(0));
lines = '';
