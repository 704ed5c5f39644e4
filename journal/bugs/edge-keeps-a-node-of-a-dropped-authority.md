# An edge goes on using a node whose authority it has dropped

Status: fixed.

Found in the work on [the same fault between nodes](dropped-authority-keeps-its-peer.md).

**How it showed.** An edge's `--ca` was replaced, and it logged that it had reloaded. It still sent writes to a node that had a key of the old authority, and passed on its replies.

**Cause.** A node's certificate was checked only in the handshake, so a reload applied only to new connections.

**Fix.** The Go client notes every connection where it dials, so the lines of pipelines and subscribers are among them. `Client.CheckCertificates` checks their chains again, and closes those that fail. An edge calls it before it logs the reload. A handshake that a reload overtook is checked again too.

**Test.** `TestAnEdgeLeavesTheNodesOfADroppedAuthority`, in `cmd/perch`, failed before.

**Cost.** A reload also ends the connections to a node whose certificate has expired.
