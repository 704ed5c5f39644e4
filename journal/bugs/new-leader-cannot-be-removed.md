# `perch member remove` gave up on a leader that had just begun

Status: fixed.

Found by a tester of the operator's tools, on real processes.

**How it showed.** All five voters restarted, and the operator removed the leader at once. In 6 runs of 16 the command failed with "no voter can take its place: add or start one first", although all five ran. Nothing was lost.

**Cause.** The command hands the lead to one of the leader's backups, and took an empty list of them as final. A new leader has not yet made that list.

**Fix.** The command fails at once only for the sole voter. Otherwise it keeps trying for its usual 30 s.

**Test.** `sim.TestALeaderIsRemovedJustAfterARestart`, with a mutant. Without the fix it fails in 31 seeds of 32.

**Cost.** None.
