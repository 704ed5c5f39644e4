# `perch backup folder` ignored a folder's own log, and could refuse good folders

Status: fixed.

Suspected by a tester from the code. It has not been shown on real processes.

**How it would show.** The only sound state is at slot 100, and its log reaches 500. A later folder has only its log, from 400 on. The command says that this does not reach back.

**Cause.** `catchUp` redid a state only from the logs of folders with later checkpoints.

**Fix.** `piecedLog` fills in what such a log has trimmed from the entries that any folder has beyond its checkpoint. Those may never have been chosen, so each must have the author that the later checkpoint's lineage names for its slot.

**Test.** `node.TestOtherFoldersGiveTheChosenLogThatALaterOneHasTrimmed` tests the piecing alone.
