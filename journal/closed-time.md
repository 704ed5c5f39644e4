# Closed time

## The problem
A read that met a due key went [through the log](overdue-keys.md), and held up its connection for a write's time. With a tenth of reads on keys of 2 to 20 s, in-order read p99 was 468 ms, beside a `PING` of 0.8.
Fix after fix had shortened one such wait, or found another way round it.

## The design
The leader knows a deadline long before it comes. So it orders the ending a write ahead, with a [stop time](stop-times.md) at the deadline. Every node then has the ending in hand when it is due.
One slot, a *closing*, ends all keys that are due by its time. It is rule R33 of [the protocol](../docs/protocol.md#closed-time), from feature level 4.

| part | where |
|---|---|
| When to close, and which time | `replica/stamping/closing.go`, `policy/expiry/agenda.go` |
| Marks, and what a read waits for | `protocol/gate/closing.go` |
| Absent keys, and clearing them away | `data/kv/closing.go`, `policy/expiry/pace.go` |
| Caches | `protocol/lending/expiry.go` |

[Overdue keys](overdue-keys.md) stay as the one slow path: below level 4, and while closings are withheld. Shared endings, the wait behind `TIME`, and the times of queued reads have gone.

## Options
| question | chosen | the other choices |
|---|---|---|
| What closes time? | A command of the leader's own, alone in its slot. | The first design gave every slot a time and a flag. A slot without a time, and a slot with two, each needed further rules. Now writes keep their origins' dates, and the stop time is a slot's only time. |
| May a node hide a key by its own clock? | No. It waits for the closing, which has nearly always come. | In a model, 70 to 198 histories of 200 were not linearizable. |
| May it show a key until the closing arrives? | No. | That is linearizable, but showed keys up to 0.8 s late. |
| When does the leader close? | Only near a deadline, about every 10 ms. | Closing always makes an idle cluster log for ever, and slows every unstamped write. |
| Does clearing mark its keys? | No. A read looks again if the state's time has passed a deadline that it showed. | Marks would hold reads of keys that are already absent. |
| What if most clocks jump a year ahead for a moment? | The log [holds its time](held-time.md). Once a step is believed, and after a start, closings are withheld while any deadline is over 2 s past. | One closing would end every key with a TTL. |
| How fast are closed keys cleared? | From 32,768 a second up, while every node has time to spare. Never slower than twice the rate of new TTLs. | See below for no pace. A fixed one caps the rate of writes with TTLs. |

## Figures
### Beside a24aee12
Five nodes ran on an otherwise idle machine of 32 cores, with 200,000 keys, 20,000 reads and 2,000 writes a second, and a clock bound of 1 ms. Each run had 14 s of warm-up and 10 s of timing.
The two builds took turns under one generator, by `internal/lab/cases`. No run was void, no request failed and no answer was wrong. Latencies are the worst region's p99, in ms.

| workload, client | | a24aee12 | 6bc52514 |
|---|---|---|---|
| `sessions`, in-order | reads | 534, 326, 497 | **0.73, 0.67, 0.78** |
| | `PING` | 0.68, 0.62, 0.65 | 0.64, 0.59, 0.72 |
| | writes | 298, 298, 299 | 298, 298, 299 |
| `sessions`, pool | reads | 0.82, 0.72, 0.85 | 0.74, 0.72, 0.77 |
| `steady`, in-order | reads | 0.72, 0.70, 0.79 | 0.77, 0.64, 0.68 |
| | writes | 299, 298, 298 | 298, 298, 298 |
| `regional`, which has no TTLs | regional writes | 216, 215, 214 | 215, 215, 216 |
| One node's reads for each CPU-second, as a share of Valkey's | | 0.89, 0.90, 0.90 | 0.87, 0.86, 0.93 |

A pool never suffered at the 99th percentile, since a read that waits holds up no other. The last row is within the noise, but two of its three runs are lower.

An earlier sitting, at 42a2f00a, ran two cases at once on a host that kept the machine waiting, and most of its runs were void. They are given with the valid ones, which are in bold.

| `sessions` | a24aee12 | 42a2f00a | its `PING` | its writes |
|---|---|---|---|---|
| in-order, 1 ms | **461**, 442, **481** | 5.7, 3.1, 3.9 | 5.8, 3.1, 4.1 | 308, 303, 305 |
| in-order, 50 ms | 372, **410**, **317** | 46, 46, **46** | 5.7, 3.9, 4.0 | 299, 287, 287 |
| edge, 1 ms | not run | 10.2, 5.2, **1.23** | 9.0, 5.8, 1.32 | 325, 313, 299 |

### While it was built
These are from five nodes and their load on four cores of a crowded machine. By the benchmark's own rule the runs are void, so `PING` is beside each. Latencies are p99, in ms.

`perch bench --workload sessions`, with 100,000 keys, 10,000 reads and 300 writes a second, at 973fff85. No answer was wrong, and none failed.

| client, clock bound | reads | `PING` | writes |
|---|---|---|---|
| in-order, 1 ms | 4.6, 7.9, 13.7 | 5.0, 8.2, 12.7 | 303, 314, 330 |
| the same, `steady`: no TTLs | 4.5, 2.9, 8.7 | 4.3, 2.9, 8.3 | 306, 303, 313 |
| pool, 1 ms | 3.7, 13.5, 27 | 5.9, 21, 34 | 301, 319, 387 |
| edge, 1 ms | 24, 23, 125 | 22, 21, 56 | 341, 337, 414 |
| in-order, 50 ms | 36, 30, 38 | 7.3, 12, 21 | 296, 315, 346 |
| in-order, no bound | 120 | 3.2 | 283 |

The last run of each row had the machine's load at 100 to 215, on 32 cores.

| 400,000 keys fall due together | reads | lapsed leases | writes | all cleared |
|---|---|---|---|---|
| a24aee12, with an earlier load program | 3,100 to 4,300, and 59,000 errors | not counted | | |
| closings, cleared at full speed | 1,900 to 2,900 | 3 to 5 | 1,300 to 1,400 | 4 s |
| closings, paced | 6.5 to 16, `PING` 5.8 to 17 | 0 | 333 | 7.1 s |
| again, at a load of 150 | 17 to 40, `PING` 16 to 41 | 0 | 347 | 9.9 s |
| and again | 18 to 24, `PING` 16 to 20; at one node 222, `PING` 37 | 0 | 450 | 10.4 s |

One node took 100,000 writes with TTLs a second for ten minutes. It held 175,000 to 245,000 keys, and its folder stayed between 3.1 and 3.3 GB from the second minute. It refused 4.4% while its cores were shared.
Three nodes on four cores could not carry that rate then. [They have since](runs/testing-the-last-points.md#expiry).

### What writes pay
A write is released only after the closings before it. These are simulated, on `kestrel`, with keys falling due all the time.

| writes | without closings | with them |
|---|---|---|
| stamped | 290.2 | 290.3 |
| regional, from `apn`, with plain closings | 206 | 288 |
| the same, with [notices](notices.md) for closings, as built | 206 | 206 |
| unstamped, from `apn` | 273 | 287 |
| unstamped, at the leader | 156 | 212 |

Unstamped writes paid as much before, 290 and 214, whenever due keys were being read.

## Slow readings of the clocks
A node knows the voters' time only to within half a round trip. It dates a lifetime by a late estimate, and ends keys by an early one. [A check from outside](runs/outside-check-19.md) found a fault in each.

**A key was shown after its deadline.** A command that met a key between the two estimates came again once, on the guess that the leader had closed that time by then. A leader with slow readings has not, and the second try ran at the early estimate.
Now it comes again until the key is closed, and a script is refused if it meets such a key that it has not declared. `TestSlowReadingsOfTheClocksShowNoKeyAfterItsTime` showed both a read and a `SET NX` finding the key.
The first suspect was the date of a local read. That was wrong: it is the node's own clock.

**A lifetime counted from after its reply,** by 325 ms in `TestALifetimeHasBegunByItsReply`, since slow readings outlast slow links.

| option | verdict |
|---|---|
| Date it by the node's own clock. | A wrong clock behind a queue then ends keys early, by up to 450 ms. |
| Hold the write until its date. | Every such write from a far node pays up to 30 ms, always. |
| Hold the node's replies, in log order. | One write with a TTL holds up all others, just as the links heal. |
| **Hold that write's reply until its date.** | It costs nothing unless the write was quicker than its date is late. A repeat under `ONCE` may be answered by another node, so it waits for the latest such date that this node has applied. |

`TestKeysEndOnTimeWhileLinksSlowDownAndHeal` looks for both faults on real nodes and an edge, with reads, writes and scripts. It failed 10 seeds of 12 at db068d78, and none of 60 with the two fixes.

## Checks
- `TestClosingSeeds` and `TestLockSeeds` run TTLs and locks under faults. The simulator's checker knows each closing, so it demands the exact reply. Each guard has a mutant: `-run TestMutants/R33`.
- `TestSeedsAtLevel3` keeps the slow path honest.
- Real processes, edges and Go clients ran under overlapping faults, with bounds of 50 ms, 2 ms and none, and their 2.0 million commands were replayed on Valkey.
  No read was stale, early or late, to a margin of 250 ms. Only a closing could explain 2,151 of them. The one failure had no TTL in it: seven blocking pops at edges, which wait for their outcome in an outage, went unanswered for 12 s.
- So did a rolling upgrade from a24aee12, with the level raised amid the faults: 818,000 commands, and no failure.
- So did a run with the keys beyond memory. Restores to three positions, to a time and to the end, one in the midst of clearing, had the log's hash and no due key. `node.TestARestoreToAnyPointShowsNoKeyThatIsDue` repeats a part of that.
- `blackbox` gives each end an instant of its own, between the key's `SET` and its `EXPIRED`.

## Wrong guesses
- **Clearing could run flat out, since it marks nothing.** Appliers fell behind, nodes lost their leases, and reads took seconds.
- **Regional writes would need a list of keys in place of a closing.** A notice for the closing was enough.
- **Judges could go on ending keys at `EXPIRED`.** One nil then seems to prove every entry up to it, and thousands of right reads look stale.
- **Writes could go on while time waited to go back.** With clocks mended after an hour's lead, and closed keys still to clear, a lock of 500 ms lasted an hour, and a key with ten minutes to live was absent at once. Origins then answered `TRYAGAIN`, but [a script could hide its use of time](bugs/script-sets-an-hours-lock-after-a-clock-is-mended.md). The log now decides.
- **A closed key always gets its `EXPIRED`.** `FLUSHALL` may remove it first. Seed 83 found that, in the judge.

## What remains
- Without a clock bound, a closing cannot be ordered ahead. A read of a key that has just fallen due waits a write's time, as does one whose TTL was shorter than about two writes.
- `EXPIRED`, keyspace events and `CLIENT TRACKING` follow the clearing. After a mass expiry they trail by seconds.
- A renewal must be sent a takeover and two writes before the deadline, or it may find the key gone.
- Below level 5, which [holds the time](held-time.md), withholding only slows a jump's damage. With all clocks a year ahead for 1 s, 6,288 keys of 12,000 were lost, as at level 3. After 2 s, all were.
- Below level 4, each read of a due key takes a slot, so a hot key may again get `NOLEASE` until the upgrade is finished.
- At an edge, a `TIME` and the read behind it may go to two nodes. [Without a clock bound](bugs/time-at-an-edge-runs-ahead-of-its-reads.md), they can disagree.
- Below level 5, a write in flight when the clocks are set back can raise the state's clock again. Keys that commands meet may then end early, until the next chore sets it back. The closed time is not raised. This is by reading.
- An idle node gives no space back for expired keys: 300 MB of lists left its state at 585 MiB for two minutes. `DEL` left 588, so that is the store's way, and not expiry's.
