# Noise that all nodes share

The code is `replica/monitor/noise.go` (R10). Times are in ms, on `kestrel`.

## The problem
One freeze of about 290 barred a holder, and a leader that was silent for about 200 was replaced. The only excuse needed a majority to be frozen at one instant, which independent hosts never are. So on ordinary cloud machines each node was punished in its turn, for another that was no better.

## The rule
Each node's survey says how much it has lately lost to freezes of up to 350. If a quarter of the others have some, and a node has not lost over four times their mean:
- up to 600 of lateness does not count against it. That is earned back at half speed, so a node that is always late is barred as before;
- as leader, it may be silent for 200 more.

Leases are then 200 longer too, and a better place for the leader must last for 20 s before it moves. It takes two such nodes, or one under a heavy log.

The 200 come out of what the geography leaves of promise 5's second: all of it on `kestrel`, about 100 on `wide`, and none on `far`. After a real stop among noisy machines, writes resumed within 878 in the simulator, on all three.

## Figures
Simulator, 200 writes a second, three seeds (`TestExperimentHiccups`). *Crowded* hosts are frozen for a tenth of the time, for 50 to 300. *Ordinary* ones freeze so once a minute, and for 3 s once in ten.

| | takeovers | time without a lease | write p99 |
|---|---|---|---|
| 5 crowded, 2 minutes: before | 33, 41, 30 | 17 to 19% | 649 to 704 |
| the rule, with leases 300 longer, before horizons | 0, 0, 1 | 0.1 to 0.4% | 535 to 548 |
| as landed, with horizons | 0, 0, 1 | 0.2 to 0.9% | 539 to 583 |
| 5 ordinary, 10 minutes: before | 3, 8, 7 | 0.4 to 1.0% | 285 to 325 |
| as landed, with horizons | 0, 0, 1 | 0.2 to 1.0% | 296 to 363 |

Real processes: five nodes, 100,000 writes and tagged reads a second, crowded for 20 s, with plain grants forced. Three seeds, on 10 or 11 cores of a host that others used too. Answers were not checked.

| | reads that noticed | lapses | takeovers | writes failed |
|---|---|---|---|---|
| without the rule | 0.49%, 3.6%, 4.0% | 1, 17, 18 | 0, 2, 2 | 0.9%, 0, 0 |
| with it | 0.32%, **1.03%**, 0.13% | 1, 6, 1 | 0, 0, 0 | 0 |

The aim of 0.5% is missed in one seed. With timed grants, as by default, it is missed by far: see [the policy for horizons](horizon-policy.md).
Spells of stolen time on a narrow network, with plain grants, failed 20%, 13% and 6% of writes in those runs, and had one takeover. They make no long silence, so this rule has no part in them.

## Options, and wrong guesses
| | |
|---|---|
| Always be patient, or whenever the log is heavy | Not built. It slows every real takeover by 200, on calm machines too. The price of going by evidence is that the first freeze may still cost a leader or a lease: most reads that noticed in the simulator were of the first three seconds. |
| Excuse all lateness under 1 s, as the first patch did | Not built. A holder that is always late would never be barred, and real machines are always noisy. |
| Leases 300 longer, as in an overload | A pause of 3 s then stalled writes for up to 987. |
| Count every freeze as evidence | Two pauses of 400 made a calm cluster patient for minutes, although patience outlasts no such pause. An older test caught it. |
| Pardon all holders when the cluster turns noisy | Too early: a node's hiccups are excused only once two *others* have had some. Now each is pardoned at that moment. |
| Excuse a slow leader while most voters are strained | Twenty nodes on four busy cores had 6 and 4 leaders in 30 s with it, and 5 and 3 without. a24aee12 had 8 and 9. Dropped. |

The pardon after a shared starvation was deleted, since no test needs it any more.

**Still open.** On those four cores, the leader changed every few seconds in a longer run with faults, and writes once took 1.19 s to resume after its pause. That is the known miss of promise 5 on full cores, and the 200 may add to it.
