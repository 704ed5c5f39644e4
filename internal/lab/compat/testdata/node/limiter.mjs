// Thirty requests at once, by way of ioredis and node-redis at each port, against a limit of ten.
import Redis from "ioredis";
import { createClient } from "redis";
import { RateLimiterRedis, RateLimiterRes } from "rate-limiter-flexible";

const limiters = [];
for (const port of process.argv.slice(2).map(Number)) {
  const limit = { points: 10, duration: 3600 };
  const nodeRedis = await createClient({ socket: { port } }).connect();
  limiters.push(new RateLimiterRedis({ ...limit, storeClient: new Redis(port) }));
  limiters.push(new RateLimiterRedis({ ...limit, storeClient: nodeRedis, useRedisPackage: true }));
}
const consume = (_, i) => limiters[i % limiters.length].consume("player");
const results = await Promise.allSettled(Array.from({ length: 30 }, consume));
const allowed = results.filter((r) => r.status === "fulfilled").length;
const limited = results.filter((r) => r.reason instanceof RateLimiterRes).length;
const { consumedPoints } = await limiters.at(-1).get("player");
console.log("allowed", allowed, "limited", limited, "consumed", consumedPoints);
process.exit(0);
