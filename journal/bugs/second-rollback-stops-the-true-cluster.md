# Putting a voter's true folder back stopped the true cluster, and only that

Status: fixed.

Found by a check of old disks and recoveries on real processes, by someone who did not write that code.

**How it showed.** One voter of three starts on an early copy of its folder, goes on alone, and adds two voters. Then it gets its true folder and file back.
All true voters stopped for good and advised emptying their folders, while the old side answered from old data, in 3 runs of 3.

**Cause.** `Signer.Judge` took any forgotten signature for proof against its own log. It proves only that there is a fork.

**Fix.** Under [one rule for two sides](../two-sides.md), both stop if either may be the true one, and `perch recover --keep` lets one go on. `perch backup folder` prefers neither.
No message about a fork advises emptying a folder any more. They say to move it away and keep it.

**Cost.** An old side that has outgrown its old disks, and has restarted since, leaves the same evidence. It used to stop alone, and now takes the true side with it until an operator chooses.

**Tests.** `sim.TestR21AVotersTrueDiskDoesNotLeaveOnlyTheOldSideServing` and `sim.TestAgedSideSeeds`.
