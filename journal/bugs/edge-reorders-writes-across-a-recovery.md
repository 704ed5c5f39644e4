# After a recovery, an edge connection's earlier write overwrote its later one

Status: fixed.

Found by a test of the edge by someone who did not write it. [The fix that keeps an edge to one log](edge-mixes-nodes-of-two-clusters.md) caused it.

**How it showed.** A node froze with `SET k old` in its socket, and `perch recover` went on without it. That write got `UNKNOWN`, and `SET k new` on the same connection got `OK`. The node woke, and `k` was `old`.

**Cause.** At a change of log the edge forgot its writes in doubt. But a recovered cluster still takes their copies.

**Fix.** It [forfeits](long-outage-closes-an-edge-connection.md) them in the new log, the last one first, before it sends any later command. Below feature level 2 it closes the connection instead.

**Tests.** `relay.TestAWriteInDoubtDoesNotPassLaterOnesInANewLog` and `TestANewLogEndsAConnectionWhoseWritesCannotBeForfeited`. The first fails under a mutant that forgets the writes again.

**Cost.** One write's time, for the first command of such a connection after a recovery or restore.
