# Reads under heavy writes

**Five nodes carry 275,000 `ONCE` writes a second, but reads then wait 7 to 10 ms for the applier. The target of 2 ms is missed.**

## The regression did not show again
At 200,000 writes a second, read p99 had been 33 to 37 ms over `PING`'s, where c38c3840 had 11 to 18. We ran both again on 32 idle cores, with `internal/lab/cases/writes.sh`: four cores a node, files in memory, two million keys, 12 s. These are two runs each, in ms.

| build | read p99 over `PING`'s | write p99 |
|---|---|---|
| c38c3840 | 3.2, 1.0 | 314, 305 |
| a24aee12 | 1.8, 0.5 | 311, 301 |
| with horizons and [the window](log-transport.md) | 0.45, 0.98 | 292, 290 |

So there was nothing to bisect. The earlier runs may have had slower cores, which would put the applier's limit near 200,000. We did not check that.

## At 275,000 the applier is the limit
No request failed in three runs of 12 s. Ten minutes were not run.

| | read p99 over `PING`'s | write p99 |
|---|---|---|
| four cores a node, two runs | 7.0, 9.5 | 312, 307 |
| five cores, with a late generator | 4.1 | 298 |

Probes in the nodes showed where the time goes.

- **Stop times are not too early.** Slots came at most 3 to 7 ms after theirs, at p99.
- **The applier is busy for 85 to 90% of the time,** at 3.2 to 3.4 µs a write. Its lag is 1.3 ms at the median, 5 at p90, and 10 to 20 at p99.
- **Its profile is flat:** the command 25%, the table of `ONCE` 25%, prefetching 15%, settling 11% and parsing 10%. The same work takes 1.3 µs in a benchmark, whose caches are warm.
- **A collection runs every 2.1 s, and marks for 30 ms.** That is 1.4% of the time, so it may set the p99. Rarer collections were not tried.

A node used 2.9 to 3.2 of its four cores. In one pair of runs, the peak under an overload fell from a24aee12's 282,000 writes a second to 251,000. The applier's benchmark became a tenth slower in the same time.
[Later work](node-costs.md) won that back.

## A stricter window in an overload was not kept
An origin's window is what it has released in the time that a write should take. We also divided it by how late its oldest write is, while the cluster is overloaded.
Five nodes were offered several times what they could carry, on a busy machine, and the leader paused.

| | writes resumed after, ms | median write, ms |
|---|---|---|
| as it is | 1,009, 1,154, 1,228, 1,367, 1,501 | 520 to 880 |
| divided by lateness | 830, 845, 900, 998, 1,205 | 430 to 570 |

That is better, but still [misses promise 5](bugs/overload-breaks-promise-5.md). And a noisy machine looks like an overload: in two pairs of runs under noise, 18 and 22% of writes failed, against 0 and 16%.

## A window that reopens makes takeovers in an overload slower
[An origin's window now reopens](log-transport.md#what-each-change-gains) to one and a half times its best, once its writes are prompt. In an overload that puts more in flight for a takeover to order again.
Five nodes on eight cores of a shared machine were offered 500,000 writes a second, and the leader paused. The last column is for 100,000 under noise, with two seeds.

| in an overload, the window reopens | writes resumed after, ms | failed under noise, % |
|---|---|---|
| never, in a24aee12 | 912, 955, 961, 1,018 | not run here |
| **as at other times, which was kept** | 847, 1,036, 1,130, 1,291 | 3, 12 |
| to its best | 846, 919, 1,010, 1,143 | 15, 16 |
| not at all | 831, 847, 849, 855 | 42, 14 |

[Later work](takeovers-in-an-overload.md#the-appliers-backlog) found the larger cause, in the leader's lease.

The last row keeps promise 5, but may lose all that was gained under noise. It is one condition in `Gauge.Admits`. The real fault is that `Gauge.IsOverloaded` cannot tell spells of noise from a lasting overload.
The new builds also carried 159,000 to 179,000 writes a second there, where a24aee12 carried 172,000 to 202,000. The third row ran later, on a busier machine, and carried less.
