# Both sides of a fork serve, although each has noticed it

Status: open. No fix has been tried.

Found by a check of old disks and recoveries on real processes, by someone who did not write that code.

**How it shows.** One voter of three gets the disk and cluster file of the day when it voted alone. Behind a cut, it adds a new voter and is removed.
20 s after the cut healed, both sides had logged the fork. Yet they read different values and acknowledged writes, in 3 runs of 3. That breaks promises 2 and 3.

**Cause.** `isForked` in `internal/replica/fork.go` only ignores a rival, unless `Supersedes` or the node's own signature decides. The new voter has signed nothing in the other log.

**What to try.** Refuse clients on both sides until an operator chooses. Or let a voter give way if all that it descends from have signed the other log.

**Test.** `sim.TestR21AtMostOneSideServesAfterTheOldDiskWasReplaced` is expected to fail.
