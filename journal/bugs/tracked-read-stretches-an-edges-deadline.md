# A tracked read stretches an edge's deadline

Status: open. No fix has been tried.

Found by a test of the edge by someone who did not write it. c38c3840 has it too.

**How it showed.** A connection with tracking pipelined `GET`, a `SET` of 100 kB and `INCR`, while all nodes paused for 4 s. The replies took 4 s. A client that resent the pipeline at its time-out counted twice.

**Cause.** `feed.call` holds the receiver for up to 1.75 s, and the input that waited in the socket then gets its time afresh. Only a login calls `noteOldInput`, and that lasts for one read. By reading, the waits of `SUBSCRIBE`, `UNSUBSCRIBE` and `RESET` have the same fault.

**What to try.** Date each stretch of input. To call `noteOldInput` after every wait will not do: a busy connection always has input, so its time would never start afresh, and healthy commands would fail.

**Test.** `edge.TestTheWaitForTrackingCountsTowardsTheDeadline` is expected to fail.
