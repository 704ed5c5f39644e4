# A pipeline of many reads deadlocked at an edge, and its write applied twice

Status: fixed.

Found by a test of the edge by someone who did not write it.

**How it showed.** With no fault, go-redis sent an `INCR` and 200,000 `GET`s. In 7 of 12 tries the pipeline hung and was sent again, and the counter was 2 or 3.

**Cause.** A line reads on for a client that is still sending. It looked once, and a read that ended between two commands passed for the end. The line then waited for the client to read, the receiver for the line, and the client for the receiver.

**Fix.** A receiver that has no room ends the line's wait.

**Test.** `edge.TestAClientMayPauseInALargePipelineBeforeItReads` failed before.

**Cost.** A reply that does not fit in the socket is now written by another goroutine. We did not measure that.
