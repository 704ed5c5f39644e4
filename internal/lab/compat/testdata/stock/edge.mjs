// This drives ioredis or node-redis, with default settings. See edge_faults_test.go for what it does.
import { setTimeout as sleep } from 'node:timers/promises';
import { Redis } from 'ioredis';
import { createClient } from 'redis';

const workers = 8;
const job = JSON.parse(process.argv[2]);
const url = `redis://${job.Ping}`;
const isIoredis = job.Client === 'ioredis';
const listen = (client) => (job.Reconnects ? client.on('error', () => {}) : client);
const open = () => (isIoredis ? listen(new Redis(url)) : listen(createClient({ url })).connect());
const shared = await open();
const quiet = await open();
const third = await open();

// Each adds 2 to a key, and returns its value.
const writes = [
  (key) => (isIoredis ? shared.incrby(key, 2) : shared.incrBy(key, 2)),
  async (key) => (await Promise.all([shared.incr(key), shared.incr(key)]))[1],
  async (key) => {
    const last = (await shared.multi().incr(key).incr(key).exec())[1];
    return isIoredis ? last[1] : last;
  },
];

async function report(kind, run) {
  const date = Date.now() * 1000;
  const began = performance.now();
  const outcome = await run().then(() => 'ok', (e) => JSON.stringify(e.message));
  console.log(`${kind} 0 ${date} ${Math.round((performance.now() - began) * 1000)} ${outcome}`);
  return outcome === 'ok';
}

const newCounter = () => ({ key: job.Prefix + Math.random(), acknowledged: 0 });
const counters = Array.from({ length: workers + job.Resting }, newCounter);
const draw = (n) => Math.floor(Math.random() * n);
let stopped = false;

async function read(client, i) {
  const { key, acknowledged } = counters[i];
  if (Number(await client.get(key)) < acknowledged) throw new Error('wrong: stale');
}

async function write(i) {
  const counter = counters[i];
  const n = await writes[i % 3](counter.key);
  if (n !== counter.acknowledged + 2) throw new Error(`wrong: ${n}, not ${counter.acknowledged + 2}`);
  counter.acknowledged = n;
}

async function work(i) {
  while (!stopped) {
    if (!(await report('write', () => write(i)))) counters[i] = newCounter();
    await report('read', () => read(shared, draw(workers)));
  }
}

async function readQuietly() {
  for (; !stopped; await sleep(2)) await report('quiet', () => quiet.get('quiet'));
}

async function writeResting() {
  while (!stopped) {
    const i = workers + draw(job.Resting);
    if (!(await report('write', () => write(i)))) counters[i] = newCounter();
    await report('cached', () => read(third, i));
  }
}

async function readResting() {
  for (; !stopped; await sleep(5)) await report('cached', () => read(third, workers + draw(job.Resting)));
}

const resting = job.Resting ? [writeResting, ...Array(4).fill(readResting)] : [];
console.log('ready');
process.stdin.on('end', () => (stopped = true)).resume();
await Promise.all([readQuietly(), ...resting.map((run) => run()), ...Array.from({ length: workers }, (_, i) => work(i))]);
await Promise.all([shared.quit(), quiet.quit(), third.quit()]);
