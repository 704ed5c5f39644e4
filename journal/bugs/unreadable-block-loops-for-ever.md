# A block that could not be read put a node in a crash loop that only an operator ended

Status: fixed.

Found by the review that listed the bugs of 580e070.

**How it showed.** Every read of one old log file failed with EIO, as on a bad sector. The node exited at each of five starts, and set nothing aside.

**Cause.** The store never took an error of the system for damage. That is right for one that passes, but nothing noticed one that lasts.

**Fix.** A run that fails to read a file notes its name in `data/UNREADABLE`. The third run that fails on the same file takes it for damage, so the node sets its data aside
and is repaired from its peers. A whole pass of the scrub clears the note. If the note cannot be written, the whole disk may be away, and the run does not count.
`perch backup folder --skip-log` also passes over a log that cannot be read.

**Tests.** `store.TestAFileThatTheScrubCanNeverReadIsDamage` and `store.TestAFileThatOpenCanNeverReadIsDamage`. Both fail without the fix.

**Cost.** A disk that fails the same read in three runs, and would then have got better, costs its node a snapshot. The data that was set aside is kept.

**Second reading.** A supervisor can make three runs in a few seconds, so a disk that fails reads for that long, and still takes writes, counts as damaged. The case that first showed the bug stays quiet.

**Third reading.** That could cost a sole voter its service for good. The third run saved its verdict in `data/DAMAGED`, so every later start refused the folder, even once the disk was well.
That verdict is no longer saved. Each start reads the file again, and the data counts as damaged only if that fails too. A sole voter never sets its data aside, so it starts as soon as the errors end.
`TestAFileThatTheScrubCanNeverReadIsDamage` demanded that a start on a healthy disk be refused. It now demands that on the bad disk, and a good start afterwards, and failed without this change.
A spell that outlasts those starts still makes a node with other voters set its data aside. If it strikes a majority at once, they need an operator.
Nothing is lost then: once the errors end, the folders open for `perch backup folder` with all their slots (`TestDataSetAsideForReadErrorsIsWholeOnceTheyEnd`).
