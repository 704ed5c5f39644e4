# Testing with applications' libraries

Libraries that CI does not run, with default settings, at a node, at an edge and at Valkey 9. The commits were 21b9e7b0 and ece6d7a9, on `perch dev` with four cores of a busy machine.
Each library did one short task, so this shows that its main path runs, and no more.

## Libraries

These gave Valkey's results at both the node and the edge:

| | |
|---|---|
| Go | bsm/redislock, go-redis/cache, ulule/limiter, scs over redigo, gocraft/work |
| Node.js | redlock, connect-redis, keyv under cache-manager, bee-queue (a stalled job too), Bull 4, bottleneck, redis-semaphore, rate-limit-redis, async-ratelimiter |
| Python | redis-py's Lock, limits, cachelib, Celery |
| others | redis-rb, Debian 12's Sidekiq, phpredis's sessions with locking |

`--pipe`, `--scan`, `--bigkeys` and `--memkeys` of the command-line clients work too. These fail, each with an error:

| | cause |
|---|---|
| BullMQ | It needs streams. Its error says only that a command is not allowed from a script. A script's errors are results in the log, so that text cannot change without a version (R29). |
| RQ | It keeps results in streams. The error for `XREVRANGE` does not say that those are left out. At an edge its worker fails sooner, for want of `CLIENT LIST`. |
| Bull with a `prefix` of its own | Its scripts touch undeclared keys outside `bull:`. |
| valkey-benchmark's `XADD` test | Streams. The 21 tests before it run. |

## Random commands

207,791 replies were compared with Valkey's: in pipelines, transactions and scripts, in RESP2 and RESP3, at a node and an edge.
604 differed, in five commands. Only the first two of each command were read:

- `GETEX` with a bad TTL, on a key of another type, gives the other of the two errors.
- `ZINCRBY`, `ZADD INCR` and `ZUNION` reply `0` where Valkey replies `-0`.
- `LSET` refuses an index at either end of the 64-bit range. Valkey takes it.

None was changed, since each is a result in the log.

That script was not kept. A second comparison, with Valkey 9.1.0 at feature level 2, sent 810,000 pipelined commands in RESP2 to one node, with extreme numbers among their arguments.
Its differences were sorted by command and kind of reply, and each kind was read:

| difference | Redis 7.0 |
|---|---|
| Valkey refuses a bad TTL of `GETEX` before it looks at the key, even an absent one. | as Perch |
| Valkey's `LSET` takes an index of 2³², as 0. | as Perch |
| Valkey refuses a score or weight in hexadecimal. | as Perch |
| Perch replies `0` for `-0`. | as Valkey |
| One score of 17 digits was spelled otherwise. | not tried |

None stores or shows another number than Redis does, so none was changed.

## Idle connections and faults at an edge

ioredis and node-redis each idled for 36 s with a watch, an open, empty or spoiled `MULTI`, a blocked pop, a scan or a subscription in progress, and node-redis with tracking. All went on correctly.
Then the same again, while each of the region's two nodes was frozen, killed and restarted in turn. Watched transactions replied null and `SCAN` cursors were refused, as the manual says. The rest went on.
Meanwhile 7,919 `INCR`s and 115,195 reads were checked. None failed, repeated or was stale, and no connection closed. The cache had 33,875 hits and 135,951 misses.

A second run had the same faults, values of 280 to 800 kB, and 800 connections whose pipelines came every 15 to 31 s, about when their lines close.
No reply was wrong, but **110 of 3,178 pipelines got `UNKNOWN`.** The first came 3.2 s after the start, 70 s before any fault. The times of the others were not kept.
A second cluster was starting on the same four cores, which may be the cause. That is not shown, and the run was not repeated.

## Not tried

valkey-go's lock and aside, throttled, gorilla's stores, hiredis from C, TLS, users, Sentinel mode, and the first table's libraries during faults. No latency was measured.
