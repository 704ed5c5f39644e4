# A clock a little outside its bound gives stale reads, and nothing warns

Status: open. No fix has been tried.

Found by a test of c38c3840 by someone who did not write it.

**How it showed.** Three voters were 260 ms apart, with a `max_clock_offset` of 1 ms, and one clock was 12 ms behind. There, 693 of 719 reads that closely followed a write missed it. `perch status` gave no warning.

**Cause.** Package `clocktrust` accepts the bound plus a margin of 2 ms and a twentieth of the round trip. Reads rely on the bound alone.

**What to try.** The operator's bound is broken here, and no check can notice every such clock. But writes could wait out the check's own margin before they are acknowledged, and the status could name a clock that looks out of bounds.

**Test.** `sim.TestAClockWithinTheChecksMarginGivesNoStaleRead` is expected to fail.
