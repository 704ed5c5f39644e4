# A pipeline's `SCAN`, `DBSIZE` and `XLEN` ran one after another

Status: fixed, at nodes that store all keys.

Found by the review that listed the bugs of c38c3840, on real processes.

**How it showed.** Ten of them in one pipeline took 1.6 s, at a node and at an edge 150 ms from the others. Other reads in a pipeline wait together.

**Cause.** Each passed a barrier of its own through the log, and started only when it had its turn on the connection.

**Fix.** They still take turns, but each hands its barrier to the next, if that had arrived before the barrier left (`server/scanrun.go`).

**Rejected.** To send their barriers together could show a later read less than an earlier one: a scan shows all that is saved, and `XLEN` only what its barrier saw.
For that reason `XLEN` and `DBSIZE` take a new barrier behind a scan. So does each scan at a node with a share, since the next may be answered by a peer that has saved less.

**Test.** `server.TestARunOfScansSharesItsBarrier` replaces the test that was expected to fail, which counted barriers in flight. `server.TestNoReadOfARunShowsLessThanItMust` covers the two guards.
