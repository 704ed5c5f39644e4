# Pacing by debt

## The problem
Nothing slowed writes for another node's applier. So [on 30 machines](runs/where-the-time-goes.md) nodes fell behind, lost their leases and failed reads.
An origin's [window](overload.md) closes only when writes are 100 ms late, so in an overload a queue of that much or more always stood *after* the log, where reads wait for it.
Three more brakes each watched one case of a slow disk.

## The rule
| part | what it does |
|---|---|
| `debt.Meter` | A node divides the writes that it has run by the busy time of its applier, its loop or all its cores, whichever is the most. It reports 92% of that, and how far behind it is. Its disk gets a rate only while it is behind. |
| `debt.Follow` | Origins keep to a majority of replicas, and to the median holder. They also follow any holder with two thirds of that rate. A debt takes off what repays it in a second, and half at most. |
| `debt.Path` | Links cannot say how busy they are. An origin whose writes take ever longer to be chosen keeps to 92% of what the log then brought, and tries more after 5 s. It never goes below a load that was lately carried with no queue. |
| `debt.Share` | Each report says what its origin wants. Those that want little get it, and the others get equal parts. |
| `inbox` | Once a write has waited its second in vain, the lines hold 20 ms of writes, and tagged writes beyond that are refused on arrival. |

Chores come first, and leave clients half. Light users, reads that take a slot and requests for loads are not paced.
On 30 machines, a late node's pipelined reads at first waited in their user's line of writes, and were refused with those. Barriers, and connections whose first logged command is a read, now have a second line. A put-back is never shed, but takes its turn in its user's line, since it may not pass its connection's earlier writes.
The five new fields of a report need no level: an earlier build overlooks them, and states no limit.

It replaced `flood.go`, `keepers.go` and `sparesPeer`, whose tests pass unchanged. Two thresholds of the first remain, as the rate from which one slow disk counts as healthy.
**The brake on expiry stays.** It alone picks out the writes that set lifetimes, so that a mass expiry does not stop a lock of the same user. So does the window, which bounds what piles up in a stall.

## Options
| option | verdict |
|---|---|
| Pace by lateness alone | Not built. An applier is late only once it is full, so the queue would have to come back again and again to be seen. Every hiccup would look like it. |
| The leader deals out the rate | Not built. It would have to be learnt again in each takeover. Reports already go from all to all. |
| Appliers and disks only | On 30 machines the leader's way out filled first. So `Path` was added. |
| `Path` lowers its limit for any queue | With five nodes on two cores it spiralled down to 53% of the peak, and stayed there for 20 s after the overload. Now a queue must grow three times in a row. |
| A rate from the last second, and every debt in full | Simulated hosts had a third of their speed for a quarter of the time. At half load, 18% of writes were refused. |
| The better of 1 s and 4 s | Still 11%, in three seeds of four. |
| That, and debts repaid in 3 s | None. But after a step to three times the capacity, 30 nodes were late for over 5 s. |
| That, repaid in 1 s, but a fifth off at most | Refusals in three seeds of eight. |
| **A lag counts in full only as far as too many writes explain it, and otherwise a third** | None in eight seeds. Chosen. |
| Follow three quarters of the holders | [One slow region stopped all writes](bugs/first-pace-took-noise-for-overload.md). On 30 machines it also followed a node with half of the median's speed. |
| Shed once the oldest write has waited 50 ms | That was the rule. Three times the rate then comes in for 75 ms, and the last of it waits 150. |

## In the simulator
Three times the slowest healthy applier's capacity is offered on `kestrel`, from 5 s after the step (`sim/pacing_test.go`). Times are p99, in ms, for one seed each. No lease lapsed and no leader changed, except under hiccups.

| | carried | writes that are taken | read-backs |
|---|---|---|---|
| five nodes, even or 1 to 1.5 times as quick | 92% | 299 | 1.2 |
| 30 nodes, 1 to 1.7 | 92% | 317 | 1.8 |
| halves, with keepers half as quick as their voters | 92% | 304 | 1.5 |
| one node has 0.4, and is left behind | 91% | 300 | 0.7 at the others |
| the leader's way out is the limit | 96% | 344 | **32** |
| 15 nodes that freeze as often as 30 would | **85%** | 474 | 136 |

When the leader pauses there, writes resume after 570 to 790 ms.

## On real processes
Five nodes on `kestrel`. "Before" is the same code without the pace. All are single runs unless several figures are given, and most ran beside other work.

| | before | with the pace |
|---|---|---|
| `BenchmarkOverload/writes`, one core each: carried at three times the peak | 121,000 in 632 ms | 108,000 in 287 ms, of a peak of 124,000 |
| the same, all on two cores: the benchmark had stopped pinning its nodes, and does again | 47,000 in 1.2 s | 36,000 to 38,000 in 0.6 s |
| two cores each, 750,000 offered with reads: carried | 200,000 | 164,000; 172,000 |
| read p99 there, and `PING`'s | 165; 23 | 60; 26, and 83; 19 |
| one pipeline of 2 million writes, with no distance, in s | 5.0 to 5.9 | 4.9 to 6.9 |

Keys of 2 s were written 102,000 times a second for 390 s, with the log and the stream bounded to 128 MiB each. From 120 s on, a node had 210,000 to 260,000 keys, 1,680 to 1,790 MiB of memory and 1,210 to 1,240 MB of data. Its lease never lapsed.

On 30 machines, an earlier version together with larger slots carried 241,000 of 275,000 writes with 2 lapses, against 212,000 with 13.
A later one carried 330,000 to 346,000 of 825,000, where 259,000 had been. When its leader paused, writes stalled for 775 to 806 ms in three regions, and for **1,256** behind a starved voter.

## What is left
- **Read p99 in an overload is not within 5 ms of `PING`'s on real processes.** The mean queue is gone, but a collection or a compaction still holds a busy applier for tens of milliseconds, and 8% of spare time pays that back slowly.
- Where links are the limit, each try of a higher rate makes the log up to 40 ms late for a second or two.
- A step to three times the capacity at all origins at once leaves up to half a second of debt, since each thinks at first that the spare rate is its own. For the first second and a half, writes wait and are not refused.
- A node that has been idle knows no rate. On a very slow applier, one pipeline can then put seconds of work into the log, as before.
- Once links have been overloaded, stop times allow for that lateness for 3 s more, and writes are up to 250 ms slower meanwhile. To see the queue 0.3 s sooner did not shorten that.
- Each origin finds the limit of its own way. One that misses a queue takes more than its part, until the others' windows close.
- If a node's speed falls for good, its rate takes some seconds to follow, and it is late meanwhile.
- A late node's reads that go through the log still wait for its window and its own applier. On 30 machines, a slow voter's readers were late with it, so they could not stand in.
- A connection with replies in order is slowed by TCP, and not refused. So an open-loop client of that kind still sees its writes time out.
- With few reads to each write, the planner drops stop times, and read-backs then take up to 45 ms at any load.
