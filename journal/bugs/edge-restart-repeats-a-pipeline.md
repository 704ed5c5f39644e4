# A clean restart of the edge applied part of a pipeline twice

Status: fixed.

Found by a test of the edge and the Go client by someone who did not write them.

**How it showed.** go-redis sent a pipeline with a gap of 50 ms, or with a `BLPOP` in its middle, while the edge got SIGTERM. One `INCR` counted twice.

**Cause.** The edge had its own rule for a pipeline's end: 10 ms of silence, or 2 s at most.

**Fix.** It uses the node's, `sequence.Lull`. A connection stays open for 3 s after a write. A write that comes meanwhile waits for a silence and then runs, or is refused. Blocked pops and reads reply null.

**Test.** `edge.TestAStopWaitsForTheRestOfAPipeline` and `TestAStopEndsTheWaitsInAPipeline` fail without the fix.

**Cost.** An edge whose clients write takes about 3 s to stop, and accepts no connections meanwhile. Their last writes wait 2.1 s, or get `TRYAGAIN`.
