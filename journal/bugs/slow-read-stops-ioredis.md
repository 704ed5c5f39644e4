# With the documented settings, one slow read stopped every read of ioredis

Status: fixed.

Found by a tester of the clients, on real processes.

**How it showed.** With no fault, `reader.xread('BLOCK', 1000, ...)` on a quiet log had no answer after 20 s and 29 new connections. Nor had a `GET` behind it. A `DBSIZE` of 1.3 million keys took 16 tries. No answer was wrong.
redis-py's `reader` failed every such `XREAD` with a time-out, but its other reads went on.

**Cause.** Both readers give a node 0.5 s, so that they soon leave one that is frozen. ioredis then connects again, and first resends the read that was too slow. Its count of retries starts afresh on each connection, so that never ends.

**Fix.** Both blocks in [docs/sentinel.md](../../docs/sentinel.md#scans-and-reads-of-the-log) have a third client, `waiter`, which goes to the master and has no short time-out.
The application calls it for `SCAN`, `KEYS`, `DBSIZE`, `XLEN`, `XRANGE` and `XREAD`, so they hold up no other read. Perch itself is unchanged.

The tester also saw node-redis's `scan` fail with `invalid cursor` in a region of two nodes, because it takes turns over them. A cursor works only at the node that gave it, so the page now says how each client keeps a scan at the master.

**Tests.** `compat.TestAReadMayOutlastTheReadersTimeOut` runs both blocks, with an `XREAD` that blocks for 2 s. With the old blocks, neither client ever gets its answer.
With `waiter`, each slow read of the tester's case is answered at the first try, and the `GET` behind it within 10 ms.

**Cost.** These reads all go to the region's master, on one more connection. redis-py's `waiter` waits 60 s for a frozen node. Nothing stops an application from giving ioredis's `reader` a slow read against the page's advice, and its reads then stop as before.

**What failed.** At first the block replaced two methods of ioredis's `reader`, to pass such reads on to `waiter` by itself. A tester of the fix found that this [gave wrong answers](ioredis-multi-shifts-replies.md), so we took it out.

The same tester found that ioredis's `waiter` could wait for ever. Two nodes restarted in turn, the master then froze, and none of six clients had its `DBSIZE` after 90 s. `waiter` had no time-out, and missed the sentinels' event, since ioredis waits a minute before it subscribes again.
It now subscribes again after 0.5 s, and gives a silent node 60 s, as redis-py's does. So a read that takes over a minute needs a client with a longer time-out. `compat.TestTheWaiterOfIoredisDoesNotWaitForEver` fails without either setting. In the tester's case all six clients now get their answer.

**Not taken.** `commandTimeout` fails the caller's promise, but ioredis keeps the command and goes on resending it. A longer `socketTimeout` would make every read wait longer for a frozen node.
