# An edge uses a stray node until more of its own answer

Status: fixed.

This is what was left of [a bug](edge-bonds-to-one-stray-node-for-ever.md) that a test of the edge found, by someone who did not write it.

**How it showed.** An edge or a Go client started while the only listed node that named a log was of another cluster. It used that cluster until two of its own nodes held leases. The writes of that time stayed there.

**Cause.** A client is given only addresses. One stray node among dead ones looked the same as one good node among dead ones, and the client must serve through that.

**Fix.** `INFO` has the client addresses of the node's cluster file. If those include the address at which the client found it, but under half of the client's list, the node is not chosen. A majority of the list overrules that.

**Cost.** A client whose list has more removed nodes than members no longer starts. Its error says to correct the list.

**What that left.** The node could not say so if the list had it under another name than its cluster file, if it ran c49dba51 or earlier, or if its cluster had half of the list.

**Second fix.** The burden of proof is reversed: [a lone node is used only on evidence](../client-witnesses.md) that the list means its cluster.

**Test.** `logid.TestALoneNodeIsUsedOnlyOnEvidence` has the case that was expected to fail.
