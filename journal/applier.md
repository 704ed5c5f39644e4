# The applier has a goroutine of its own

Five regions now carry 275,000 `ONCE` writes a second on four processors a node, where they peaked at 210,000 to 230,000. **The limits on latency are met at 150,000, and missed at 275,000.** Those runs had their data on a memory file system, because one disk for five nodes is too slow.

## The problem

The loop spent 3.85 µs on a write, 3.1 of them in applying it ([write-costs.md](write-costs.md)). Every message waited for that, and a long command held up leases.

## The design

`apply.Applier` owns the machine. The loop adds released slots and takes finished ones. The applier answers clients and held reads, hashes the changes, and sums each user's costs into one bill for the slot.

| what the two shared | now |
|---|---|
| a caller's `done`, which the loop may time out | whoever takes it first, under the proposal's lock |
| the reused op, and a command's scratch space | one parser for each; a pool for forwarded reads |
| the quota that an origin checks, scripts' forecasts, the brake on lifetimes | locks |
| chores, and answers to peers' reads | functions passed through two queues |
| a snapshot's install | it waits for the step in progress, and drops the backlog |

**The loop still runs up to 64 quick commands itself,** while the applier is idle and all data is in memory. Otherwise each write at a low rate would wake a thread, and then cost the loop a second round. We did not measure the design without this. A lone write to five idle nodes takes 2.0 to 2.1 ms at the median, as before. So does an `MSET`, which goes by the goroutine.

**A command may now block on the disk.** So reading its keys ahead one at a time is gone, and so are the rests after long commands.

**A slow applier is invisible to peers,** since receipts and renewals go on. So a node says that it lags, and steps aside if it is 1.5 s behind while most voters are not.

**In the simulator** each step runs on a fiber, after a random delay. It sleeps on disk reads and between the keys of a command. `apply.TestTheLoopTheApplierAndReadersRace` does the same with real goroutines.

## What went wrong

- Charging a wait for the disk when its command ended was too late. For a whole second its user counted as light. The loop now takes that time as it passes.
- The blocked loop had been backpressure. Without it, one user's cold deletions held another's write for 1.7 s, not 0.9. Costly commands now wait while the applier is 50 ms late: 0.9 to 1.3 s over eight seeds.
- It had also hidden a fault. In the moment after a huge message, a link looked stuck, and was given up in 4 seeds of 24.
- Two faults of the move were found by others. An assertion met a flush that was chosen out of sequence, and stopped every node. And a backup's barrier called an operator's callback on the applier, which raced with the loop.

## Each change by itself

On seven processors of a very busy machine, so all figures are rough.

| change | before | after |
|---|---|---|
| A packet's writes go to the inbox together: connections' µs for a plain `SET` | 2.9 to 3.1 | 1.6 |
| That, with no naps in a busy loop near its majority: one node's writes a second, on a memory file system | 414,000 to 420,000 | 556,000 to 793,000 |
| Sets and compactions rest between pieces. One node at 170,000: `PING`'s p99, ms | 11, 13 | 5.4, 4.6 |
| The same, writes' p99 | 49, 65 | 41, 38 |
| A new write-ahead log waits neither for the old one's removal nor for all its space: writes' p99 | 44 | 25, 26 |
| All 256 keys of an expiry are fetched ahead: processor seconds in that command, and in fetching | 1.5, 0.3 | 0.8, 0.5 |

A trace found the write-ahead log's stall. Its larger part, 36 ms of `fallocate`, is peculiar to a memory file system. A session's replies are now indexed only when a write repeats, and commands are found by a hash. Neither was measured apart.

**Tried, and not kept.**

- *Reusing pending commands.* Connections cost 2.1 to 2.3 µs with it, and 1.6 without. Fresh ones lie side by side, and reused ones are scattered and often in another core's cache.
- *Idle priority for sets and compactions.* `PING`'s p99 was 25 ms where rests gave 12, in one noisy run each.
- *One spare thread in place of four.* No difference beyond the noise.

**Not built.**

- *A short path for `SET`.* The general path takes about 0.5 µs without the table, both parses included (`BenchmarkOnce`). A write costs a node 5 to 10. A second copy of the rules could save perhaps 3%. [That was wrong](short-path.md).
- *Removing the deadline filter.* If a plain `SET` never looks, `SET` followed by `EXPIRE` leaves an index entry each time, until its deadline: 860 million in a day at 10,000 a second. If it looks only in memory, nodes' indexes differ, and each must prove its own entries stale. The filter keeps the index exact. Its cost remains: with millions of timed keys, a plain `SET` of a cold key reads the disk.
- *A third goroutine for finding due keys.* The search runs on the applier, and is an eighth of its work when every write has a lifetime.

## On a machine of 32 processors

Single runs of 27 s, before the rests and the write-ahead log's change. `internal/lab/cases/writes.sh`: `kestrel`, 2 million keys, 100,000 reads a second, the worst region's p99 in ms.

| offered | data on | refused | write | read | read-back | `PING` | cores: leader, follower |
|---|---|---|---|---|---|---|---|
| 150,000 | memory | none | 305 | 2.6 | 5.0 | 2.3 | 2.3, 2.0 |
| 275,000 | memory | none | 350 | 24 | 42 | 5.7 | 3.3, 2.9 |
| 275,000 | one shared disk | 17% | | | | | 3.0, 2.8 |

The generator was under 0.6 ms late in the first two. No lease lapsed. Each node writes about 450 bytes for a write: the log twice, the stream, and the data. Five need 620 MB/s, and that disk sustained about 580.

Four later runs with the rests met a host that kept the machine waiting for 150 to 330 processor seconds each. One carried everything, with a write p99 of 367, and three refused writes, one of them on the shared disk. So **what the last changes gain in five regions is not known.**

- Three nodes of eight processors (`peak.sh`, 30 s, one shared disk): 602,000 plain writes a second, on 3.5 processors each.
- One node against Valkey with `appendfsync always`, in runs of 4 s: 550,000 to 750,000 a second, which is 1.5 times Valkey. The goal was 2. With 4,000 in flight, no stage is saturated, and the limit is a write's 6 ms.

## Where a write's time goes

A follower on a machine of its own at 275,000 a second, with a fifth of the clients, in µs for each write of the cluster:

| | µs |
|---|---|
| the applier: table 0.75, parsing 0.3, session 0.4, the command 0.25, stream 0.2, the rest 0.4 | 2.3 |
| sockets and connections, reads and the peers' input included | 1.4 |
| the loop | 0.9 |
| Go's scheduler | 0.6 |
| sets and compactions, in a short run | 0.6 |
| saving the log | 0.5 |
| the rest: sending to peers, flushing the log, collecting garbage | 1.3 |
| in all | 7.6 |

The applier is the one serial stage, and would be full at 430,000 such writes a second. For plain `SET`s it takes 0.8 to 1.0 µs, which allows a million. Next to try: fetch the place that a record of a new size will move to, and write the log once.

## Overload, expiry and memory

- Three nodes of one processor each carried 100,000 a second. Offered 150,000 they served about 110,000, and offered 300,000 about 140,000, with no lapsed lease in that last run. But writes that were taken then needed 1 to 2 s.
- 400,000 keys that fall due together ended 1.6 s late without distance and 2.2 s on `kestrel`. It was 5.7 s. The limit between regions is the leader's 2 MiB of chores in flight.
- With three nodes of two processors taking `SET … PX 1000` as fast as they could, 70,000 to 115,000 a second, a lock ended at most 1.0 s late. Before, the brake refused such writers.
- One node with `--memory 4GiB` took 70,000 writes a second under tokens for seven minutes. From the fourth minute on, it stayed between 1,481 and 1,497 MiB.

## Later runs at 275,000
These are of `TMPDIR=/dev/shm DURATION=15 internal/lab/cases/writes.sh ./perch --keys 2000000`, with two builds in turn on a 32-core virtual machine that ran nothing else. No answer was wrong.
A star marks a run that is void, because the generator was late. The first sitting's host withheld more processor time than the second's.

| sitting | build | thousands carried a second | write p99, ms | read p99 | `PING` p99 |
|---|---|---|---|---|---|
| first | 754e7f0 | 174*, 204*, 204* | all with failures | 127, 137, 104 | 128, 34, 16 |
| first | 2fa5e69 | 239*, 257*, 275* | failures, failures, 822 | 668, 107, 84 | 668, 115, 47 |
| second | 2fa5e69 | 275, 275, 275 | 375, 317, 323 | 29, 17, 13 | 11, 4.3, 4.2 |
| second | 2fa5e69 without a185977 | 275*, 275, 275 | 357, 325, 326 | 22, 11, 9.3 | 10, 4.9, 3.7 |

So four cores carry the rate with no room to spare, and miss both limits. In each of the three pairs, reads were quicker without a185977, which lets a busy loop run on any thread.
That commit was made for the peak of one node, and should be weighed again.
