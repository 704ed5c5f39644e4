# A clock a little outside its bound lets two reads disagree

Status: fixed. That holds for a clock that is named. The bug is what [an earlier fix](unseen-bad-clock-gives-stale-reads.md) left.

Found by the author of that fix, from its design.

**How it showed.** One clock is 12 ms behind, with a bound of 1 ms and round trips of 260 ms. A read at another node shows a write that is not yet acknowledged. Within 11 ms, a read at the slow node misses it.
A fast clock did the same, by showing the write too soon. So did a time daemon that was wrong by as much.

**The fix.** A node that finds its own clock outside the bound against most voters allows for the whole offset, and 2 ms of noise. A slow one holds reads earlier, and a fast one releases later.
Allowing only for the excess over the bound would do against the nearest voter, but not against a right clock at the bound's other end. The verdict now stands while queues spoil the measurements.

**What it costs.** Right clocks give the same measurements if all of a region's links are slower one way. On the geography `random-9`, one node then seems 4 ms slow, and its read p99 on a hot key is 7 ms in place of 3.
The other four nodes, and the other eight geographies of that test, keep 3 ms. We first hoped to charge writes instead. That only moves the wait: a node that releases later holds its own reads for as long.

**What is left** is an assumption in the guarantees. Two clocks can be just too far apart, with both near the rest. To act on a single peer's offset broke five tests of right clocks in a trial, since one lopsided link is common.

**Tests.** `sim.TestR9AClockWithinTheChecksMarginLetsNoTwoReadsDisagree` has a slow and a fast clock, and both for daemons. Each of its four guards has a mutant.
`sim.TestR9TwoClocksJustApartHideNoAcknowledgedWrite` holds the stated bound for the rest.

**Tests that changed.** The new rule backs up three older guards wherever a clock is named, so their mutants survived. They now have scenarios in which no clock is named: the one above, and `TestR17ClockStepsUnnamed`.
`TestATightBoundServesAVeryLopsidedGeography` allows the named node 8 ms. That is a looser limit on time, for a right answer.
