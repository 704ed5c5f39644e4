# With the documented settings, go-redis never left the sentinel of a frozen node

Status: fixed.

Found by a tester of the clients, on real processes.

**How it showed.** A region's only node froze for good, and go-redis 9.24 had been asking its sentinel. With 20 callers, no read succeeded in 90 s, and writes all but stopped for 80 s. The other sentinels named a healthy stand-in. No answer was wrong, and no data was lost.

**Cause.** go-redis asks a sentinel inside each dial, and `DialTimeout` gives the whole dial 5 s. One wait for a silent sentinel takes as long. With its time used up, go-redis gives up without asking another, and the next dial starts with the same one.

**Fix.** The block in [docs/sentinel.md](../../docs/sentinel.md#go-redis-924) gives the whole dial an hour, and has a `Dialer` that keeps the limit of 5 s for each connection. After a connection has timed out, the `Dialer` fails that address at once for 5 s. Perch itself is unchanged.

**Tests.** `compat.TestGoRedisLeavesAFrozenSentinel` runs the page's text, and freezes the node whose sentinel it uses. With the old block, the client has not recovered after two minutes.
In the tester's case, reads and writes are back after about 20 s. With TLS, or with the node's packets dropped, they take about 15 s. No test of ours drops packets.

**Cost.** A command whose context has no deadline waits for the search, where it used to fail. An address that comes back just after a time-out is left alone for up to 5 s more.

**What failed.** A longer `DialTimeout` alone mends the freeze, but not dropped packets. Nor does a `Dialer` with a limit of 2 s and no memory: go-redis dials the silent sentinel up to 60 times, and no read succeeded in 80 s.

**Not taken.** The tester's `Dialer` sent a `PING`, allowed 2 s, and tried once. That mends both, but a freeze of under 5 s could then fail commands that now wait.
