# A restore to a time looked at only 10,000 dates of an undated full backup

Status: fixed.

Suspected by a reading of the operator's tools, by someone who did not write them. Shown in a Go test, and not on real processes.

**How it showed.** A full backup has no time of its own if c38c3840 stored it, or the clocks were in doubt. With 10,500 undated or close writes at its end, the positions to choose from began 500 too late.
An undated or later write with 10,500 earlier ones behind it was kept without a word.

**Cause.** `Limited.CheckStart` began at the last 10,000 writes, and took all before them to be early.

**Fix.** It reads the whole stream. If the first write that is left there is in doubt, so are the trimmed ones, and the positions begin at 0.
A later date among the last 10,000 still sends the restore to an earlier full backup. One before those is a doubt, which ends at a write from over an hour before the time. Otherwise a clock that was once far ahead would bar every backup.

**Tests.** `kv.TestNoNumberOfLaterWritesHidesADoubtInAnUndatedBackup` and `TestADoubtThatReachesTheTrimmedWritesCoversThem`, each with a mutant.

**Cost.** Such a restore reads the stream once more, and names positions more often.

**What it assumes.** Trimmed writes are early if the first one that is left is. To doubt them always would refuse most times near a backup of c38c3840 whose stream spans under an hour.
