# A removed node's key still gets all data

Status: open.

**How it showed.** A cluster with TLS and users removes `c`. A program with `c`'s certificate then asks `a` for a snapshot, and gets it.
The stock binary does not ask, so it takes intent, and the retired machine's key.

**Cause.** A peer is anyone with a certificate of the cluster. `serve` in internal/node/snapshots.go and `feed` in internal/replica/feed.go do not ask whether that name is still a member.
By reading, the same key can also submit writes, forward reads, and pass on messages under other names as their relay.

**Not tried yet.** Refusing snapshots alone would leave those other ways open. The fix belongs in the handshake, and has two difficulties:
- A node that is behind must accept names that it has never heard of. So it may refuse only names that it knows were removed, and the members' record does not keep those.
- A node that was away learns of its own removal from the log, which it would no longer get.

Until then, [replace the authority](../docs/security.md) after removing a machine that you no longer trust.

**Test.** `TestARemovedNodesKeyGetsNoData` in internal/node is expected to fail.
