# A write's garbage, and the applier with shares

**A pipelined `SET` leaves about 0.5 KB of garbage at its node, where it left 1.7, and its rate is about 8% higher. With shares the applier takes about 15% less. A cluster under uneven traffic showed only less garbage.**
**The targets are still missed.** The rate is 1.0 to 1.1 of Valkey's, and not 2. The applier takes 1.5 to 2.5 µs, and not 1. This follows [What a node's commands cost](node-costs.md).

## The problem
The applier bounds 30 machines, and the collector is what made a cluster with little memory collapse. The applier's benchmark had no shares, and never ran beyond its memory.
So we profiled a real reader too: one of three nodes, with half of the keys and 512 MiB, taking 50,000 writes a second through an edge. It showed five costs that the benchmark lacks.

| at that reader | its part |
|---|---|
| The compressor made a table of 576 KiB again and again. s2 1.20.1 keeps that and its table of 80 KiB in one pool, and drops whichever does not fit. Batches fall on both sides of the 16 KiB that divides them. | 22 to 35% of all garbage |
| Heaps under 256 MiB did not reuse the memory of mutations. | 12% of it |
| The note of each key's last write missed the processor's cache, under a locked instruction. | 5% of the applier |
| Once any key is only on disk, each command read the clock twice and took a lock. | 4% of the applier |
| The loop then also parsed each `SET` once more, to find that it had nothing to load. | 9% of the loop |

## What each change gains
These ran on four cores of a very busy Xeon, where only garbage and shares of a profile can be trusted.

| change | before | after |
|---|---|---|
| A write's `pending` and quote are used again, from a plain `sync.Pool`. Its forms are put before a short head, and its words are copied once. | 1,670 bytes; 6.5 µs | about 500 bytes; **6.6 µs** |
| They pass in bundles of 32, and the next is asked for ahead. So are the inbox's quotes, and the mailbox's replies. | 4.9 µs | 4.3 µs |
| The window's index is asked for ahead, its older half only for commands that read, and a dropped half's memory is used again. | 13% of the applier | 9% |
| The five costs above: the reader's garbage in 7 s | 1,123 MB | 551 MB |
| A key that is new to a full table also has its branch, its leaf's count, the slots that it moves and its line's ends asked for ahead. A profile from 30 machines had those misses. `BenchmarkPutIntoAFullTable`, side by side on one core, ns | 636, 480, 594 | 566, 431, 535 |
| The feature level, the window's view and the inbox's flag have cache lines of their own. Every request reads them, and they lay beside what each write changes. | | not timed apart |

**A wrong guess.** We expected reuse to save time by itself. It saved none: a used value comes from another core's cache, which costs as much as fresh memory and its collection.
The profile showed those misses in the wrong places. A copy of a struct that has just been stored waits for every earlier store, so `Dating.Date` seemed to take 2.4% of the node.

Reuse has one guard. A write that the server has given up keeps its `pending`, since the backend will still answer it: `TestTheLateReplyToAWriteThatWasGivenUpAnswersNoOther`.

## Together
On a 32-core EPYC virtual machine that ran nothing else, three runs each in turn. Its host was busy during the third pair: Valkey lost a fifth of its rate in the new build's run.

| | 9ca07fbdd | now |
|---|---|---|
| pipelined durable `SET`s on four cores, ratio to Valkey | 0.99, 0.92, 0.98 | 1.03, 1.09, 1.00 |
| the node's µs for each (Valkey: 1.8 to 2.6) | 5.9, 6.4, 6.4 | 5.7, 4.7, 7.4 |
| 50 unpipelined writers, ratio to Valkey in six runs | 0.78 to 1.09 | 0.84 to 1.15 |
| `BenchmarkFollower/token`: the applier, ns | 1,593, 1,662, 1,653 | 1,636, 1,520, 1,912 |
| `token-shares` | 2,540, 2,359, 2,465 | 2,064, 1,996, 2,531 |
| `session-shares` | 2,519, 2,244, 2,206 | 1,970, 1,779, 2,199 |

Ten nodes with shares and five edges on that one machine, under `perch bench --workload hot` at 100,000 writes a second, were an overload for both builds. They took the same processor time, and no answer was wrong.

**`perch bench` shows no gain in processor time.** Two clusters of three nodes with shares ran side by side on four busy cores, each with 20,000 writes a second of `hot` through an edge. At that rate a slot has few writes, so a round's own cost probably hides theirs.

| in 7 s, three runs | 9ca07fbdd | now |
|---|---|---|
| the nodes' processor seconds | 10.1, 9.8, 10.2 | 9.8, 10.3, 10.0 |
| one reader's garbage, MB | 358, 244, 358 | 197, 246, 273 |
| read p99, ms | 85, 15, 14 | 67, 17, 16 |

At 25,000 a second on a busier machine both were overloaded. The old build failed 21,805 requests in one run and the new none, and a third run gave no result for either.

## What failed, or was not built
- *Asking for more of a token's cells, and of the table's slots,* gained nothing while every key is in memory: 1,894 ns against 1,884, side by side on one core.
- *One parse.* A `SET` is still parsed as RESP, for its estimate, on receipt and by the applier. Each of the last three is 2 to 3% of a node. The last is 9% of the applier.
  To keep the result from receipt would add about 100 bytes of garbage at every node, and a second list of an op's fields that must never differ from the first.
- *One `pending` for a packet.* Refusals, drains, time-outs and deferrals all go by single commands. Reuse removes the same garbage, and keeps those rules in one place.
- *A second goroutine for the table* would take over a quarter to a third of the applier. But the window's view, the log's clock and the gate's seqlock all assume that the table is never behind the machine.
- *A lock of one word for the table's shards* would save four of six locked instructions, about 3%. It would replace `sync.RWMutex` on the read path.
- *No write of the count beside each copy* would save a sole voter 10 of 1,200 µs for each round of 50 writers. The count is evidence, so it stays.

## What stands in the way
With shares the applier runs about 8,300 instructions for a write, by cachegrind. No function has over 3% of its time.

| `kv`, of which parsing | table | tokens | hashes | window | copies | the rest |
|---|---|---|---|---|---|---|
| 3,800; 1,250 | 1,500 | 1,200 | 450 | 450 | 400 | 500 |

We reckon that trimming could save another 15%. So 1 µs needs the work split over cores.
At one node a `SET` goes to its connection (34%), the applier (22%), the loop (19%) and the store (19%). Twice Valkey's rate on three cores would need about 3 µs in all, where it now takes 5.
