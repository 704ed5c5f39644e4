# After a node's crash, ioredis ran its transaction unwatched

Status: fixed, at feature level 4.

Found by the review that listed the bugs of c38c3840, on real processes.

**How it showed.** The client's node was killed and restarted between `WATCH` and `MULTI`. The watched balance changed to 0, and the transaction still set it to 90.

**Cause.** ioredis reconnects without telling its caller, and does not send `WATCH` again.

**Fix.** [A lost watch guards the first transaction](../lost-watches.md) of each later connection of its user from its address.

**Test.** `cluster.TestATransactionDoesNotOutliveTheConnectionOfItsWatch` sends what the library does, after a close, a reset, a crash and a silent cut.

**What the libraries send.** After a reconnect ioredis 6.2 sends its usual greeting: `HELLO`, `CLIENT SETNAME`, two `CLIENT SETINFO`, `CLIENT MAINT_NOTIFICATIONS` and `INFO`.
By its source, it carries over only its options and what the program itself asked for, such as a database, subscriptions and unanswered commands. We found nothing that a server can plant for it to send back.
node-redis 6.4 does notice a lost watch. But it forgets the watch as it sends `EXEC`, and in Sentinel mode it then resends the transaction on a new connection.

**Attempts that failed.** Each was built, and run with ioredis 6.2 on three real nodes. A client watches a key, its node crashes or its connection is reset, and the key changes. Then one of three transactions follows.

| attempt | the watcher's, on that key | the watcher's, on another key | a new client's ordinary one, on that key |
|---|---|---|---|
| Refuse the first `EXEC` of each connection of these libraries, unless it is watched. | refused | refused | **refused** |
| Stop an unwatched `EXEC` that names a changed key of a watch which the log still holds. | stopped after a crash; **runs** after a reset | **runs** | **stopped** after a crash |
| Refuse `WATCH` from ioredis, unless the connection is named `only-watched`. | **no `WATCH` works** | the same | not reached |

**Why any fix must refuse some innocent transactions.** Take two runs that are the same up to the change of the key. In one, the watcher reconnects and sends its transaction, which must not run.
In the other, the watcher has given up, and a new client sends an ordinary transaction, which must run. We recorded both: the new connection sent the same 340 bytes.
The cluster's whole past is the same too, so nothing that it remembers can tell them apart. To stop the first is to stop the second.
A watch may guard a transaction on any keys, and a client may come back at any time. So after one lost watch, a complete fix must refuse the first ordinary transaction of each of that user's later connections of these libraries.
It would break programs that never watch, if they share a user with one that does.

A connection [named `only-watched`](../../docs/sentinel.md#watched-transactions) says what the server cannot know, and has its transaction refused in all these cases.
