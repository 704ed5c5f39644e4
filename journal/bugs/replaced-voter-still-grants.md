# A voter that was replaced under its name, but still ran, let another node read stale data

Status: fixed.

Found by the review that listed the bugs of 580e070.

**How it showed.** In the simulator, in 14 of 32 seeds. An empty machine took the name of one voter of five. The network split just after its `Join` had reached one voter of the smaller side, where the log then stalled while leases got through.
A holder on that side answered with a value that the larger side had overwritten.

**Cause.** The holder lacked the `Join`, so it still counted the old process's grants. The new process owed it nothing. So the two majorities shared a name, and no process.

**Fix and cost.** Those of [two processes under one name](two-processes-one-name.md). The voter that holds the `Join` raises its floor, which ends the holder's lease before the new process is a witness.

**Tests.** `TestR4ReplacedVoterThatStillRunsGivesNoLease`, and its variants `…UnderR10` and `…WithoutATakeover`. The last kills the mutant `R4/floor_after_a_join` in every seed.

**Second reading.** The same stale read came back if the name was removed instead of joined. That is fixed: see [the other file](two-processes-one-name.md).
The floor cannot outrun the log for good, since a node's highest slot never falls and the leader fills up to it.
