# A clean stop of an edge applied part of a stalled pipeline twice

Status: fixed. A later fix covers [a connection's first pipeline](edge-stop-repeats-a-stalled-first-pipeline.md).

Found by a test of the edge by someone who did not write it.

**How it showed.** During a stop, the second half of a pipeline came 2.5 s late. The first half ran, the connection ended, and the client sent both again.

**Cause.** The edge ran a held write after 2.1 s of silence. Unlike a node, it never told the lull that a client may resend.

**Fix.** It does so for a connection that has pipelined a write. Such a connection's held writes are refused.

**Test.** `edge.TestAStopStartsNoWriteOfAClientThatPipelines`, which failed before, and has a mutant.

**Cost.** Those writes get `TRYAGAIN`, where they used to run after 2.1 s.
