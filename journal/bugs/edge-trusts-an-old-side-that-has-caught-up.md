# An edge trusted an old disk once that had taken enough other writes

Status: fixed.

Found by a review of the guarantees, and shown on real processes.

**How it showed.** A sole voter went back to an old copy of its folder, and the edge refused it. After 50 writes by another client, the connection that had banned a player read the old value.

**Cause.** An edge or Go client compared only positions, which count writes and do not name them.

**Fix.** `INFO` has `perch_trail`: the log's lineage, and the slot of its last write. The client keeps the longest trail of a leased node, and refuses a node whose log differs at or before that slot. An old side always has a leader of its own from its restart on, so it differs at once.

| option | outcome |
|---|---|
| Remember the stream's hash, and read that entry from the node | The entry may be trimmed, and the client's user may have no right to it. |
| Refuse for good a node that was once behind | It misses a side that caught up before the client came back, and a healthy node may lag. |
| Compare through the chosen slot | A recovery that lost only a closing would then need an operator's word at each edge. |

**Tests.** `logid.TestAnOldSideThatHasPassedThePositionIsNeverUsed`, and `node.TestAnEdgeUsesNoOldSide` on real nodes.

**Cost.** `INFO perch` grows by up to 1.7 KB. Nodes of 0.11 state no trail, and logs that are 64 leaders apart cannot be compared. The backups' heartbeat still names only a slot, but it is asked before a side takes writes.
