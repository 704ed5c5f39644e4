# A clock a little outside its bound lets two reads disagree

Status: fixed. That holds for a clock that is over 6 ms outside its bound, and [on even links from 2 ms](named-clock-gives-stale-reads.md). The bug is what [an earlier fix](unseen-bad-clock-gives-stale-reads.md) left.

Found by the author of that fix, from its design.

**How it showed.** One clock is 12 ms behind, with a bound of 1 ms and round trips of 260 ms. A read at another node shows a write that is not yet acknowledged. Within 11 ms, a read at the slow node misses it.
A fast clock did the same, by showing the write too soon. So did a time daemon that was wrong by as much.

**The fix.** A node that finds its own clock far enough outside the bound against most voters allows for the whole offset, and 2 ms of noise. A slow one holds reads earlier, and a fast one releases later.
Allowing only for the excess over the bound would do against the nearest voter, but not against a right clock at the bound's other end. The verdict now stands while queues spoil the measurements.

**From what size.** Right clocks give the same measurements if all of a region's links are slower one way. We tried three thresholds beyond the bound, with right clocks and a bound of 1 ms:

| threshold | of 60 random geographies, those in which a node allows | read p99 on a hot key, where 3 ms is the limit |
|---|---|---|
| 2 ms, at which the status names a clock | 5 | 4, 6 and 7 ms, in three of the nine geographies that the tests play |
| 4 ms | 2 | 8 ms, in `random-9` |
| 6 ms (chosen) | 0 | under 3 ms in all |

We first took 2 ms, and loosened the limit for `random-9`. That was a wrong guess from half of the geographies; the others failed later, and the test has its old limits again.
We had also hoped to charge writes instead. That only moves the wait: a node that releases later holds its own reads for as long.

**What is left** is an assumption in the guarantees: an error of under 6 ms, and two clocks that are just too far apart while both are near the rest. To act on a single peer's offset broke five tests of right clocks in a trial, since one lopsided link is common.

**Tests.** `sim.TestR9AClockWithinTheChecksMarginLetsNoTwoReadsDisagree` has a slow and a fast clock, and both for daemons. Each of its four guards has a mutant.
`sim.TestR9TwoClocksJustApartHideNoAcknowledgedWrite` holds the stated bound for the rest.

**Tests that changed.** The new rule backs up three older guards wherever a clock is named, so their mutants survived. They now have scenarios in which no clock is named: the one above, and `TestR17ClockStepsUnnamed`.
