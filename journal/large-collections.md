# Large collections (R31)

## The problem
A hash or a set was one record. It was full at 28,000 members, and near that took 133 writes a second. There were no sorted sets or lists.

## The design
Up to 4 KiB a collection is still one record. Beyond that its items are in a counted B+ tree (`data/tree`), whose pages of up to 1 KiB are hidden keys of the ordinary data.
A hash or a set has one tree, a list has one by rank, and a sorted set has both. Only the collection's own key is marked, watched or lent.

Unless a figure is given, the other choices were rejected by argument and not built.

| question | chosen | the other choices |
|---|---|---|
| What is a record? | A page of about 30 members. | One for each member needs an ordered scan that merges unsaved changes, and the table in memory has no order. Ranks would need a second structure. Pages need only `Get` and `Put`, but a new score rewrites about eight of them. |
| Where do pages live? | Under a reserved prefix of the clients' space. The table, snapshots, backups and audits did not change. | A space of their own would have changed all four. |
| In what order are names? | By a 32-bit hash, which is also the cursor of `HSCAN`. | By name, a sorted load is quicker, but a name fits in no cursor. A page's id as the cursor is lost in a merge. A scan in the order of ids need never end under churn. |
| Who frees pages? | A chore, which checks in the log that the generation's owner no longer names it. `DEL` and expiry leave a hint. The leader finds the orphans of a plain `SET` by going round all generations. | Making `SET` read would cost every cold write a read of the disk. A set of all large keys in memory has no bound. A ranged deletion leaves the pages in the table. |
| How is a command estimated? | By the trees' heights if it names its members. A range is rehearsed at its origin, and the result dropped. | The collection's size as the bound would space `LTRIM` out like `FLUSHALL`. |
| How are pages loaded? | A loader rehearses the write when its slot arrives. | No list can be made beforehand, since each page names the next. |
| Old hashes and sets? | The code for small ones is kept, with its prices. A record over 4 KiB becomes a tree at its next write. | One path for all sizes would change the charges, and so the results, of entries in an old log. |

## Blocking pops
Each attempt is an ordinary write, and the client's node, edge or Go client waits between attempts (`data/blocking`).
A waiter in the replicated state would save the second round trip. But its end would have to be logged too, and an element would be lost on each client that had gone.
A node calls one waiter for each element. Otherwise one job would send a thousand workers' attempts round the world.

## What the first drafts got wrong
- **A consumer could not follow `SPOP`.** The log drops results of over 1 KiB, and a script's effects said only `SPOP`. The simulator's consumer found it in 9 of 24 seeds. The entry now has an `SREM` among its effects.
- **A rehearsal crashed its node.** It ran a transaction's `SET` on a blank machine. The comparison with Valkey found it. Rehearsals now skip the steps that lead to no page.
- **A walk of 2,000 pages counted as one read of the disk.** Once a load had passed the node's memory, at 6.2 million members, the rest was refused. Counted by its pages, the same load ran to the end.
- **A `STORE` was estimated by its target's growth in flight,** so a pipeline of them went one at a time. This was the worst gap to Valkey: see below.
- **RESP2 cannot be derived from RESP3.** `WITHSCORES` is flat in one and paired in the other, and there are two nulls. `kv/shapes.go` goes by the command.
  It missed a held read under `LEND`, whose reply begins with the loan. Caches then kept and repeated nested pairs for RESP2 clients. A check from outside found that, in 2,058 of 2,901 reads at an edge.
  `TestAReadHasOneReplyOnEveryPath` now compares every such read when answered at once, held, fetched and forwarded.

## Ten million members
One node with `--memory 1GiB`, on three cores of a busy machine. Another client sent a `SET` every 20 ms.

| | time | slowest other `SET` |
|---|---|---|
| loading a list, 10,000 at a time | 12 s | 27 ms |
| loading a sorted set, 2,000 at a time, which outgrows the memory | 181 s | 92 ms |
| `ZRANK`, `ZCOUNT`, `ZRANGE` of ten, `LINDEX` | 0.2 to 1.2 ms | |
| `LTRIM` of five million; `ZREMRANGEBYRANK` of 10,000 | 200 ms; 172 ms | 163 ms |
| a plain `SET` over the sorted set; freeing its pages | 1.3 ms; about a minute | 38 ms |

No lease lapsed. The disk had given back only a fifth of the space after that minute, since the rest waits for compactions.
The limit on one command's work is near at this size. New scores for 1,000 random members pass, and for 5,000 do not. Nor does removing 100,000, or an `LREM` that searches the whole list.

## A leaderboard
`DURATION=15 internal/lab/cases/leaderboard.sh ./perch` gives a million members 25,000 `ZINCRBY`s a second from the five regions of `kestrel`, by the Go client. Each node had four cores, and clocks were within 1 ms.
All six runs carried that rate. No read left its node, and every score and place was right afterwards. A node used 2.1 to 2.5 cores. Loading took 38 s.

| ranks read a second | worst region, in ms, in three runs: rank p50 | rank p99 | `PING` p99 | update p99 |
|---|---|---|---|---|
| 25,000 | 5.1, 4.8, 3.8 | 49, 60, 48 | 9.5, 13, 11 | 366, 379, 372 |
| 100,000 | 7.6, 5.6, 3.7 | 66, 44, 46 | 11, 9.5, 7.5 | 371, 343, 338 |

**That misses the limits:** `PING`'s p99 + 5 ms for contended reads, and 300 ms for writes. The machine's virtual processors waited for their host a quarter to two fifths as long as they ran, which `PING` shows. How much of the miss is due to that is not known.
A write to the key is always in flight, so 95% of the reads were held, and any delay of a release reaches them. A rank depends on every member, so marking members in place of the key would not help.

## Beside Valkey
`go test ./internal/lab/compat -run TimeCollections -v -timed . -members 500000` prints every command. These are µs of the server's processor time in long pipelines, from one run on a busy machine.
Perch's include its log, its stream and its disk, and Valkey has none of those.

| | 50 members: Perch | Valkey | 500,000: Perch | Valkey |
|---|---|---|---|---|
| `GET`; `SET`, for scale | 0.4; 4.9 | 0.6; 0.8 | | |
| `HGET` | 0.8 | 0.8 | 2.5 | 1.4 |
| `ZRANK` | 1.2 | 1.1 | 6.1 | 3.4 |
| `ZRANGEBYSCORE` of ten | 2.3 | 2.6 | 5.9 | 5.6 |
| `LINDEX` | 1.2 | 0.8 | 2.9 | 4.2 |
| `HSET` | 16 | 0.9 | 19 | 1.3 |
| `ZINCRBY` | 17 | 2.2 | 51 | 6.0 |
| `LPUSH` and `LPOP`, each | 12 | 0.8 | 19 | 1.4 |
| the `STORE` forms and `COPY`, at first | 164 to 329 | 1 to 5 | 156 to 324 | 1 to 5 |
| the same, with the estimate mended | 13 to 38 | 1 to 5 | 14 to 56 | 1 to 4 |
| `RPUSH` and `BLPOP` on one connection, each | 201 | 1.0 | 266 | 1.5 |

The last row stays. Nothing behind an untagged blocking pop may start before it ends, so a pipeline of them takes a turn through the log for each.

## Evidence
- Random programs that cross the boundary give Valkey 9's replies and keyspace events, in both protocols, directly and through the edge.
  Three differences are left: minus zero is kept as zero, a score's sixteenth digit may round the other way, and a negative `LIMIT` offset always gives nothing.
  Valkey 9.1 has no `DELEX` or `SET … IFNE`, so those have only tests of their own.
- `TestCollectionSeeds` runs the commands under random faults, against a model of their own. Scans and random reads are not in that model.
- Ten mutants are caught. Fuzzing found nothing in 430,000 commands and 9,000 mixtures of wrong pages.

## Still open
- The tail of rank reads on a busy leaderboard, above.
- Loaders do not rehearse scripts. A script on a cold collection makes the applier wait for each page.
- A pop answered `UNKNOWN` or `REPLYLOST` may have taken an element. `BLMOVE` keeps it in a second list.
- The round of all generations looks at 512 for each round of chores, but reads the disk only four times. Among a million cold collections, a plain `SET`'s orphan may wait for a day or two.
