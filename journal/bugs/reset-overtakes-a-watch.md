# With the documented settings, node-redis could reset a connection before its WATCH had been sent

Status: fixed.

Found by a tester of the fixes, on real processes.

**How it showed.** The master was killed. A `use` then sent `WATCH`, and gave up on it after 100 ms. In four runs of four, a later transaction that watched nothing got a `WatchError`. It had no effect, and no data was lost.

**Cause.** [`sendOnce` resets a connection](failed-watch-stays-in-a-pool.md) whose `WATCH` has no reply yet. Both commands waited for the search for a master, and node-redis resumed the later one first. So the node got `RESET` and then `WATCH`.

**Fix.** In [docs/sentinel.md](../../docs/sentinel.md#node-redis-64), `sendOnce` waits for the outcome of each `WATCH` before it resets the connection. Perch itself is unchanged.

**Tests.** `compat.TestNodeRedisResetsAConnectionOnlyBehindItsWatch` runs the page's text, and ends the connection to the master just before such a `use`. With the old block, the next transaction reports a conflict.
In the tester's case it now runs.

**Cost.** A `use` that abandons a `WATCH` takes one more round trip to the node.

**What failed.** The earlier fix, which sent the reset at once.
