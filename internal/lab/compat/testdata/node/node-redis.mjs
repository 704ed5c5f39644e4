import assert from "node:assert/strict";
import { createClient, WatchError } from "redis";

const url = `redis://127.0.0.1:${process.argv[2]}`;
const [db, other] = await Promise.all([0, 1].map(() => createClient({ url }).connect()));

await db.set("ban", "x", { expiration: { type: "EX", value: 3600 } });
assert.ok((await db.ttl("ban")) > 60);
await db.hSet("player", { level: 3 });
assert.deepEqual({ ...(await db.hGetAll("player")) }, { level: "3" });

const buy = () => db.multi().decrBy("coins", 5).sAdd("items", "sword").exec();
await db.watch("coins");
await other.set("coins", "20");
await assert.rejects(buy(), WatchError);
await db.watch("coins");
assert.deepEqual(await buy(), [15, 1]);
assert.deepEqual(await db.sMembers("items"), ["sword"]);

const keys = [];
for await (const page of db.scanIterator({ MATCH: "*s" })) keys.push(...page);
assert.deepEqual(keys, ["coins", "items"]);

const next = other.xRead({ key: "perch:log", id: "4" }, { BLOCK: 0 });
assert.equal(await db.xAdd("perch:log", "*", { event: "won" }), "5-0");
assert.match(JSON.stringify(await next), /"5-0".*"event":"won"/);

await Promise.all([db.close(), other.close()]);
console.log("ok");
