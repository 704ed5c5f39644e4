# After a name was added again elsewhere, a restart with the old file left a healthy majority unable to serve

Status: fixed.

**How it showed.** A voter was removed and added again at a new address. Another crashed, and restarted with the old cluster file. All seemed well until the third voter died.
The two that were left then refused reads and writes, on a whole network.

**Cause.** The file's address overrules the log's, since it may lead through a proxy. A node dropped it when the log gave the name a new one, but knew that only in memory.

**Fix.** A node notes, in `ADDRESSES` in its data folder, which of its file's addresses the log has had too. If the log has since replaced one, the node ignores it, and logs
that the file is out of date. The note outlasts a repair of damaged data. An address that the log never had is still believed.

**What a node cannot know.** On a new, empty folder, or if the file leads through a proxy to the old machine, a wrong address looks like one that the operator chose. `perch status` now says
when a node cannot reach a running member at an address that differs from the log's. We did not let the node try both, for the reason in [founding.md](founding.md).

**Test.** `node.TestARestartWithAnOldFileDialsTheAddressInTheLog`, which fails without the fix.

**Cost.** One small file, which is written when the members change, and `address` for each peer in a node's status.
