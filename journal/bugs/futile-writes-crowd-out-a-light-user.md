# A flood of writes that store nothing crowded out a modest user

Status: fixed.

Found by the developers, with `TestAbuse`.

**How it showed.** In the row `futile-writes` of `TestAbuse`, one user floods the nodes with `SETNX`s of 256 kB, whose keys exist. On four cores of a busy machine the row failed in three runs of seven.
Between 1% and 39% of the victim's `SET`s failed, nearly all with `TRYAGAIN`.

**The cause.** A full node spares the users who have under a quarter of the heaviest one's load, and load was counted as work. A byte that is stored is six units of work, but one that only passes through the log is two.
So the offender, with about nine times the victim's bytes, had about three times its load, and both were refused alike.

**The fix.** Each byte of a command now counts as at least six units of its user's load (`loadPerByte` in `policy/admission`). That changes only who is refused, and no entry's allowance or result.
The row then passed six runs of six, with each kind of the victim's requests at 100.0%.

**The test** is `admission.TestWritesThatStoreNothingCountByTheirSize`. **The cost:** a user whose large writes mostly fail their conditions counts as heavy sooner.
