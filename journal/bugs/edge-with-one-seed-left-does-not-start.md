# An edge that starts with one seed left serves nothing

Status: fixed.

Found by a tester who followed the manual's steps for replacing nodes, on real processes. 0.11 has it too.

**How it shows.** Two of an edge's three seeds are replaced, and the third restarts with today's cluster file. At its next start the edge refuses every command, and advises `--cluster`, which was given. The manual says that one seed is enough.

**Cause.** `claims.isMeant` takes a node whose file lacks most of the list for [a namesake](../client-witnesses.md#the-first-choice). Nothing that the node tells shows that the other seeds were once its peers.

**Fix.** A node keeps the client addresses of its earlier cluster files in `data/ADDRESSES`, and tells them with today's. That is the evidence that a node with an old file has always given, so edges and Go clients need no change.
To drop the rule would let an edge use another cluster of the same name. To count the log's removed names was rejected too, since a namesake may have some. A start that joined no cluster leaves no address, as it may have had the wrong file.

**Test.** `cluster.TestAnEdgeStartsWithOneSeedLeft`.

**What is left.** The last seed knows nothing if its folder has been emptied since, or if it never ran this release with the old file. The list must then be corrected.
