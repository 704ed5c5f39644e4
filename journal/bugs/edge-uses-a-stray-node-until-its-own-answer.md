# An edge uses a stray node until more of its own answer

Status: open, but only where the node cannot say that it is stray. The case that was found is fixed.

This is what was left of [a bug](edge-bonds-to-one-stray-node-for-ever.md) that a test of the edge found, by someone who did not write it.

**How it showed.** An edge or a Go client started while the only listed node that named a log was of another cluster. It used that cluster until two of its own nodes held leases. The writes of that time stayed there.

**Cause.** A client is given only addresses. One stray node among dead ones looked the same as one good node among dead ones, and the client must serve through that.

**Fix.** `INFO` has the client addresses of the node's cluster file. If those include the address at which the client found it, but under half of the client's list, the node is not chosen. A majority of the list overrules that.
`client.TestALoneNodeIsNotUsedIfItsClusterLacksMostListedAddresses` has a mutant.

**Cost.** A client whose list has more removed nodes than members no longer starts. Its error says to correct the list.

**What is left.** The node cannot say so if the list has it under another name than its cluster file, as behind a proxy, or if it runs c49dba51 or earlier. Nor is it stray if its cluster has half of the list. The client then sees just what it would with a good node.
To wait for a majority would keep every edge from starting while its region is down. A flag with the cluster's name would help only those who set it.

**Test.** `logid.TestALoneStrayNodeIsNotUsed` is expected to fail.
