# An edge that starts with one seed left serves nothing

Status: open.

Found by a tester who followed the manual's steps for replacing nodes, on real processes. 0.11 has it too.

**How it shows.** Two of an edge's three seeds are replaced, and the third restarts with today's cluster file. At its next start the edge refuses every command, and advises `--cluster`, which was given. The manual says that one seed is enough.

**Cause.** `claims.isMeant` takes a node whose file lacks most of the list for [a namesake](../client-witnesses.md#the-first-choice). Nothing that the node tells shows that the other seeds were once its peers.

**No fix was tried.** To drop that rule would let an edge use another cluster of the same name, which is worse. A node would have to remember the client addresses of former members, and the log has only their names.

**Test.** `cluster.TestAnEdgeStartsWithOneSeedLeft` is expected to fail.
