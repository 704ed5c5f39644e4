# Stop times for every write that is read

Redis replies come in order, so one held read delays every read behind it on its connection. b12bfda gave stop times only to keys that it found to be hot
([hot-keys.md](hot-keys.md)). But most reads that meet a write are of keys that nobody writes twice. On `steady` a client that shares its connections therefore had a read p99 of over 100 ms,
where `TAGGED` had a few. All figures here are p99 in the worst region, in ms. The runs are in [reads-runs.md](runs/reads-runs.md).

## Which writes get them

| option | result |
|---|---|
| Hot keys only (b12bfda) | Misses the cold keys. |
| Every write, unless the planner's samples show that its range is hardly read | Reads are right at once. But with a clock bound set, over twenty of the simulator's cases missed their limits. Their loads read a key that is never written, so they paid 25 to 35 ms a write for nothing. |
| Estimate from the samples how often reads meet writes | Not built. With 200 million keys, a window of samples has about 15 coincidences, and it cannot see a read-back at all. |
| **Every write to a range in which a read has lately come by a write, unless the range is hardly read** | Chosen. The gate already noted such meetings. Nodes now tell of the range and not the key, and the three bounded sets of hashes are gone. |

The test for "hardly read" counts each read as if it met a write, plus the reads that queue behind one in a hundred. That overstates the gain on purpose, as reads are the main job.

We also tried to count the reads that queue behind a *forwarded* one, when choosing responders. One forwarded read a second blocks one of four shared connections for 4% of the time, so it matters. But
the term is a hundred times the rest, and rests on a sample or two. It moved a write-heavy range to whichever region happened to have a sample. With a threshold of four samples it added a far region to a range
that is read once a second. We left it out. **A shared connection is still slow if a few of its reads are forwarded**, and forwarded reads on one connection still go one at a time.

## How late
A stop time is a dial: each millisecond earlier is one less for the slowest write, and one more for the reads at the responder that hears last. b12bfda turned it fully towards reads. Now it stops where the
slowest writer has used 35 ms beyond its floor. On `kestrel` and `far` that leaves reads nothing to wait for. On `wide` a full stop time costs 50 ms, so reads and writes must share 15 ms and all the lateness.

Lateness is measured by the leader alone, from its voters' receipts, so it needs no message. It settles at 7 to 9 ms on real processes.

| `wide`, `hot`, 1 ms clocks, on noisy 8-core virtual machines | read | write | nodes' CPU, cores |
|---|---|---|---|
| the lateness of two trips set aside from the 35 ms | 29 to 32 | 361 to 362 | 2.5 to 2.7 |
| the same, with rounds 1 ms apart and not 3 | 29 to 31 | 360 to 362 | 3.0 |
| with rounds 0.5 ms apart | 30 to 33 | 360 | 3.3 to 3.5 |
| **the lateness of three trips set aside** | 33 | 358 | 2.3 to 2.5 |
| the same, and receipts do not wait for a quick sync | 33 to 35 | 358 to 362 | 2.4 to 2.7 |

The aims are 30 and 355, and no variant meets both. Quicker rounds gain about 2 ms on each side for a fifth more CPU, so we kept the pace. We had guessed that the wait for a sync was part of the lateness, and it is not.

Skewed clocks cost more still. Where over 1% of reads wait, writes bear two fifths of the measured skew beyond their 35 ms; with a third, reads on `far` passed 55 ms. Other ranges bore a tenth at first, which took their writes to 307 ms while reads had 10 ms to spare. At first the share was of the *promised* bound, which made
writes slower on a cluster whose clocks were in fact right.

Two exceptions came from fault tests, which kept their limits:
- With stop times, a takeover on `far` with 15 nodes resumed writes after 1,017 to 1,058 ms. Stop times that cost the slowest writer nothing still gave 1,001, since they delay the others. So a leader that took over set none for 500 ms. [Now it plans for the voters alone](horizon-policy.md#a-new-leader).
- With the best leader paused, reads of hot keys waited 64 to 89 ms under the next one, against a limit of 55. While a voter is missing, contended ranges now turn the dial fully towards reads.

Every timing scenario now has a clock bound, but most of their loads never read what they write, and so get no stop times. `go test ./internal/lab/sim -stamped` forces them on in all trials. Seven cases then miss a limit
of the floor plus 15 or 20 ms for ordinary writes, by the cost of the stop time. In one more, `TestOneLinkTricklesAfterAnother`, no detour started within 10 s. The test was at fault: the lead had moved, and it slowed the old leader's link. It now looks up the leader again. All limits on stalls hold.

## One rule for the leader
b12bfda placed the leader by the traffic, and then moved it again for the sake of stamps as if every voter wrote. With one writer the two rules took turns for ever. There is now one cost: the latency of the
slowest writes plus half the mean, stop times included. If a stop time is early to keep within the budget, what reads pay for that is added. `TestTheLeaderSettlesUnderStopTimes` has the old case.

## A narrow range behind a wide write
A write to a narrow range may follow a wide one, by a key or a connection. On its chain it held up the whole range: 221 ms for 87. The leader now remembers the writes in flight, and keeps such a write off the chain.

The first idea was to move it to the wide chain. But the next write to its key would follow it there, and a busy key would never come back. The second was to rejoin the chain as soon as the stop times allow. Then a pause of a
far node still stalls the range. So each write remembers the wide write that it waits for, directly or not, and stays off the chain until that one is released.

## Two busy chains on one connection
R20 lets a queue of reads wait together on one chain only. With two that are always busy, the waits add up without end.

| option | why, or why not |
|---|---|
| Read the whole queue as of one stop time | Unsafe as it stands: see [connection-order.md](connection-order.md). It would need proof that every responder had each write before its stop time. |
| Put the narrow chain's stop times on a grid, so that it has quiet spells | By arithmetic, reads wait up to three times the bound, and narrow writes twice the bound more. |
| Send the queue through the log | Each read then takes as long as a write. |
| **Put both ranges on one chain while both keep a region's reads waiting** | Chosen. It is policy, and adds no rule. Reads take 50 ms with 50 ms clocks. The narrow range's writes become as slow as the wide one's. |

Chains need no clock. Without a bound and without chains, every read of `hot` on a shared connection timed out. Writes now get a chain even when they get no stop time, and the wait is that of one write.

## Trying to halve the wait of 50 ms clocks
On `hot`, on simulated time, with the worst skew:

| attempt | read | write |
|---|---|---|
| as built | 49.8 | 310 |
| stop times 25 ms later | 49.8 | 335 |
| 16 connections to a node, not 4 | 49.7 | 310 |
| report each release at once, so that a node with a slow clock can follow one with a fast clock | 49.8 | 310 |
| take the error from a time daemon that knows the time to within 12 ms (R17) | 24.7 | 291 |

**With only a promise of 50 ms, none of them helps.** A node cannot know that its clock is not the fastest, so it waits out the whole bound unless a peer's word comes sooner. No peer's does at the node whose clock
*is* the fastest. Only a smaller doubt about the time shortens the wait. On `steady`, p99 depends on how often a connection is blocked, and there a pool or `TAGGED` is quicker than a shared connection.
