# A stopping master that was cut off held a scan until its write was resent

Status: fixed.

Found by a test of the known limits by someone who did not write the code.

**How it showed.** During a stop, go-redis sent `INCR` and three `DBSIZE`s on a connection that had been idle. The `INCR` waited 2.1 s and ran, and the master was then cut off for 3 s. go-redis timed out, and the `INCR` counted twice.

**The cause.** `Lull.Start` did not note the time of a write that had waited. So `giveUpWrites` did not know that the reads followed a write, and spared them.

**The fix.** The lull notes the start of every write. Besides, [such a client's write no longer starts in a stop](stop-repeats-a-stalled-pipeline.md). The demonstration waits for that start, so it no longer fits. A copy that cuts the master off at the same time, whether or not the write has started, counts once.

**The test.** `server.TestANodeInDoubtGivesUpASlowReadBehindAWriteThatHasWaited` failed before.

**The cost.** None.
