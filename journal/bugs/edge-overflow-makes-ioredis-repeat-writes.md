# An edge's hang-up destroyed unread replies, and ioredis repeated their writes

Status: fixed.

Found by a test of the edge by someone who did not write it.

**How it showed.** A default ioredis had over 64 MiB of replies due, stalled for 4 s, and then read 5 MB a second while other callers sent. The edge ended the pipeline as too large, and 3,000 to 7,000 of 16,000 `INCR`s ran twice.

**Cause.** Nodes and edges closed a socket a fixed time after they had ended its connection, however much the client had yet to read. Its next command then drew a reset. An edge also dropped the replies that it had not sent in 5 s, or in 20 s after an overflow.
ioredis sends every unanswered command again.

**Fix.** This holds for a connection that has written, whether an overflow, a stop, a `QUIT` or an error ends it.

- `poll.Linger` ends the output, and discards input until the client closes. A pool never closes an idle connection, and would delay every stop. So it waits only if the client still sends, its machine lacks replies, or it has named itself ioredis or node-redis.
- The edge's 5 and 20 s count only while the client takes nothing.

A longer fixed wait, 10 s after an overflow, was tried first. 3,287 writes still ran twice.

**Tests.** `server.TestAClientThatHasWrittenMayReadItsLastRepliesLate`, at a node and an edge, and `TestAnEdgeWaitsForAWriterThatIsStillTakingItsLastReplies`. Both failed before, and have mutants.

**Cost.** A client that is behind delays a stop: a node's by up to its 9 s for replies, and an edge's by up to two minutes.

**Bounds.** A server cannot wait for ever, so a client still loses replies in these cases:

- Its machine takes nothing for 10 s after the last reply was written, or for the edge's 5 or 20 s before that.
- It needs over a minute for the edge's buffers, or another for the socket's, or over 9 s at a stopping node.
- It is silent, its machine has nearly all the replies, and it has neither name. It looks idle, and gets a reset if it later sends before it reads.
- It is evicted as a slow reader, because memory is short.
