# A node that is too far for a lease refused `LOGID` for ever

Status: fixed.

Found by a test of 918943ab on real processes, by someone who did not write it. It was new since c49dba51.

**How it showed.** A node 600 ms from the voters was ready, and answered everything but `LOGID`. So no consumer could follow the log there as the manual says.

**Cause.** Only a lease proved that the node's log was still the cluster's, and such a node holds none.

**Fix.** A node that is ready without a lease passes a barrier, as for `XREAD`, and then answers.

**What stays.** An edge's lines still get the refusal. Each asks as it opens, and falls back on `INFO`, which is far quicker. So an edge that lists only such a node passes that refusal on to an untagged `LOGID`.

**Test.** `server.TestANodeThatIsReadyWithoutALeaseProvesItsLogByABarrier`, with a mutant. The simulator does not run the server.

**Cost.** `LOGID` takes a write's time there.
