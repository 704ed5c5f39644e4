# With a voter down, a restore to a time trusted the keeper's wrong clock

Status: fixed.

Found by a test of the operator's tools on real processes, by someone who did not write them.

**How it showed.** One voter of three was down, and the keeper's clock was 200 ms fast. A restore lacked a write that was acknowledged 100 ms before its time. With a slow clock, it kept a later `FLUSHALL`.

**Cause.** Of two clocks, a node takes its own for the calendar. The skew was measured from that, so it blamed the right clock, and lay on the wrong side.

**Fix.** Unless all voters are read, and are odd in number, the skew is measured from each voter's clock (`calendarPlay`). The restore then names the positions to choose from.

**Tests.** `replica.TestTheSkewCoversTheKeepersOwnClockWhileVotersAreDown`, with two mutants.

**Cost.** While a voter is down and the other clocks differ, times on both sides of a write are refused. A keeper of an earlier release still records the wrong side.
