# A restore to a time dropped a write that was acknowledged before it

Status: fixed.

Found by a test of the backups on real processes, by someone who did not write them.

**How it showed.** A write at a node whose clock was 40 ms ahead was followed by one at a true clock. A restore to just after both had neither.

**Cause.** It stopped at the first later date, and a node dates by its own clock while that is within 250 ms of the others.

**Fix.** Voters measure that skew, and each segment's receipt has it. If a write's date is within it of the limit, the command names the positions. Where it was not measured, the command reads on, and does so if an earlier date follows.
To doubt all dates within 250 ms would be simpler, but a busy cluster could then never be restored to a time.

**Tests.** `kv.TestASkewedClockNeverMovesAWriteAcrossATimeLimitUnnoticed`, with three mutants. `node.TestScheduledBackupsRestoreToAnyPoint` again restores to the moment after an acknowledgement. It takes a refusal only if some write's own date is missing or later.

**Cost.** With skewed clocks and many writes, the operator must choose a position.

**What is left.** A skew below a round trip cannot be seen. Positions beyond the stop are counted and not run, so repeats and expiries can put the upper one out by a few.
