# After a restart, keys that `FLUSHALL` had deleted stayed in the files and in backups

Status: fixed.

Found by the developers, who had listed it as a limit.

**How it showed.** A store that restarted just after it had cleared its keys still had all of their files a minute later.

**Cause.** Only a flag in memory said that the first level needed a compaction.

**Fix.** Once for each state that it opens, the store looks for a file that begins with a deletion of all keys, and then compacts as it would have. That also covers a snapshot or a backup which was taken in the same moment. No format changes.

**Test.** `store.TestClearedKeysLeaveTheFilesAfterARestart`.

**Cost.** One list of the state's files, from memory, half a second after a start.
