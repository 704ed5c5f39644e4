# `perch backup folder` could not use a sound log beside a damaged state

Status: fixed.

Found by a test of the operator's tools on real processes, by someone who did not write them.

**How it showed.** Voter b was down while a and c acknowledged two writes. Then c was lost, and one bit flipped in a sorted file of a's state. A backup from a and b failed, and one from b lacked the writes. But b's state and a's log together had everything.

**Cause.** The command always built on the latest state, and could open a log only together with its state.

**Fix.** It first reads each folder's state through. A folder whose state is damaged gives only its log (`store.LogCopy`). Its checkpoint comes from what is left of the state, or from the note that the log keeps for a redo.
So folders of another cluster, or of another side of a fork, are still refused. The latest sound state is then redone from that log.

**Test.** `node.TestABackupFromFoldersUsesTheLogBesideADamagedState`, for a bad block and for a bad manifest.

**Cost.** Every folder's state is read once more.

**What is left.** The command still fails, and says so, if the log has been trimmed beyond the sound state, has lost its end too, or has no checkpoint left.
