# Connections that never logged in filled the edge

Status: fixed.

Found by a test of the bounds on users by someone who did not write them.

**How it showed.** Beside 500 silent connections, an edge with 500 places refused all 20 logins from another address.

**The cause.** The edge counted every connection alike, and turned the newest away.

**The fix.** Until it logs in, a connection is in a `lobby.Lobby`, as at a node. That includes its TLS handshake. A full edge closes the oldest stranger of the largest group, and takes the newcomer. It refuses only if all have logged in, or if the nodes want no password.

**The test.** `edge.TestStrangersGiveWayToAClientWithAPassword`.

**What is left.** An edge's places are not shared out among the users who have logged in.

**The cost.** At a full edge, a client that is still logging in may lose its place to a later one.
