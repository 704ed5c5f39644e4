# One call of `BLMOVE` moved two jobs, and a pop outlasted its time-out

Status: fixed.

Found by a tester, on real processes of release 0.11.

**How it showed.** go-redis sent `BLMOVE` with a wait of 1 s by `Do`, in an outage of 6.5 s. It timed out and sent it again, and two jobs moved.

**Cause.** At an edge, an attempt in doubt waited for as long as the outage lasted. That rule was from before pops were put back.

**Fix.** It gets `UNKNOWN` when its pop is due, but no sooner than any write would. A move of go-redis that is in doubt also ends before that library's time-out. At a node, a move with a brief wait keeps a pipeline's deadline.
A first try ended attempts inside pipelines too, and so let the write behind one outlast its client.

**Tests.** `edge.TestALonePopInDoubtEndsByItsOwnTimeOutAndItsClients` and `cluster.TestOneCallOfBLMOVEMovesOneJobInAnOutage`.

**Cost.** A move that outwaited an outage now gets `UNKNOWN`, and its job may be in the target. `Do` can still move two if it asks to wait beyond its time-out and a job comes in the last 2 s.
