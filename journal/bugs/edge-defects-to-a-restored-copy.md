# A short cut moved an edge to a restored copy of its cluster, for good

Status: fixed.

Found by a test of the edge by someone who did not write it.

**How it showed.** A backup was restored at one of an edge's four addresses, as in a drill. The edge then lost its links to its own three nodes for 4 s. It read and wrote the copy from then on, while the true cluster served.

**Cause.** It took nodes that it could not reach for nodes that had stopped, and one restored node was enough.

**Fix.** A restored cluster must have at least as many of the listed addresses as the old one was last seen at. That also covers an old cluster that restarts, or has no leases for a while. The Go client shares the rule.

**Test.** `logid.TestARestoredCopyDoesNotDisplaceMoreNodes` failed before.

**Cost.** After a restore onto fewer addresses than the old cluster leaves dead, edges need a restart. Their log says so. With equal numbers, a drill and a cut still look just like a move to new machines.

**Second fix.** That rest is gone: [a client follows a restore only at an operator's word](../client-witnesses.md). The test is now `logid.TestARestoredCopyIsFollowedOnlyAtAnOperatorsWord`.
