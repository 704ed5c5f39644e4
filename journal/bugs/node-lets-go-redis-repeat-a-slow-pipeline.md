# A node let go-redis repeat a slow pipeline

Status: fixed.

Found by the review of the known issues of 0.11, on real processes.

**How it showed.** With no fault, a default go-redis sent a node `INCR` and 40 `KEYS`, with regions 200 ms apart. It timed out and resent them, and the `INCR` ran four times.

**Cause.** The rule for a pipeline's deadline was written twice. The node's copy covered only the writes behind a blocking pop. It also left no margin, since a refusal then waited 250 ms for a pause in the input.

**Fix.** The node's copy is deleted. `profile.Pipeline` now also says where a pipeline begins, and `profile/pace.go` which writes may start. Nodes and edges only apply that: see [the design](../pipeline-deadline.md#at-a-node).

**Cost.** A long pipeline of a client that seems to resend is refused near its default time-out, unless its name states another. Each packet costs one more reading of the monotonic clock.

**Test.** `server.TestAnyPipelineThatHasWrittenIsAnsweredBeforeItsClientsTimeOut` and the others in its file. `edge.TestGoRedisRepeatsNoPipelineOfAnyKind` and `compat.TestRedisPyRepeatsNoPipelineOfAnyKind` search nodes and edges.
