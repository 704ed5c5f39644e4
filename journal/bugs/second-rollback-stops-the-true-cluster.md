# Putting a voter's true folder back stops the true cluster

Status: open. No fix has been tried.

Found by a check of old disks and recoveries on real processes, by someone who did not write that code.

**How it shows.** One voter of three starts on an early copy of its folder, goes on alone, and adds two voters. Then it gets its true folder and file back.
All true voters stopped for good and advised emptying their folders, while the old side answered from old data, in 3 runs of 3. Started empty, the voter did no such harm.

**Cause.** `Judge` in `internal/protocol/signature/signer.go` takes any forgotten signature for proof against its own log. `tellOfStop` in `internal/replica/fork.go` spreads that to the healthy voters.

**What to try.** The logs alone cannot say which side is true. Stop both, or date the signatures: the true side's first change is the earlier.

**Test.** `sim.TestR21AVotersTrueDiskDoesNotLeaveOnlyTheOldSideServing` is expected to fail.
