# A recovery that never started loses a write that a returned voter has

Status: open. No fix has been tried.

Found by a check of old disks and recoveries on real processes, by someone who did not write that code.

**How it shows.** Two voters of three take a write and crash. One gets an old disk, and is recovered with the voter that missed the write. `perch recover` is killed after "Committing", before any client is served.
The voter with the write returns, and the command is run again. All nodes then read the old value with no warning, in 4 runs of 4. Only `data/DISPLACED` lists the write.

**Cause.** `findTail` in `internal/protocol/recovery/plan.go` prefers the first attempt's no-op, for its higher ballot.

**What to try.** Keep the write if all voters take part and none has started the first attempt. Failing that, warn.

**Test.** `sim.TestR14ARepeatedRecoveryKeepsAWriteThatAReturnedVoterHas/committed` is expected to fail. Its control, `sealed`, kills the command earlier, and passes.
