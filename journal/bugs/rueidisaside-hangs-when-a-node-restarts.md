# rueidisaside hung when a node behind its edge restarted

Status: fixed.

Found by a test of client libraries by someone who did not write that code.

**How it showed.** After a rolling restart, 332 to 1,574 calls of `Get` had not returned 40 s later.

**The cause.** An edge that changed node invalidated all keys with a null push, which Redis sends only at a flush. The library then sends `DEL` and awaits the reply in the connection's own reader, which deadlocks.

**The fix.** The edge remembers the keys that each client may have cached, and invalidates them by name (`edge/feedkeys.go`). To close the connection instead would make clients resend their writes.

**The test.** `edge.TestAFeedWithoutANodeInvalidatesKeysByName`.

**What is left.** The null push still comes beyond those bounds, and under `BCAST`. The library can deadlock then, as it can at a flush in Redis. [Nodes](cut-off-node-hangs-rueidisaside.md) now name keys too.

**The cost.** 128 bytes and the name for each cached key, up to 8 MiB for a client and 64 MiB for an edge.
