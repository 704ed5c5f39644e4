# A clock a little outside its bound gives stale reads, and nothing warns

Status: fixed. [Two reads of a write in flight could still disagree](slightly-wrong-clock-lets-two-reads-disagree.md).

Found by a test of c38c3840 by someone who did not write it.

**How it showed.** Three voters were 260 ms apart, with a `max_clock_offset` of 1 ms, and one clock was 12 ms behind. There, 693 of 719 reads that closely followed a write missed it. `perch status` gave no warning.

**Cause.** Package `clocktrust` accepts the bound plus a margin of 2 ms and a twentieth of the round trip. Reads relied on the bound alone.

**Fix.** A write's origin keeps the reply until the stop time has passed on the slowest clock that it has measured (`replica/lingering.go`). The write is released and runs as before, so no read waits.
The status names a clock that seems over 2 ms outside its bound to most voters, once witnesses have been allowed for. With right clocks, that named one node on 1 of 60 random geographies.

**What a lopsided link still hides.** On 40 simulated random geographies, with a bound of 1 ms and one clock 10 ms out, 3 runs had a read that missed an acknowledged write. Without the fix, 7 had.
The mean of all witnesses' routes gave 6. The slowest route gave 2, and missed two more targets of speed. A wait for the whole margin was not built. It adds 15 ms to every stamped write on `kestrel`, whatever the clocks.

**Test.** `sim.TestR9AClockWithinTheChecksMarginHidesNoAcknowledgedWrite`, its twin for R17, and the mutants `R9/reply_*`. On real processes, 0 of 1,386 reads were stale.

**Cost.** Nothing where clocks seem within 1 ms of their bound. An excess that small is taken for jitter, and is not covered. Elsewhere a stamped write's reply waits for the seeming excess and 2 ms, and at most 4 ms and a tenth of the longest round trip. Lopsided links cost that too. So [the planner counts that wait](lopsided-links-delay-replies.md).
