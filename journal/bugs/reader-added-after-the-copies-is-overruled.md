# Voters on old disks overrule a reader that was added later

Status: open.

Found by a tester of [the fix for other readers](rollback-of-the-voters-loses-a-readers-write.md), on real processes.

**How it shows.** The voters' folders are copied, a reader is added, and a write is acknowledged. The voters then start on the copies. When the reader returns, it sets its data aside, and all serve the old value.

**Cause.** Only a member can stop the voters, so that no stray node can. Their old disks do not know this one.

**What was considered.** Nothing was built, for want of time. The reader holds the voters' own signatures on its addition, which no stray has. They could count in place of its membership.

**Test.** `sim.TestR21AReaderThatWasAddedAfterTheCopiesStopsTheVoters` is expected to fail.
