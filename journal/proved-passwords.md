# Proving a password

**The problem.** A removed node's certificate stays valid. Commands, edges and Go clients asked the other nodes who had been removed before they sent a password.
If none answered, [the removed node got it](bugs/lone-removed-node-gets-the-password.md). That page argued that no proof could help, since the thief can pose as a release that takes only passwords.
That is so only while the client falls back by itself. It no longer does: the operator says `--send-password` while old nodes remain.

**The design** is SCRAM-SHA-256 from `xdg-go/scram`, bound to the TLS exporter. Package `sys/proof` has the messages. `perch user` now stores SCRAM's two keys, which are not enough to make a proof.

## Hashes of earlier releases

Their key is SCRAM's salted password, so SCRAM's keys follow from it. The plan was to use that, and it would have opened a worse hole than it closed.

| option | who gains what |
|---|---|
| Take a proof for an old hash. | **Whoever can read the cluster file can log in as any user.** An operator who may only monitor has that file. Rejected. |
| Take no proof, and send no password. | Safe, but every edge and command stops working at the upgrade, until its password is replaced. |
| The node proves that it has the old hash, and is then sent the password. | Chosen. Nobody gains anything over the last release, and no step is needed. A thief with only the key gets nothing. One with the file too gets the password, as before, until that is rotated. |

A thief with a new hash must not be able to claim an old one. So new salts begin with `scram.`, and the node's signature covers the salt. `perch status` names the users whose hashes are old.

## Smaller choices

- **Two conversations run side by side,** since a user may have two passwords with two salts.
- **The node names the count of iterations.** With one, it could try guesses against the proof at leisure. A client accepts that only for a password of the drawn form, and otherwise demands 100,000.
- **The slow hash moves to the client.** An edge derives one key at a time, with turns among users, as a node does.
- **It is `AUTH SCRAM step message`,** and no new command, so every rule about `AUTH` holds for it.
- **The admin port logs in a connection,** and not a request, since the binding is to the connection. A command waits 3 s for a silent node, in place of 2.
- **Without TLS the password is sent.** There, whoever can reach the nodes can join them under any name.
- **The question about removed nodes stays.** A removed node has the hashes, so it passes the client's check, and would be sent its commands.

**Cost.** One more round trip for each connection in RESP2, and two in RESP3. An old hash adds another. Nothing changes for a command. On loopback, an edge's first login with a chosen password took 48 ms against 14, and a transaction on a new line 9.2 ms against 8.6 (one run each).

**Tried** on three real nodes with TLS, rolled from a24aee12 one at a time. An old edge, and a new one with `--send-password`, wrote at every stage. A new one without it wrote from the first upgraded node on, and before that its error named the flag.
