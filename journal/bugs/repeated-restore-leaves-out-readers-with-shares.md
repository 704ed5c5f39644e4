# A repeated restore left out the readers with shares

Status: fixed.

Found by a tester of the operator's tools.

**How it showed.** `perch restore` was killed once the voters had started. The repeat said that nothing was left to do, and the readers with shares waited for ever.

**Cause.** Those readers are added after the cluster has formed, and a repeat refused any cluster that had started.

**Fix.** A repeat of `perch restore` or `perch init` that finds its own cluster goes on, if the file has nodes with shares that have never been members. It sends no backup, since an empty node may have voted by then. It raises the feature level only if shares need that. With nothing left to do, it fails as before.

**Test.** `cluster.TestARepeatedRestoreAddsTheNodesWithShares`.

**Cost.** The first run follows the same rule, so a restore of a backup at level 4 into shares stays at that level until `perch upgrade`.
