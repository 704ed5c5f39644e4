# The edge and the Go client used a node of another cluster

Status: fixed.

Found by a test of the edge and the Go client by someone who did not write them.

**How it showed.** A node went down, and one of another cluster came up at its address. All 39 acknowledged writes went there.

**Cause.** The handshake took any node that named a region.

**Fix.** `INFO perch` names the cluster, its id and its era, and every connection is checked against one choice (`protocol/logid`). All logins of an edge share it. The first choice goes by most of the listed nodes.
A later era is followed once a node holds a lease in it. Another id is followed only if it has the same name, was restored from a backup of that name, and no listed node has served the old log for 2 s. That is 5 s if one is still connected.
After a change, a write in doubt gets `UNKNOWN`, and sessions and ticks start afresh.

A backup has its cluster's name but not its id. So four bits of a new id say that it was restored under the same name. A record of ancestors would be exact, but would need new formats for backups, checkpoints and snapshots.

**Test.** `client.TestANodeOfAnotherClusterIsNotUsed`, `TestAWriteInDoubtIsNotSentToAnotherLog` in `client` and `edge`, and the tests of `logid` fail without their guards. `node.TestAnEdgeFollowsARestoreAndClosesItsSubscribers` uses a real restore. The rule has no scenario in the simulator.

**Cost.** `client.New` waits up to 1 s for a majority of its addresses, and fails if all nodes are empty. An edge must be restarted to use a cluster that was made afresh, restored under another name, or restored by an earlier release.
Nodes of earlier releases name no log, and are used unchecked. Two clusters with one name are told apart only while the old one serves, if the new one was restored, or is one of the 1 in 16 older clusters whose id has those bits by chance.
