# With the documented settings, a failed WATCH of go-redis failed the transaction of the connection's next borrower

Status: fixed.

Found by a tester of the clients, on real processes.

**How it showed.** Ten calls of `Watch` got `NOLEASE` during a partition. 15 s after it healed, 10 of 20 concurrent transactions that watched nothing returned `TxFailedErr`, in 5 runs of 12. They had no effect, and no data was lost.

**Cause.** It is [the bug of redis-py and node-redis](failed-watch-stays-in-a-pool.md). After a failed `WATCH`, the connection's next `EXEC` replies null. go-redis 9.24 sends `UNWATCH` only if its `WATCH` succeeded.
The application could not send one, because `Watch` then never calls its function.

**Fix.** [docs/sentinel.md](../../docs/sentinel.md#watching-with-go-redis-924) has a `watching` for go-redis. It borrows the connection, sends the `WATCH` itself, and sends `UNWATCH` if the node refuses it. `examples/kestrel` does the same. Perch itself is unchanged.
With ioredis and rueidis the application sends the `WATCH` and sees its error, so it can follow the page's advice.

**Tests.** `compat.TestAFailedWatchOfGoRedisDoesNotOutlastItsBorrower` runs the page's text. It watches `perch:log`, which always fails, and then makes a transaction that watches nothing. With `writer.Watch` in place of `watching`, that reports a conflict.
`TestBuyEndsAWatchThatWasRefused` holds the example. In three runs of the tester's partition, the ten connections stayed in the pool, and no transaction failed.

**Cost.** One more round trip to the node after a refused `WATCH`.

**What failed.** Nothing.
