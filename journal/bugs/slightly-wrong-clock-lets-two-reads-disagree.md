# A clock a little outside its bound lets two reads disagree

Status: open. It is what [an earlier fix](unseen-bad-clock-gives-stale-reads.md) left.

Found by the author of that fix, from its design.

**How it shows.** One clock is 12 ms behind, with a bound of 1 ms and round trips of 260 ms. A read at another node shows a write that is not yet acknowledged. Within 11 ms, a read at the slow node misses it.
The five promises hold, but the reads are not linearizable. `perch status` names the clock.

**Why it is open.** One of the two reads would have to wait. Right clocks give the same measurements if all of a region's links are slower one way, so reads with good clocks would wait too.

**Test.** `sim.TestAClockWithinTheChecksMarginLetsNoTwoReadsDisagree` is expected to fail.
