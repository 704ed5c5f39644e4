# A peer kept all access after its authority was dropped

Status: fixed.

Found by a test of the operator's tools by someone who did not write them.

**How it showed.** The voters replaced their authority by three reloads. 20 s later, a reader with its old key read a new write, and made one.

**Cause.** A peer's certificate was checked only in the handshake.

**Fix.** The transport keeps every chain that a peer has shown, and a reload checks them all again. If one fails, the peer is started afresh, which ends its connections, both sessions of datagrams and its snapshots. To close only the connections would not do, since a session outlasts them. A chain is also checked when it is noted, in case a reload came after its handshake.

A certificate that expires ends its connections at the next reload, and not before. A cluster's certificates all expire together, so a timer would stop the whole of it.

**Cost.** At the last step of replacing an authority, each node connects to all its peers again.

**Tests.** `transport.TestAPeerOfADroppedAuthorityLosesEveryWayIn` and `node.TestAReloadShutsOutThePeersOfADroppedAuthority`.
