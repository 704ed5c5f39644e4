# A refused EXEC left its transaction open for the next caller

Status: fixed.

Found by a test of the commands by someone who did not write them.

**How it showed.** `ONCE token EXEC` with a token of 70 bytes got its error. A pool then lent the connection to another caller, whose `GET` returned `QUEUED`, and whose `MSET` stored nothing. A node and an edge did the same.

**The cause.** A request with an error only spoiled the transaction, even if it was the `EXEC`.

**The fix.** `kv.Spells` recognises a command behind a prefix that is too wrong to be cut off. It replaces the node's and the edge's own copies of that rule for `WATCH`. A refused `EXEC` now ends its transaction and its watches, with Redis's `EXECABORT Transaction discarded because of:` and the cause.

**The test.** `compat.TestARefusalLeavesNothingForTheConnectionsNextCaller` tries six bad prefixes and an extra argument, at a node and at an edge, pipelined and not. It failed before.

**The cost.** None.
