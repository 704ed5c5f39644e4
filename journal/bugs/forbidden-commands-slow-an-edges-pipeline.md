# Each forbidden command in a pipeline of writes costs a round trip at an edge

Status: open.

Found by the review that listed the bugs of c38c3840. [At a node it is fixed](ping-between-writes-fails-a-pipeline.md).

**How it shows.** 200 writes took 2.8 s with a forbidden one behind each, and 0.02 s with `PING`. Far from the leader, the later writes of such a pipeline get `TRYAGAIN`.

**Cause.** A node that forbids an edge's write refuses those behind it. So the edge opens a new line for them each time.

**Test.** `compat.TestForbiddenCommandsDoNotSlowAnEdgesPipeline` is expected to fail.

**Why it is open.** No fix was built. The refusal keeps the order: a node with another file of users might run the forbidden write later, after those behind it.
