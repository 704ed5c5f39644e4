import assert from "node:assert/strict";
import Redis from "ioredis";

const [db, other] = [0, 1].map(() => new Redis(Number(process.argv[2])));

await db.set("ban", "x", "EX", 3600);
assert.ok((await db.ttl("ban")) > 60);
await db.hset("player", { level: 3 });
assert.deepEqual({ ...(await db.hgetall("player")) }, { level: "3" });

const buy = () => db.multi().decrby("coins", 5).sadd("items", "sword").exec();
await db.watch("coins");
await other.set("coins", 20);
assert.equal(await buy(), null);
await db.watch("coins");
assert.deepEqual(await buy(), [[null, 15], [null, 1]]);
assert.deepEqual(await db.smembers("items"), ["sword"]);

assert.deepEqual((await db.scanStream({ match: "*s" }).toArray()).flat(), ["coins", "items"]);

const next = other.xread("BLOCK", 0, "STREAMS", "perch:log", "4");
assert.equal(await db.xadd("perch:log", "*", "event", "won"), "5-0");
assert.match(JSON.stringify(await next), /"5-0".*"event","won"/);

await Promise.all([db.quit(), other.quit()]);
console.log("ok");
