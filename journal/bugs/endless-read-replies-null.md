# `XREAD BLOCK 0` replied null

Status: fixed.

Found by a tester of pops, on real processes.

**How it showed.** It replied null when its node or edge stopped, or when a reload took its user's rights behind an edge. Redis never does, so programs use the reply without a check.

**Cause.** A read that had to end early passed for one that had timed out.

**Fix.** It gets `NOLEASE`. An edge or the Go client takes that to another node, so a node's stop no longer reaches their callers. A read with a time-out may still get its null early, which is true and which its caller handles.

**Tests.** `cluster.TestAStopGivesNoEndlessReadANull`, with a mutant for the node and one for the edge. `edge.TestAStopEndsTheWaitsInAPipeline`, `server.TestASlowReadKeepsNoWriteWaitingBeyondThePromise` and `server.TestABlockedReadEndsWithItsRight` demanded the null. They now demand the error, and the first two the null of a read with a time-out.
