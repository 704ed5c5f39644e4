# A sole voter served although it knew that its log had lost writes

Status: fixed.

Found by a tester of the operator's tools, by reading. A test then showed it on a real process.

**How it showed.** The write-ahead log of a cluster's only voter was cut to half its length. The node logged that synced writes were lost, and served. Any acknowledged write that its state had not yet saved would have read as absent.

**Cause.** The store took a cut log for an old disk, which peers repair. A sole voter has no such peer. The start also added a batch to the log, so enough starts would have hidden the loss from `perch backup folder`.

**Fix.** For a sole voter a cut log is damage (`Options.Irreplaceable`). It keeps its data and stops, before it has written a batch. `perch backup folder --skip-log` is the way on.

**Tests.** `node.TestASoleVoterWhoseLogIsCutShortDoesNotServe` fails without the fix, and takes that way on. `store.TestACutLogIsDamageIfNoOtherVoterHasIt` has a mutant.

**Cost.** Such a voter needs an operator, even if its state had every write. So may one that starts on a copy which was made while it ran.
