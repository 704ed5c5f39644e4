# After a name was added again elsewhere, a restart with the old file left a healthy majority unable to serve

Status: fixed.

Noted by the developers, and shown by the review that listed the bugs of 580e070.

**How it showed.** A voter was removed and added again at a new address. Another crashed, and restarted with the old cluster file. All seemed well until the third voter died.
The two that were left then refused reads and writes, on a whole network.

**Cause.** The file's address overrules the log's, since it may lead through a proxy. A node dropped it when the log gave the name a new one, but knew that only in memory.

**Fix.** Checkpoints list the last 64 addresses that names have lost (`formerAddresses` in replica/ledger.go). A node ignores an address in its file that is on that list, and logs
that the file is out of date. The list reaches a node on an empty folder with its snapshot. An address that the log never had is still believed.

**What a node cannot know.** If the file leads through a proxy to the old machine, a wrong address looks like one that the operator chose. So does one that was lost before this release. `perch status` now says
when a node cannot reach a running member at an address that differs from the log's. We did not let the node try both, for the reason in [founding.md](../founding.md).

**Tests.** `node.TestARestartWithAnOldFileDialsTheAddressInTheLog`, which fails without the fix, and `replica.TestCheckpointsRememberTheAddressesThatANameHasLost`.

**Cost.** One more field in a checkpoint, and `address` for each peer in a node's status.

**Second reading.** The first fix kept a note in each node's data folder, so a node that lost its disk and started with the old file still dialled the old address. The list in the
checkpoint replaces that note. The test demanded only a line in `perch status` of such a node, and now demands that it connect. It demands that line for an address that the log never had.
