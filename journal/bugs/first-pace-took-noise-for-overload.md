# The first pace took noise and a slow region for an overload

Status: fixed, before it was merged.

Found by a tester of [the pace](../pacing-by-debt.md) on real processes, and on 30 machines.

| how it showed | cause | fix |
|---|---|---|
| One region of three had slow disks. The others refused 97% of 3,000 writes a second, for as long as that lasted. | Origins followed three quarters of the holders, and a region is more than a quarter. The pace then kept those nodes holders. | They follow the median holder, and those with two thirds of its rate. |
| Syncs took 100 ms for 2 s. Writes were refused for 10 s after that. On 30 machines, single origins were held to 3,000 writes a second in a calm run. | `debt.Path` kept the spell's rate as its limit. | No limit is below 1.25 times a rate that the way has lately carried. If the queue goes without the limit, it is lifted. |
| Round trips grew by 40 ms within a second. Writes then took a second for 12 s. | Three growths passed for a queue, and the offered load for the capacity. | The same, and the first limit needs a queue of 100 ms. |
| All disks took 300 ms to sync for 9 s. Writes were refused for 5 s after that. We found this while mending the first. | A disk's rate was kept for 5 s after it had caught up, and rose by a fifth in each. | It doubles in half a second, and is no limit after one. Refusals now end about 2 s later than without a pace. |
| All voters' syncs took 40 ms for 7 s. 20,000 writes were refused, where the disks' backlogs used to hold them. | A disk's rate applied from an eighth of its backlog. | While most voters' disks are behind, each adds what fills half of its backlog in a second. |
| With few and large writes, single origins stayed 250 ms slow at 83% of their links' capacity. `TestAFullLeaderLeavesNoBlameOnVoters` found it. | Chance bunches passed for rising wants, which left no room, and 50 ms of credit was less than one write. | A rise needs 12 writes in a beat, and an origin may save up for as many. The first alone mended two seeds of six, and both mend seven of seven. |

**Tests.** `sim.TestOneSlowRegionHoldsBackNoWrite`, `TestATroubleOnTheWayLeavesNoLimitBehind`, and in package `debt`, `TestADiskIsNoLimitOnceItKeepsUp` and `TestDisksThatAreAllBehindMayUseTheirBacklogs`. The tester's four scripts for these pass.

**What is left.** [A load that is not yet proven](new-load-is-held-after-a-brief-delay.md) is still held after a spell.
