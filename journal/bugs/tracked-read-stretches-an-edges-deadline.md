# A tracked read stretches an edge's deadline

Status: fixed.

Found by a test of the edge by someone who did not write it. c38c3840 has it too.

**How it showed.** A connection with tracking pipelined `GET`, a `SET` of 100 kB and `INCR`, while all nodes paused for 4 s. The replies took 4 s. A client that resent the pipeline at its time-out counted twice.

**Cause.** The receiver waited for up to 1.75 s, and the input in the socket then got its time afresh. So it did behind `SUBSCRIBE`, `UNSUBSCRIBE`, `RESET`, some kinds of `EXEC`, and a line whose socket was full. Behind a login only one read kept its date.

**Fix.** Every wait of the receiver dates the stretch of input that came meanwhile (`arrival/backlog.go`). What a full socket may have held back at the client gets the same date, up to the size of a long pipeline, and so does what TLS had read ahead.
One date for all would not do: a busy connection always has input, so its time would never start afresh.

**Tests.** `edge.TestTheWaitForTrackingCountsTowardsTheDeadline` failed before. It now compares two of the edge's own times, so that no stall can fail it. Three tests beside it hold the rule on a made-up clock.

**Cost.** A command that arrives late in such a wait is dated from its start, and so has less time in an outage.
