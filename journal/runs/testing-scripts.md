# Testing scripts, and four mends, on real processes

Someone who wrote none of this code ran these tests, on cc0cdf1 to eb1f12a. Each cluster shared three cores with its clients, so the times are rough.
No write was lost or doubled, no read was stale or torn, and no nodes differed.

## What broke

| find | evidence | state |
|---|---|---|
| `TIME` in scripts went back in log order, by the delay to the leader. | On `kestrel` it went back in 144 of 1,357 runs, by up to 98 ms. A token bucket admitted 145 where 92 is the most, and Valkey 89. | Fixed in d770057. It now admits 89. |
| Cheap scripts failed in a pipeline, on an idle cluster. | One run in 50 made 500 calls, or decoded 50 KB of JSON. Of 20 such runs, 14 to 19 got "more work than this node had set aside". | Fixed in d770057: none of 4,200 commands failed. A first run far above its script's usual cost can still fail so. |
| A user who may only read could evict another's script. | It loaded the same source first, and then 20 MB more. | Fixed in d770057. |
| A flood of `EVAL_RO` stalls other users. | With 64 connections in endless loops, another user's `GET` took 335 ms at the median, and `SET` 459 ms. Under the same flood of `SINTER` on large sets, `GET` took 0.4 ms. | Fixed in eb1f12a: 0.3 and 2.9 ms. |
| A script that needs the time gets `ERR` where a plain write gets `TRYAGAIN`, and that spends its `ONCE` token. | In a third run of the fault test below, on eb1f12a, with right clocks, a script got "it needs the time". Over 100 repeats at random nodes got the same. Its origin had probably just started or woken. The data stayed right. | Open when this page was written. |
| `perch import --header` lost the first key of a file that has no header. | `ban:1` was absent, with status 0. Joined files also stored their second header as a key. | Fixed in fd0f1a8, where the two first keys differ only in their digits. |

These remain, and are small:

- Each command in a script pays for its whole hash. With 5,000 fields, a script can make about 310 `HGET`s or 56 `HINCRBY`s. It can build a hash of about 820 fields one by one.
- A pipeline of 1,000 scripts that each recode 10 KB of JSON took over a second, and its last quarter got `TRYAGAIN`. That was before d770057.
- `SCRIPT FLUSH` empties the cache even as a repeat under `ONCE`, or in a transaction whose watch has failed.
- Unlike Valkey, `'\256'` compiles, `arg` is missing, `%#x` of zero has a prefix, and `math.randomseed` starts another sequence.
- Without `--header`, a header such as `Column1,Column2` or `player-id,reason` is imported as a key.

## What held

| test | result |
|---|---|
| About 250 scripts against Valkey 9, in RESP2 and RESP3 | About 30 differ, mostly in the ways above or in documented ones: missing commands and libraries, depth of recursion, texts of errors. |
| Two runs of 60 s on `kestrel`, with kills, wiped disks, pauses, cuts, `SCRIPT FLUSH`, and 103 changes of the roster, most within `bull:` and `asynq:` | 2,587 scripted increments, retried under `ONCE` at random nodes, each ran once. None of 41,417 reads was stale or torn, those of undeclared keys included. All five logs were equal, with scripts that store chance, time and the order of tables. |
| `WATCH` on a key that other scripts write without declaring it | The 23 transactions that ran all saw the watched value. |
| django-redis's `incr` and redis-py's lock through an edge, twice, each through six kills and pauses | 19,651 increments were distinct and all counted. 2,629 locks never overlapped. The one error was `NOSCRIPT`, among the test's own flushes. |
| A restart of all nodes, and a backup and restore, with a full cache | Logs, caches, tokens and later evictions were the same. |
| 78 hostile scripts, one at a time | None took over 80 ms. |
| 12 floods by one user: loops, memory, huge replies and errors, fresh sources, costs that jump | No node crashed or passed 510 MiB of its 1 GiB. Floods of writing scripts left another user's reads under 70 ms and its writes under 330 ms, with two `TRYAGAIN`s. Errors of 15 MB from `EVAL_RO` still held reads for up to 230 ms. |
| 18 probes of rights and forbidden commands | None reached a key outside its user's rights. |
| Two of five clocks an hour wrong | A script's `TIME` and lifetimes were right at all nodes. |
| Import: about 55 files by hand, and 174 variants of four samples | Every kind of line in the last release's document loads, with `--literal` where the upgrade steps say so. The exception is a first key of raw bytes that look like a byte order mark. Refusals name their cause. |
| Expiry under steady load | A lock ended at most 0.2 s late at 42,000 `SET`s a second, and at 20,000 keys a second from scripts. On one saturated node, at 78,000 entries a second, it was 1.2 s late once in 34 times. |
| Log output to a full pipe, a closed pipe, `/dev/full`, closed descriptors, a stopped terminal and a lost one | Takeovers took 0.35 s at most, and SIGTERM 1.4 s. |
| A resolver that is silent, 3 s slow, failing, empty or denies the name | Writes resumed 0.3 s after a cut of 2 s, also through an edge. A restarted node served within 1 s, and one with a new address within 2.5 s. |

## Replaced tests, read a second time

| test | verdict |
|---|---|
| `bulk.TestParseLine` | As strict. Every case is there. A missing final newline is now refused only from a pipe, on purpose. |
| `node.TestImportDistrustsAPlaceThatARestoreHasLost` | As strict. Its middle run no longer goes through the command, but every assertion stays and one is added. |
| `sim.TestManyKeysThatFallDueTogetherEndWithinASecond` | As strict: the same keys, seed and limit, and now it must pass. |
| `kv.TestOneLogHasOneResult` | The same check, but for the work of compiling, which no result depends on. Its seeds now play other logs, with scripts among the old commands. |
| `server.TestWhatATransactionRefuses`, `TestEveryCommandKeepsToThePrefixes`, `compat.TestAnEdgeFollowsTransactionsAsANodeDoes` | As strict. What left them is now allowed, and tested. |
| `edge.TestARefusalIsWordedSoThatNoClientResendsItsPipeline` | **Weaker.** It became `TestARefusalIsWordedAsANodeWouldWordIt`, which calls `reword` directly. If the edge never calls `reword`, all tests of its package still pass. |
| `lab/takeover`, `wan/proxy_test.go`, `devcluster.TestNetworkFaultsPickTheirLinks` | As strict. A comparison line by line shows new names and the shared harness, and the same limits. |
| `peer/datagram`, against 4f822e3 | As strict. `path_test.go` is unchanged, the seeds' draws are kept, and the test of late parity now uses a real receiver. |

## Not tried

- Scripts while wrong clocks put the time in doubt. Three arrangements did not reach that state with a majority serving.
- redsync, redis_rate and rate-limiter-flexible while nodes fail; the replica port; arm64; undeclared keys that must be read from disk.
- A load of expiring keys that keeps the brake on. Three cores could not offer it.
