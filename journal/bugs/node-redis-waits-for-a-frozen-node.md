# With the documented settings, node-redis waited without end for a frozen node that it had just dialled

Status: fixed.

Found by a tester of the clients, on real processes.

**How it showed.** A region's master froze for good, and an application started 1 s later. In three runs of three, `connect()` of node-redis 6.4 had not returned after 45 s, although the sentinels by then named a healthy master.
A client that was already at work stuck in the same way if its master crashed and the stand-in then froze. No answer was wrong, and no data was lost.

**Cause.** Sentinels name a silent master for 5 s more. Its kernel accepts a connection, and nothing answers the greeting. node-redis has no time-out for that. Every command waits for it, and so does the next look for a master.

**Fix.** The blocks in [docs/sentinel.md](../../docs/sentinel.md#node-redis-64) end a connection that is not ready 5 s after it was dialled. The client then asks a sentinel again.
Such a connection has carried none of the application's commands, so nothing is resent. Perch itself is unchanged.

**Not taken.** The tester tried `socketTimeout` with `pingInterval`, which also ends the wait. But with the pings a few waiting writes got `TRYAGAIN` in a clean stop, and the time-out would end a long blocked `XREAD`.

**Tests.** `compat.TestNodeRedisLeavesANodeThatIgnoresItsGreeting` runs both blocks on the real client, and leaves the first greeting at each port unanswered. With the old blocks it still waits after 60 s.
The tester's two cases now pass.

**Cost.** The block wraps `RedisClient.prototype.connect`, which all node-redis clients in the process share. A client that dials a frozen node still waits about 6 s.
A node that takes over 5 s to answer each greeting gets no node-redis client.
