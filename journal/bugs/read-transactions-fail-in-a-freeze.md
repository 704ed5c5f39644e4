# With the documented settings, a short freeze or a clean stop failed transactions of reads

Status: fixed.

Found by a tester of the clients, on real processes.

**How it showed.** In a freeze of 3 s, all four callers of redis-py's `reader.pipeline()` got `TimeoutError`, while plain reads beside them never failed. In longer runs, go-redis failed two such transactions at a SIGTERM, and ioredis one in a freeze. No answer was wrong.

**Cause.** These clients send a single read again, but not a transaction. redis-py's pipelines ignore `retry_on_error`. ioredis aborts a pipeline that was partly answered.
go-redis returns `net.ErrClosed` if it hears of a new master while it waits for the reply, and `reading` did not retry that.

**Fix.** In [docs/sentinel.md](../../docs/sentinel.md#settings), go-redis's `reading` retries that error too. ioredis and redis-py now have a `reading` for pipelines and transactions of reads. node-redis's already covered them. Perch itself is unchanged.

**Tests.** `compat.TestATransactionOfReadsIsSentAgain` runs the three blocks, and makes each client lose the end of a transaction once. Without the retries, each passes the error on.
In the tester's freeze, no caller of redis-py now fails.

**Cost.** With ioredis and redis-py, the application must call `reading`.

**What failed.** Nothing.
