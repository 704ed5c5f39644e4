# After a node's crash, ioredis runs its transaction unwatched

Status: open.

Found by the review that listed the bugs of c38c3840, on real processes.

**How it showed.** The client's node was killed and restarted between `WATCH` and `MULTI`. The watched balance changed to 0, and the transaction still set it to 90.

**Cause.** ioredis reconnects without telling its caller, and does not send `WATCH` again.

**Test.** `server.TestATransactionDoesNotOutliveTheConnectionOfItsWatch` sends what the library does, and is expected to fail.

**What is left.** No server can mend this, since the new connection sends the bytes of an ordinary transaction. A connection [named `only-watched`](../../docs/clients.md#watched-transactions) has it refused.
