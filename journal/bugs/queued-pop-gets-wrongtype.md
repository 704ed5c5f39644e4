# A pop behind other waiters gets `WRONGTYPE` in its first 0.5 s

Status: fixed. It was what [an earlier fix](blocked-pop-wakes-for-another-type.md) left.

Found by the author of that fix, from its design.

**How it shows.** Two clients wait in `BLPOP k 0`. 100 ms after the second began, a third sends `ZADD k`. The second gets `WRONGTYPE`, and has no effect. Redis waits on.

**Cause.** A pop that joins a line has made no attempt, so it has no place in the log. For 0.5 s it takes a key of another type for the work of a write that came before it.

**Fix.** The pop looks at the types once. It does so when the commands before it have been answered, and the gate would answer a read of its keys. Failing that it waits for a barrier.
That also gives a pop its `WRONGTYPE` behind a slow write of its own pipeline.

**Test.** `server.TestAQueuedPopWaitsOnThroughAnotherType` failed before. It and `TestAQueuedPopSeesTheTypeOfASlowWriteBeforeIt` have mutants.

**Cost.** If a write to one of its keys is in flight, such a pop adds a barrier to the log. Its turn does not wait for that.
