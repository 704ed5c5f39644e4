# Slow readers or dead edges stopped their user's pops everywhere

Status: fixed.

It is what [an earlier fix](one-slow-reader-at-an-edge-stops-all-pops.md) left. No release had it.

**How it showed.** Several clients left large backlogs of pops unread, at small nodes. Every pop of their user then got `OOM`, at any node or edge. If their edges were killed, that lasted for half an hour.

**Cause.** The account was the user's, whoever had filled it. The log cannot drop a dead holder's pops sooner, since one that is cut off for ten minutes looks the same.

**Fix.** A full account has a reserve of a quarter, for holders that hold under a sixteenth of that. A healthy holder settles within a second, so it uses its part again and again. At the smallest node that part is about 8,000 small pops.
A bound on all of an edge's connections together was rejected. It would refuse pipelines that larger nodes can hold, and two edges would still fill the account.

**Test.** `kv.TestHoldersThatHaveDiedStopNoOthersPops`, with two mutants.

**Cost.** Held pops may take a quarter more memory, which is 7 MiB at the smallest node.
While slow readers keep the account full, the other clients of their own edge and login are refused with them, since they share a holder. Sixteen more holders that each die with their whole part use up the reserve.
