# An import dropped a collection whose deadline was the last possible

Status: fixed.

Found by a test of [the import's deadlines](slow-import-puts-a-ttl-on-a-later-write.md) on real processes, by someone who did not write them.

**How it showed.** A hash had `PEXPIREAT 9223372036854775807`. The import exited 0, and Perch lacked it.

**Cause.** The sum of the date and the lifetime overflowed, and a negative deadline deletes its key.

**Fix.** The sum stops at the last deadline.

**Test.** `movein.TestTheLastDeadlineDoesNotOverflow`.

**Cost.** None.
