# A corrected address was never used, so `perch member add` waited for ever

Status: fixed.

Found by the review that listed the bugs of c38c3840, on real processes.

**How it showed.** While a voter was being replaced, the first copy of the cluster file had a wrong address for the new node. All files were corrected before `perch member add`, but the running nodes went on dialling the first address.

**Cause.** `SetNames` in `peer/transport` kept each name's first address until a restart, and the file's address overrules the log's. That lets an operator edit the files before moving a node.

**Fix.** An address is kept only once the node of that name has answered there. Any other follows the file, also if the log has the wrong one.

**Cost.** A node that has not reached a peer since its own start takes up that peer's future address early. As before, a node rereads its file only if the log has removed a name, or the file names a voter that the log lacks.

**Test.** `transport.TestAnAddressThatNeverAnsweredIsCorrectedByTheFile` fails without the fix. `TestAnAddressThatHasAnsweredIsKeptWhileItsNodeIsDown` guards the move.
