# Full disks took pops, but refused to put their elements back

Status: fixed.

Found by a tester, on real processes of release 0.11.

**How it showed.** Twenty workers hung up on a pop while writes got `OOM`. When there was room again, three minutes later, their jobs were gone.

**Cause.** Pops were admitted on full disks, and their pushes counted as any other.

**Fix.** A return is admitted wherever a pop is, and can restore only what its pops have taken: see [putting back](../putting-back.md). On exhausted disks it waits, and the log holds its pops.

**Tests.** `cluster.TestPopsArePutBackOnFullDisks` and `kv.TestAReturnRestoresNoMoreThanItsUsersPopsHaveTaken`.

**Cost.** At level 4 a push's size is not checked, so a user who forges them can use up the room that is kept for deletions.
