# At an edge, a scan with a write behind it fails with its node

Status: open.

Found by the edge's author, and later shown on real processes.

**How it shows.** A connection pipelines a scan or a read of the log, and then a write. Their node is lost. The write moves on, but the read gets `NOLEASE`. In three pauses that met 6 of 2,174 such reads. No answer is wrong.

**Cause.** Another node might show the read that later write. The log keeps the replies of quick reads between writes, but a scan does not go through the log.

**What was considered.** To hold the write until the scan ends would cost it a round trip and the scan's time, out of its 2.75 s. Writes would then fail with no fault. That was not built.

**Test.** `relay.TestAScanBetweenTwoWritesOutlivesItsNode` is expected to fail.
