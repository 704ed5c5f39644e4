# An upgraded folder passed for an earlier release's for seconds after its node had joined

Status: fixed.

Found by a tester of the fixes to recovery, on real processes.

**How it showed.** A folder of 5f1066c was started on this release, in a cluster with no writes, and killed within 2 s of joining. Its voter was then replaced, and the old folder was used in a recovery.
`perch recover --yes` gave no warning, and the log forked, in seven runs of seven.

**Cause.** [The record of a folder's processes](replaced-voter-still-consents.md) was saved only beside something else. After a join that is the next write, or a checkpoint about 2.7 s later.

**Fix.** A folder whose past was unknown saves that record as soon as its node has joined. For any other folder, a late record costs at most a needless question.

**Test.** `sim.TestR14AnUpgradedFolderSavesItsHistoryAsItJoins`, with a mutant.

**Cost.** One more sync, once after an upgrade. Until that sync ends, the folder is still [one that `perch recover` cannot judge](earlier-folder-hides-a-replacement.md).
