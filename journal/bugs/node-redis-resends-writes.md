# With the documented settings, node-redis applied writes twice when its node crashed

Status: fixed. Found by a tester who checked every promise, on real processes.

**How it showed.** The region's master was killed while node-redis 6.4 sent `INCR`s of new keys. 15 of 2,236 gave 2, and no error reached the application.
That breaks [P35](../promises.md). docs/clients.md admitted it, and the tests exempted node-redis.

**Cause.** In Sentinel mode, node-redis sends a command again if its connection to the master ends before the reply, up to `maxCommandRediscovers` times. A node cannot tell the copy from a new write.

**Fix.** Both blocks for node-redis in [docs/sentinel.md](../../docs/sentinel.md#node-redis-64) now use a wrapper, `sendOnce`. The client still looks for a new master and tries again, but the second try gets the first one's outcome, and sends nothing.
Perch itself is unchanged. Two other faults of the old blocks kept the client from recovering:

- It gave up looking for a sentinel after 17 tries, so a start during an outage ended the process. The limit is now `Infinity`. So that commands do not pile up meanwhile, the wrapper refuses new ones after 20 s.
- If `use` ends with a watch open, node-redis sends `RESET`. If the node then fails, it never lends that connection again, and every later `use` hangs. The wrapper now sends that `RESET` first, and repeats it until it succeeds.

**Tests.** `compat.TestNodeRedisResendsNoWriteWhenItsNodeFails` runs both blocks through a crash, a long freeze and a stop. With the old blocks, or without the early `RESET`, a watcher hangs. If the wrapper lets the second try send, 110 writes apply twice.
`TestNodeRedisOutlastsTheLossOfAllNodes` kills all nodes for 20 s, and starts a second client meanwhile. With the old blocks, that one exits.
`TestStockClientsLeaveANodeThatCannotServe` no longer exempts node-redis. With `-hard-faults` and the old block, 108 writes applied twice there.
The first case now gives none twice in 2,218, and none in 2,222 when all nodes are killed.
The tests of stops, short freezes, cut pipelines and lost watches take `sendOnce` out, so they still show what Perch does for a client that resends.

**Cost.** A write that waits through a handover now fails, with no effect, as it does in go-redis and ioredis. Before, node-redis sent it to the new master.
The wrapper rests on `_execute` and `resetIfDirty`, which node-redis does not document. Commands from the first 20 s of an outage wait until it ends.
A second tester showed that a crash just before a `release()` lost the connection to a failed `RESET`, and so stopped all of that client's writes. `sendOnce` now refuses `acquire`, in favour of `use`. Without that refusal, `TestNodeRedisResendsNoWriteWhenItsNodeFails` fails.
At first the wrapper sent its `RESET` only once, and we thought that `use` could then lose a connection only if the next master failed too. [One clean stop was enough](node-redis-use-hangs-after-a-stop.md).

**Not chosen.** `maxCommandRediscovers: 0` also stops the resending, and the tester saw no write apply twice with it. But by the client's source, one failed search then leaves it listening to no sentinel, so it would not leave a node that later freezes.
`scanInterval` would start a new search, but all commands wait during each, for 5 s if the first sentinel is frozen. We ran neither.
