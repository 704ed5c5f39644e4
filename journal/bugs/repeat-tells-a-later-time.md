# A repeat told a later `TIME`, so a lock seemed to last longer than it did

Status: fixed.

Found by a test of 918943ab on real processes, by someone who did not write it.

**How it showed.** `MULTI; TIME; SET lock me PX 1000; EXEC` went through an edge, whose node was killed. The reply's `TIME` was 240 ms after the lock's deadline. So it was in the pipeline `SET a 1; TIME; SET lock me PX 1000`.
With no fault, the same `ONCE token EXEC` gave two different replies.

**Cause.** A node fills in a transaction's `TIME` itself, and the log kept none. An edge took `TIME` for a command that shows nothing, as `PING` is, and sent it again behind later writes.

**Fix.**
- From feature level 3, such a transaction under `ONCE` has one more step in the log, whose reply is the log's clock, or the guess of a node that doubts the time. The node takes that off, and tells it for each `TIME`. See `kv/timestep.go`.
- An edge carries `TIME` as a read whose reply the log does not keep. If its node is lost once a later write may have run, it gets `NOLEASE`.

**Why a level.** Any release could run a script in place of that step. But a node of 918943ab that got the repeat would find one reply too many, and say that the token was another transaction's, although the write had run.

**What stays.** A transaction that was first sent below level 3 tells the repeat's time. A repeat also runs the connection's other commands again, such as `INFO`.

**Tests.** `server.TestARepeatedTransactionTellsTheFirstCopysTime`, the three after it, and `edge.TestATimeIsNotToldAgainBehindALaterWrite`. The mutants are among `told/*`. The simulator runs neither the server nor the edge's routes.
The finder's script could not read a refused `TIME`. A copy that accepts `NOLEASE` for it, and nothing else, was quiet. That copy has had no second reader.

**Cost.** A feature level. Such a transaction's entry in the stream ends with a `TIME` step, and its `TIME` has whole milliseconds. At an edge, a write waits for a `TIME` that has no write ahead of it, which takes one trip to the node.
