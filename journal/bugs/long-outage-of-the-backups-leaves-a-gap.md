# A long outage of the backups' location leaves a gap

Status: an assumption. [The guarantees](../../docs/guarantees.md#what-no-system-can-avoid) state it.

Found by a test of the backups on real processes, by someone who did not write them.

**How it showed.** A sole voter with a disk of 700 MB took 600 MB of writes while its folder was away. No position of the outage could be restored.

**Cause.** The disk had no room for that log. The keeper then also skipped entries that it still had.

**Fix.** The gap stays: the only other way is to refuse writes because backups fail. But the status and an alert warn from four times the headroom, and the log is dropped at twice. The keeper stores all that a voter still has, takes a full backup at once, and warns of the gap.

**Test.** `keeper.TestAGapIsForetoldAndNoWiderThanItMustBe` and `TestALongOutageLosesOnlyTheLogThatNoDiskHadRoomFor` hold the bound. Their disks are fakes.

**Cost.** None.
