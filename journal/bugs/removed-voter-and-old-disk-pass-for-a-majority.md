# An old disk and a removed voter pass for a majority

Status: an assumption. [The guarantees](../../docs/guarantees.md#what-no-system-can-avoid) state it.

Found by a check of old disks and recoveries on real processes, by someone who did not write that code.

**How it shows.** Of voters a, b and c, c is replaced while down, and b gets a disk from before that. With old cluster files and no other node in reach, `perch recover` starts b and c.
They serve old data until they meet the cluster.

**Why it cannot be avoided.** In history X all three crashed when b's disk was copied, and a is gone for good. History Y is the one above.
The command, b and c see the same disks, files and messages in both. Two good disks of three must be able to recover in X, so they do in Y.

Only a record of the members outside these nodes would differ. Today's cluster file is one. To make a removal wait for the removed voter would forbid replacing a dead one.
The nodes never go on by themselves here, and the command states the risk before it asks.

**Test.** `sim.TestARemovedVoterAndAnOldDiskServeUntilTheyMeetTheCluster` holds the bound. With [backups or an edge](../missed-removals.md#the-backups-as-a-witness), see `sim.TestR14TheBackupsStopARecoveryOfAnOldDiskAndARemovedVoter` and `node.TestAnEdgeUsesNoOldSide`.
