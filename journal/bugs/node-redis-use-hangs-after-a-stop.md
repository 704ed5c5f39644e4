# With the documented settings, one clean stop could make node-redis's `use` hang for good

Status: fixed.

Found by a tester of the clients, on real processes.

**How it showed.** A `use` of node-redis 6.4 kept a watch open for over 3 s while its node got SIGTERM, and then ended without `EXEC`. Its event loop was busy, so it had not yet read the node's [farewell](../details/clients.md#where-a-pipeline-ends).
In three runs of three it failed with "Socket closed unexpectedly", and the later calls of `use` hung. If that client also made plain writes, they hung too. No answer was wrong, and no data was lost.

**Cause.** node-redis never lends a connection again if the `RESET` with which it ends an open watch fails. So [`sendOnce`](node-redis-resends-writes.md) sent a `RESET` first, but only once, and ignored its failure.
The farewell became the reply to that `RESET`. The socket was still open, so node-redis looked for no new master, and sent its own `RESET` on the same dying connection.

**Fix.** The wrapper in [docs/sentinel.md](../../docs/sentinel.md#node-redis-64) now tries every 0.1 s until a `RESET` succeeds or the client is closed. That also covers a next master that fails just as the client reaches it. Perch itself is unchanged.

**Tests.** `compat.TestNodeRedisKeepsAConnectionWhoseResetFails` runs the page's text on the real client. It answers the first `RESET` with a farewell, and closes the connection at the second and third. With the old block, `use` fails as it did for the tester.
The tester's case now passes, on the client that watches and on the one that makes plain writes.

**Cost.** Such a `use` returns only once a node has reset its connection. If nodes refuse the login that follows a `RESET`, as after a change of password, it waits for as long as they do.
