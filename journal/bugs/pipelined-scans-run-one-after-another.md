# A pipeline's `SCAN`, `DBSIZE` and `XLEN` run one after another

Status: open.

Found by the review that listed the bugs of c38c3840, on real processes.

**How it shows.** Ten of them in one pipeline took 1.6 s, at a node and at an edge 150 ms from the others. Other reads in a pipeline wait together.

**Cause.** Each passes a barrier through the log, and starts only when it has its turn on the connection.

**Test.** `server.TestAPipelineOfScansTravelsTogether` is expected to fail.

**Why it is open.** No fix was built. If their barriers were sent together, a later read could show less than an earlier one. `TAGGED` ones do not wait for each other.
