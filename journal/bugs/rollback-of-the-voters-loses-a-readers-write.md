# A rollback of the voters' disks loses a write that a reader still has

Status: an assumption. [The guarantees](../../docs/guarantees.md#what-no-system-can-avoid) state it.

Found by a review of the journal, which admits it. It was shown in the simulator, and not on real processes.

**How it shows.** All voters start from earlier copies of their disks, while a reader is down. They serve without the writes that came after the copies. The reader has those, but sets its data aside when it returns.

**Cause.** A restart waits for every voter, and for no reader. Nothing tells the voters that their disks are old.

**What was considered.** Nothing was built. Every restart would have to wait for every reader, so one that is down would keep the cluster down.

**Test.** `sim.TestARollbackOfAllVotersLosesOnlyTheLaterWrites` holds the bound. With [backups or an edge](../missed-removals.md#the-backups-as-a-witness), see `sim.TestR14TheBackupsStopARollbackOfAllVoters` and `node.TestAnEdgeUsesNoOldSide`.
