# What makes reads wait at 275,000 writes a second

**The limits are still missed on four cores a node.** Read p99 was 13 to 29 ms. With the changes here it was 6.7 and 13.6, where `PING` took 4.4 and 7.6. Write p99 was 317 and 323, and its limit is 310.
One later run, with other changes too, had 24 and 380 again: see [the last section](#the-thread-that-is-kept-for-reads).
A paused leader and short pauses now have figures at the full rate, and both meet their targets.

## The problem

A fifth of the reads in `steady` are read-backs at this rate. Each waits until its own node has applied a write that another node has just answered. So read p99 is about the 95th percentile of the applier's lag.
We timed each stage in a throwaway build. Releases were on time: 1.2 ms after their stop time at the median, and 3 to 6 at p99. But the applier was busy for 76 to 81% of the time. At that load, a pause takes four times its length to work off.

## Five regions

`TMPDIR=/dev/shm DURATION=15 internal/lab/cases/writes.sh ./perch --keys 2000000`, on a 32-core virtual machine that ran nothing else. Each row is one run, with p99 in ms. A star marks a void run.
"Withheld" is the processor seconds for which the host kept the machine waiting. No request failed, and no answer was wrong.

| build | read | `PING` | write | applier busy | its lag, worst node | withheld |
|---|---|---|---|---|---|---|
| 6106633 | 29 | 8.1 | 322 | 76 to 81% | 47 | 4 |
| prefetching and less garbage, on a machine just started | 45* | 19 | 577 | 70 to 75% | 103 | 3 |
| the same again | 24* | 9.9 | 400 | 79 to 81% | 55 | 79 |
| with the loop and the applier locked to threads | 14* | 5.0 | 322 | 74 to 78% | 27 | 19 |
| with `GOGC=1600` for every process instead | 118* | 71 | 1,230 | 68 to 74% | 189 | 13 |
| **with no spare threads instead, as kept** | 6.7 | 4.4 | 317 | 69 to 71% | 12 | 1 |
| **as kept**, in a second sitting | 13.6 | 7.6 | 323 | 70 to 72% | 16 | 14 |
| as kept, with syncs 4 ms apart | 7.4 | 4.4 | 316 | 71 to 73% | 10 | 7 |
| as kept, with rounds 2 ms apart too | 9.9* | 7.1 | 319 | 71 to 72% | 17 | 28 |
| in a third sitting, just before 933d15f, which has a thread kept for reads | 24 | 8.9 | 380 | | | 4 |

The host's noise is as large as most of these differences. So **what prefetching gains by itself in five regions is not known.** A follower took 2.7 cores before, 2.5 after, and 2.85 in the last row.

- **Spare threads did harm.** A busy node gave Go four more threads than it had cores. The kernel then shared the applier's core with the collector or a compaction, in slices of 4 ms, and to stop the world took up to 7 ms. Nodes of four cores or more now get none.
- **A larger heap was a wrong guess.** The first touch of a page is slow on a virtual machine, and costs far more than the collections that it saves.
- **a185977 stays.** Locked threads did no better than having no spare ones, and they cost 9% of a node at 25,000 writes a second. The two were not tried together.
- **Fewer syncs or rounds** saved 3% of a node at most, and were not kept.

### What is left

In the second sitting, 2 to 8% of slots lagged by over 4 ms. Hardly any did while nothing ran in the background.

| running then, or in the 20 ms before | of all slots | of those, late |
|---|---|---|
| the collector | 1 to 3% | over half |
| a flush of the log's write buffer | 7 to 10% | 1 to 28% |
| sorting a set | 6% | 3 to 19% |
| writing a set | 55% | 1 to 5% |
| nothing | 28% | 0 to 2% |

The worst region's median write takes 302 to 305 ms, which leaves its tail 5 to 8. Next to try: rests for the log's flush, and fewer pointers for each write in flight.

## The applier's cost

`BenchmarkFollower` in `internal/apply` takes slots through receipt and the applier on a real table. The builds ran side by side on a busy machine, so compare only within a row. Figures are ns in the applier.

| | 6106633 | prefetching for `Put` | and structs by pointer | and prefetching spread out |
|---|---|---|---|---|
| `ONCE SET` of 32 to 96 bytes | 1,350 | 1,240 | | |
| the same | 1,720 | | 1,550 | |
| the same; the last also fetches sessions ahead and reuses blocks | 1,740 | | 1,680 | 1,400 |
| `SET` of 64 bytes | 730 | 750 | | |
| the same | 940 | | 880 | |
| the same | | | 650 | 620 |

- A locked instruction waits for every earlier store. So the profile blamed unlocks for what were misses on a record's new place and a slot's changes. `table.Lookahead` and package `cpucache` ask for those ahead.
- Blocks of mutations and the slices of saves are used again, and a command is no longer copied to be metered. Those were about a quarter of a node's garbage. Sets have huge pages. None of these was timed apart.
- 16 shards in place of 128 gained nothing.

**The roofline.** With warm caches and no table, the instructions take about 0.35 µs. A write needs two misses that nothing can avoid. In a real node the applier takes 2.5 µs, which is twice this benchmark's.
It wakes a thousand times a second on whatever core is free, and everything that it reads was last touched by another. We believe that this explains the gap, but did not show it.
Its profile is flat: prefetching 20%, the table 15%, the session 18%, the stream 14% and parsing 12%.

**Disk bytes are unchanged, at 450 a write.** The log is written twice, once to Pebble's write-ahead log and once as sorted files. Segment files would save 170 bytes, but need a new disk format and new checks for damage. That was not built.

## The peaks

Neither goal is met. These are one run of each build in that third sitting, on a real disk.

| | 6106633 | after |
|---|---|---|
| One node, in runs of 3 s: thousands a second, and Valkey's with `appendfsync always` | 663, 421 | 565, 373 |
| their ratio; the goal is 2 | 1.58 | 1.52 |
| `peak.sh` for 12 s, while the host withheld half of the processor time | 264,000 | 343,000 |

One node has no saturated stage. With 4,000 writes in flight, its rate is that number over a write's time, most of which goes to queues and syncs.
Three nodes at 602,000 a second write about as much as their one disk takes, by arithmetic. A million needs a disk for each, or a log that is written once.

## Faults at the full rate

`CHECK=takeover` and `CHECK=hiccups`, with the same command.

| | result |
|---|---|
| The leader pauses for 3 s, two runs | The other four regions' writes stalled for 557 to 740 ms, and none failed. The paused region's clients did not fail over, and 5 and 9 s worth of their writes failed. |
| Each node in turn pauses for 150 ms, one run | No request failed. The longest stall was 690 ms, and two nodes' leases lapsed once. |

`CHECK=memory` ran only scaled down: two nodes of three busy cores with `--memory 6GiB`, and 55,000 writes a second under tokens. In runs of 400 and 300 s, no node passed 1,588 MiB, or grew by over 1.2% in the last third.
**The first run missed the check all the same.** The leader's region stalled for 1.8 s, and 49,495 of its writes were refused. Builds and tests shared its cores then, but we did not show that they were the cause. The second had less beside it, and no failure. Both were void for latency.

## Keys that fall due together

400,000 keys with one deadline, on three nodes up to 190 ms apart that shared eight busy cores. The last ended 1.56 s late, and now **1.08 s**, in one run each. Other keys' slowest write fell from 455 ms to 260. The two changes were not measured apart.

- Each round's search began at the deadline, and passed the tombstones of all keys that had ended. That was a third of the applier's work. It now begins at the oldest key.
- 2 MiB of chores in flight allowed 95,000 keys for each round trip. The bound now follows twice what the leader has lately had released, up to a third of its bytes in flight. A narrow link keeps the old bound.

That is still over the promised second. Up to 250 ms pass before a round notices the deadline, and the steps that follow are paced to 550,000 keys a second.

## The leaderboard

An update among a million members costs the applier 15 µs. It rewrites whole pages on three paths from the root, which made 200 MB of garbage a second at 20,000 updates, and a collection each second. Those pages are now in blocks that are used again.

`leaderboard.sh` then gave ranks a p99 of 25 to 30 ms, where it was 48 to 60. `PING` took 7 to 9, and updates 337. **That still misses the limits.** It is one run, on a host that withheld a third as much time as it gave, as in the earlier runs.

## The thread that is kept for reads

It did harm at 275,000 writes a second. These builds ran in turn in one sitting, under one generator. Only five of twelve runs were not void, so the evidence is thin.

| nodes | read | `PING` | write |
|---|---|---|---|
| 63e7c3c, before that thread | 7.3, 7.6 | 4.5, 4.3 | 314, 314 |
| f5d0ad1, with it | 11.6 | 5.7 | 330 |
| without its extra processor | 12.2 | 6.9 | 330 |
| without either | 6.6 | 3.5 | 315 |

So a node of four cores or more does without both while it saves over 4 MiB of log a second for each core. We did not search for the best threshold. [That was later undone](read-tails.md#what-gained).
In a later sitting, [three runs](runs/release-figures.md) then had reads at 6.4 to 8.2, and writes at 315 to 317.
