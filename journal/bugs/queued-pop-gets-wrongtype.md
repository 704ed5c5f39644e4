# A pop behind other waiters gets `WRONGTYPE` in its first 0.5 s

Status: open. It is what [an earlier fix](blocked-pop-wakes-for-another-type.md) left.

Found by the author of that fix, from its design.

**How it shows.** Two clients wait in `BLPOP k 0`. 100 ms after the second began, a third sends `ZADD k`. The second gets `WRONGTYPE`, and has no effect. Redis waits on.

**Cause.** A pop that joins a line has made no attempt, so it has no place in the log. For 0.5 s it takes a key of another type for the work of a write that came before it.

**What to try.** Check the types once, through the log, with an attempt that takes nothing. That costs each such pop a write.

**Test.** `server.TestAQueuedPopWaitsOnThroughAnotherType` is expected to fail.
