# A restore to a time kept a later FLUSHALL that had no date

Status: fixed.

Found by a test of the backups on real processes, by someone who did not write them.

**How it showed.** A voter that woke from a pause could not date a `FLUSHALL`. An earlier write was delayed, and ordered after it. A restore to a time before the `FLUSHALL` ran it.

**Cause.** Any later write with an early date ended the doubt. So did a segment's time, which is read before its barrier.

**Fix.** Only a time that was read after the barrier ends it: the receipt's `SentBy` (`kv.Cut`). Otherwise the command names the positions.

**Tests.** `kv.TestAWriteWithNoDateNeverPassesATimeLimitUnnoticed`. One of its cases had demanded the wrong result.

**Cost.** Segments of earlier releases have no such time. So any undated write in those, since the full backup, makes the command name positions.
