# The edge's wait for a node added to its 2.75 s, and a write repeated

Status: fixed.

Found by a test of the edge and the Go client by someone who did not write them.

**How it showed.** All nodes came back 2.4 s after a new connection's first `INCR`. redis-py timed out at 3 s, and the `INCR` counted twice.

**Cause.** The wait for a node had one deadline, and the relay then started another.

**Fix.** `relay/deadline.go` has the one rule now: a command is answered within 2.75 s of its arrival, whatever it waits for. A login waits only until then, and a write whose time is up is refused without being sent. Input that came during a login counts from that login's arrival.

**Test.** `edge.TestTheWaitForALoginCountsTowardsTheDeadline` and `relay.TestTheTimeBeforeTheRelayCounts` fail without their guards.

**Cost.** The edge reads the clock once for each packet.
