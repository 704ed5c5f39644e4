# A removed node gets the password if no node that knows of the removal answers

Status: fixed. It was what [an earlier fix](status-sends-password-to-a-removed-node.md) left.

Found by the author of that fix, from its design.

**How it shows.** The cluster file still lists a removed node, and the other nodes are down. `perch status` sends its password to a server that has the removed node's address and key. The Go client and the edge follow the same rule.

**Cause.** The certificate stays valid, so only another node can tell of the removal. A status or a recovery must work with a single node.

**Why we thought that no proof of the password could fix it.** We designed one, and at first built none.

1. *The thief chooses the version.* Take a true lone survivor of c38c3840, which accepts only the password, and at which a status or a recovery must work. The thief can run that very program with its key. The client has the same file and hears the same bytes, so it must do the same.
2. *The feature level does not help.* A client learns it from nodes, and here the only node is the thief. The level would have to be in the client's own files. But this is the client whose files nobody has updated, and an edge or Go client has only addresses and `ca.crt`.
3. *Today's hashes allow no safe proof.* A node has only the key that PBKDF2 derives, so a proof would show knowledge of that key. The removed node has that key too, in its cluster file. Such a proof would let it log in with no password at all. SCRAM would need a new hash for every user, and no stock Redis client or browser speaks it.

| other option | why not |
|---|---|
| Send no password until a second node vouches. | A status or a recovery with one survivor would fail, and so would reads at a client that reaches one node. |
| Let commands remember removals in a file. | It helps only on a machine that has seen the removal, where `perch status` already says to edit the cluster file. It would also lock out a later cluster with the same names. |
| Mark new certificates as taking only proofs. | The thief cannot remove that mark. But it needs the new hashes, bars a return to the last release, and leaves every key that was issued until now. It suits a release that drops basic authentication. |

**Fix.** [Clients prove the password](../proved-passwords.md), and fall back only if the operator says so. A password with a hash of an earlier release still goes to a node that has that hash, until it is rotated.

**Test.** `TestARemovedNodeGetsNoPasswordWhileTheRestAreDown`, in `cmd/perch`, failed before. It now covers the client port too.
