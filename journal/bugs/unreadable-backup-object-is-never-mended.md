# An object that could not be read was never mended

Status: fixed.

Found by a test of the backups' fixes on real processes, by someone who did not write them.

**How it showed.** S3 answered every read of one segment with an error. It was not stored again, no full backup followed, and a restore failed without naming it.

**Cause.** The scrub condemned only on a wrong checksum, and stopped at the first error.

**Fix.** It goes on after an error. It condemns an object after three failures in a row, if the last scrub could read another. A restore names an object that it cannot read.

**Tests.** `keeper.TestAnObjectThatCannotBeReadIsMended` and `keeper.TestNothingIsCondemnedWhileNoObjectCanBeRead`.

**Cost.** A sound object may be condemned, as in an archive tier. That brings a warning and perhaps a full backup, but [a restore still tries it](mended-backup-object-stays-condemned.md).
