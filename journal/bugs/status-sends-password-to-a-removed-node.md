# `perch status` sent its password to a removed node

Status: fixed. The fix needs an answer from one node that knows of the removal.

Found by a test of the operator's tools by someone who did not write them.

**How it showed.** The operator's file still listed a removed node. A server with that node's key got the administrator's password.

**Cause.** A removed node's certificate stays valid, and every command sent the password to every node of the file.

**Fix.** Before its first password, a command asks all nodes for `GET /removed`, which needs none. The one function that adds the password refuses a name that any other node lists there. A thief can list the members in turn, so `removal.Testimony` disregards a node that most of the others call removed. With too few nodes up for that, the command sends neither side its password, and says who accuses whom.

The Go client, and so the edge, had the same fault. It now reads a node's name from its certificate, and asks a node that it uses already for `CLIENT REMOVED`. With none, it hears the nodes that it is dialling, for up to 1 s, and for 100 ms once another has answered.

**What is left.** If no node that knows of the removal answers, [the command cannot tell](lone-removed-node-gets-the-password.md), and a status or a recovery must work with a single node. A proof of the password in place of the password would close that. It cannot be required while nodes of the last release take only basic authentication, and a thief would ask for the old way. So the name should still be taken out of the files.

**Cost.** One more connection to each node for each command. A client with TLS and a password takes about two more round trips to connect, and up to 2 s more if all other nodes are silent. Anyone who reaches a node can read the removed names. A removed node that still runs shows as unreachable, with the reason.

**Tests.** `node.TestARemovedNodeGetsNoOperatorsPassword`, `node.TestARemovedNodeGetsNoClientsPassword`, `client.TestANewClientWaitsBrieflyForTheOtherNodesWord` and `removal.TestARemovedNodeCanNeitherClearItselfNorShutOutTheRest`.
