# `perch backup folder` found that a log had lost synced writes, and said nothing

Status: fixed.

Found by the review that listed the bugs of 580e070.

**How it showed.** A crashed node's write-ahead log was cut to half its length. The backup had 1,000 of 1,020 acknowledged writes, with status 0 and no message.

**Cause.** The state notes how many batches the log had, so the store noticed the loss. It only logged it, which is right for a node that has peers to catch up from.
The command gave the store no logger.

**Fix.** The store reports the loss by `LogIsCut`, and the command refuses. With `--skip-log` it uses what is left of that log, and says that writes may be missing.

**Test.** `node.TestBackupFromAFolderRefusesALogThatIsCutShort`, which fails without the fix.

**What cannot be noticed.** A log that has lost only batches which came after the state was last written looks like that of a node which crashed a moment earlier.
That is one reason to name the folders of all the nodes that are left.

**Cost.** None.

**Second reading.** A real log whose write-ahead files were cut to nothing was refused too.
