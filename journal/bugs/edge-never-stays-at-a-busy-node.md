# Among busy nodes, an edge moved a pipeline again and again, until its writes failed

Status: fixed.

Found in a search for the cause of two failures on shared cores: [writes in a rolling upgrade](../runs/testing-install-upgrade-restore.md#what-broke), and [pipelines of large values](../runs/testing-applications.md), got `UNKNOWN` at an edge.

**How it showed.** On simulated time, with writes of 400 ms and a late `PING` every 100 ms, a pipelined write was never answered.

**Cause.** A line leaves a node that is 12 ms late, and its writes start over. Only a line with 64 writes or more grew more patient, and their size did not count.

**Fix.** Every line with a write now does, from its third move without an answer. A line with 128 KiB of writes waits from the first.

**Tests.** `relay.TestAShortLineSettlesAmongNodesThatAreAllSlow` and `TestALargeWriteIsNotSentAgainForOneLatePing` failed before.

**That this caused those two failures is not shown.** Neither came back on real processes before the fix, with 0.1% loss but no distance: nine rolling restarts failed none of 121,707 requests, and 1,355 pipelines of large values had no `UNKNOWN`. One of those lost a read to a needless move.

**Cost.** A line with large writes leaves a frozen node up to 200 ms later. So does a small one, by 64 ms, at the third frozen node in a row.
