# An edge goes on using a node whose authority it has dropped

Status: open. No fix has been tried. [The same fault between nodes](dropped-authority-keeps-its-peer.md) is fixed.

Found in the work on that fix.

**How it shows.** An edge's `--ca` is replaced, and it logs that it has reloaded. It still sends writes to a node that has a key of the old authority, and passes on its replies.

**Cause.** A node's certificate is checked only in the handshake, so a reload applies only to new connections.

**What to try.** Check the chain of each open connection again at a reload, as the nodes' transport does, and close those that fail.

**Test.** `TestAnEdgeLeavesTheNodesOfADroppedAuthority`, in `cmd/perch`, is expected to fail.
