# With the documented settings, a failed WATCH failed the transaction of the connection's next borrower

Status: fixed.

Found by a tester of the clients, on real processes.

**How it showed.** Ten calls of redis-py's `watching` got `NOLEASE` during a partition. 15 s after it healed, ten of ten pipelines that watched nothing raised `WatchError`. They had no effect, and no data was lost.
A test then showed the same in node-redis, for a `multi()` after a `use` whose `WATCH` had failed.

**Cause.** After a failed `WATCH`, the connection's next `EXEC` replies null, so that a caller who ignores the error cannot run its transaction unwatched. docs/clients.md said to send `UNWATCH` then, but its own blocks did not.
redis-py 4.3 and node-redis 6.4 end a watch only if its `WATCH` succeeded, so both put the connection back in their pool as it was.

**Fix.** In [docs/sentinel.md](../../docs/sentinel.md#watched-transactions), redis-py's `watching` now closes such a connection, and node-redis's `sendOnce` resets it when the `use` ends. Perch itself is unchanged.
With any other client, or without those blocks, the application must still end the failed watch itself.

**Tests.** `compat.TestAFailedWatchDoesNotOutlastItsBorrower` runs the page's text on both real clients. It watches `perch:log`, which always fails, and then makes a transaction that watches nothing. With the old blocks, both report a conflict.
In the tester's case, all ten pipelines now succeed.

A second tester found a relative: a `use` that ended before its `WATCH` had a reply also left that watch behind. `sendOnce` now resets that connection too (`compat.TestAnUnansweredWatchDoesNotOutlastItsBorrower`).

That reset could still [overtake its `WATCH`](reset-overtakes-a-watch.md), and [go-redis had the first bug too](go-redis-keeps-a-failed-watch.md). Both are fixed.

**Cost.** After a failed `WATCH`, redis-py opens a new connection, and node-redis makes one more round trip. A `use` that gives up on its `WATCH` at a silent master returns after 15 s, where it took 10.

**What failed.** The tester tried `pipe.unwatch()` in `watching`. redis-py sends nothing for it after a failed `WATCH`.
