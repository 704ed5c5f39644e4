# A backup from folders did not say that it might lack acknowledged writes

Status: fixed.

Found by reading, in a review of the known faults.

**How it showed.** It was not seen on real processes. A voter that was emptied and had not rejoined counted like any other, and too few folders passed without a word.

**Cause.** The command compared logs, but did not count voters.

**Fix.** It warns unless it has a whole folder from every majority, and names a folder that does not count. `--salvage` always warns. What `--skip-log` and `--salvage` leave out is on no disk that they can read, so no more can be done there.

**Tests.** `node.TestABackupFromFoldersSaysIfItMayLackAcknowledgedWrites`.

**Cost.** None.
