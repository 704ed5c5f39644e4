# An edge took the tick of a node that a recovery had left behind

Status: fixed.

Found by [a test of recoveries](../runs/testing-install-upgrade-restore.md#what-broke).

**How it showed.** When that node returned after a recovery from old disks, edges answered writes with `UNKNOWN too old` for 2 s.

**Cause.** They stated its tick, which the log had not reached. [New connections](edge-mixes-nodes-of-two-clusters.md) to such a node are refused by now. But one that had only been frozen could still give its tick on the old connection.

**Fix.** A tick counts only if its node is of the client's present log.

**Test.** `client.TestANodeThatARecoveryLeftBehindGivesNoTick` failed before. We did not repeat the run on real processes.

**Cost.** None.
