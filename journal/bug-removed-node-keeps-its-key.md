# A removed node's key still got all data

Status: fixed.

**How it showed.** A cluster with TLS and users removed `c`. A program with `c`'s certificate then asked `a` for a snapshot, and got it.
In the simulator, the same name could also have the log, forward reads, raise the ballot, and displace a voter, under its own name or as another's relay.

**Cause.** A peer was anyone with a certificate of the cluster.

**The fix.** The checkpoint keeps the names that were removed, and a backup carries them into a restored cluster. Once a node has seen a removal released, the replica drops all that the name sends or
passes on, and sends it nothing but answers to its reports (`replica/removed.go`). The node refuses it snapshots, breaks off one that is under way, and reads its connections too slowly for a flood.
The check is on each message and not in the handshake, so it holds for open connections, and runs in the simulator. The admin and client ports never took a node's key.

- It waits for the release, because a removal may need the removed voter's word.
- The answers tell a node that was away of its removal. It stops only if it had joined under earlier members than the sender has, so a peer that is behind cannot stop a name that was added again.
- A node on an old disk may take a name for removed that has since returned, and may have nobody else to learn that from. No message can tell that node from a thief, since both have the same key.
  So a node that has heard no running majority for 5 s goes by its cluster file, which it reads again each second.

**Why it is safe.** To the protocol, shutting out is the loss of messages. Two defences against old disks rest on hearing a peer, and both are kept. A removed node still gets reports, so it does not go on alone
from an old disk. And no restart begins while a name in the cluster file is calling and has not been heard.

**What it does not cover.** [security.md](../docs/security.md#a-removed-nodes-key) has the list. The chief case is a name that is left in the cluster file of a node that has lost its majority.

**Tests.** `node.TestARemovedNodesKeyGetsNoData`, `TestARemovalEndsATransferOfASnapshot`, `TestARemovedNodeCannotFloodTheInbox`, `admin.TestARestoredClusterKeepsTheRemovedNames`, and those in internal/sim/removed_test.go, with the mutants `removed/*`.

**Cost.** A restart from a disk that missed a name's return takes 5 s more. So does any restart of the majority while a removed node runs and is still in the file.
A removed node that is started again no longer follows the log or forwards reads, so it has more to catch up on if it is added again.
The checkpoint and the backup's header each have a new field, which 9c4e987 ignores, so no format's number changed for this.
