# An edge kept to one stray node, and refused its own cluster for ever

Status: fixed.

Found by a test of [the fix that keeps an edge to one cluster](edge-mixes-nodes-of-two-clusters.md), by someone who did not write it. That fix caused it.

**How it showed.** An edge listed its three nodes, and a stale address of another cluster. It started while its own were down, or ran c38c3840, whose `INFO` names no log. Long after all three were well, 20 of 20 acknowledged writes went to the other cluster.

**Cause.** The first choice was final, even if one node of four had made it.

**Fix.** A choice is final once a majority of the list has been of its cluster at one time. Until then it yields to a cluster that has more nodes with leases than the chosen one ever had nodes. As after a restore, writes in doubt then get `UNKNOWN`, and subscribers are closed. The Go client shares the rule.

**Test.** `logid.TestTheChoiceOfAMinorityYieldsToMoreNodes` failed before. `TestTheChoiceOfAMajorityIsFinal` and `TestMoreNodesDoNotUndoARestore` hold the limits. Each has a mutant.

**Cost.** A client that has never seen most of its own nodes follows another cluster that takes over more of their addresses. [The stray node is still used until it is outvoted](edge-uses-a-stray-node-until-its-own-answer.md).
