# A reused ONCE token shifted a connection's later replies

Status: fixed.

Found by a test of the node's limits by someone who did not write them.

**How it showed.** Two different transactions had one token. The second `EXEC` announced two elements and sent one. `GET ban:1` then got the value of `ban:2`.

**The cause.** `replyAmong` puts the replies of steps such as `PING` among those from the log. It trusted the kept reply to have an element for each step. Clients such as go-redis trust that too.

**The fix.** `sendReply` asks `kv.FitsTransaction` of each transaction under `ONCE`. Unless the reply is an error, null, or an array with an element for each step, the client gets an error which says that another write has used the token. An edge passes that on, and runs none of its own steps. Nothing in the log changes.

The reply `0` passes too. Our first version refused it, and so changed what a transaction gets whose token [a probe has settled](../../docs/commands.md#sending-a-watched-transaction-again). `blackbox` caught that, and `server.TestATransactionWhoseTokenIsSettledGetsTheProbesReply` now does.

**The test.** `server.TestATransactionNeverGetsTheWrongNumberOfReplies` failed before.

**The cost.** One more walk over the steps of a transaction under `ONCE`.
