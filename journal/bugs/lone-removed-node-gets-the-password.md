# A removed node gets the password if no node that knows of the removal answers

Status: open. It is what [an earlier fix](status-sends-password-to-a-removed-node.md) left.

Found by the author of that fix, from its design.

**How it shows.** The cluster file still lists a removed node, and the other nodes are down. `perch status` sends its password to a server that has the removed node's address and key. The Go client and the edge follow the same rule.

**Cause.** The certificate stays valid, so only another node can tell of the removal. A status or a recovery must work with a single node.

**What to try.** Send a proof of the password in its place. That cannot be required while nodes of the last release take only the password itself.

**Test.** `TestARemovedNodeGetsNoPasswordWhileTheRestAreDown`, in `cmd/perch`, is expected to fail.
