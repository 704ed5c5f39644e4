# An old disk and a removed voter pass for a majority

Status: open. No fix has been tried. No node can notice it without outside help.

Found by a check of old disks and recoveries on real processes, by someone who did not write that code.

**How it shows.** A voter is replaced while it is down, and keeps its folder. Another gets a disk from before that. Both have old cluster files, and `perch recover` reaches only them.
It succeeded with no warning, in 3 runs of 3. That side read an old value and acknowledged a write that the cluster never got. It stops when the sides meet.

**Cause.** `doubts` in `internal/api/admin/doubts.go` knows only what the nodes in reach remember. These look like two survivors of the first three voters.

**What to try.** Keep a record of the members outside the nodes.

**Test.** `sim.TestR14AnOldDiskAndARemovedVoterAreNoMajority` is expected to fail.
