# At an edge, a scan with a write behind it failed with its node

Status: fixed.

Found by the edge's author, and later shown on real processes.

**How it shows.** A connection pipelines a scan or a read of the log, and then a write. Their node is lost. The write moves on, but the read gets `NOLEASE`. In three pauses that met 6 of 2,174 such reads. No answer is wrong.

**Cause.** Another node might show the read that later write. The log keeps the replies of quick reads between writes, but a scan does not go through the log.

**Fix.** The write waits at the edge until the scan is answered, so the scan can move like any other read (`wouldTrapASlowRead`). Pipelines with a deadline already did that.

**A wrong guess** had kept this open: that the wait would cost the write the scan's time. The node holds it back for that long anyway. It costs only one trip between the edge and its node.

**Test.** `relay.TestAScanBetweenTwoWritesOutlivesItsNode`.
