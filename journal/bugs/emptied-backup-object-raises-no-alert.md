# An empty file passed for the only full backup

Status: fixed.

Found by a test of the backups on real processes, by someone who did not write them.

**How it showed.** The status and the list showed it, no other was taken, and `extract` failed.

**Cause.** Only names were listed, and that once an hour.

**Fix.** Each object is followed by a receipt, whose name has its size and checksum. Objects keep their names and content, so earlier releases read them. The keeper lists every few rounds, and reads objects back. It warns of what is lost or damaged, stores that log again if any voter has it, and takes a full backup if the newest no longer leads to the end.
A receipt also shows that the last segments of any timeline are lost, with or without a heartbeat.

**Tests.** `keeper.TestAnObjectThatIsLostOrDamagedBringsAWarningAndAFullBackup`, with the mutants `vault/a_lost_object_is_noticed` and `vault/objects_are_read_back`; `TestARestoreNoticesThatTheLastSegmentAndTheHeartbeatAreLost`; `TestSeedsRestoreAllThatTheBackupsClaim`.

**Cost.** Twice as many files, one more upload and up to a page of listing a round, and a download of each object. A node that comes on duty downloads the newest full backup and its log, once. An upgrade brings one extra full backup.

**What is left.** An object of over 8 MiB is read again only if its date changes, or another process comes on duty. One of an earlier release is judged only by a least size.
