# A steady writer kept an edge from stopping

Status: fixed.

Found by a test of [the edge's new rule for a stop](edge-restart-repeats-a-pipeline.md), by someone who did not write it. That rule caused it.

**How it showed.** A shared connection sent a write every 2 ms. 40 s after SIGTERM the edge still ran, and had refused all of them.

**Cause.** The lull does not close while a write waits. The edge refuses writes only when it looks, so each look found new ones waiting.

**Fix.** When a look has refused all the writes that waited, the edge looks again before it takes more.

**Test.** `edge.TestASteadyWriterDoesNotHoldUpAStop`, which failed before, and has a mutant.

**Cost.** None known.
