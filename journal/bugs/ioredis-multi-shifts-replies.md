# With the documented settings, a transaction made ioredis return another key's value

Status: fixed.

Found by a tester of [the fix for slow reads](slow-read-stops-ioredis.md), on real processes. That fix brought the bug, and no release had it.

**How it showed.** With no fault, an application called `reader.multi().get('ann').dbsize().exec()`, and then read three keys. `GET bob` returned ann's value, and `GET cy` bob's. That is a wrong answer, against promise 3. The node's replies were right, and no data was lost.

**Cause.** The block in [docs/sentinel.md](../../docs/sentinel.md#ioredis-62) replaced `reader.sendCommand`, to pass slow reads on to `waiter`. It kept them out of `reader.pipeline()`, but `multi()` builds its pipeline without that method.
So `DBSIZE` went out on the connection of `reader`, and waited for its reply in the queue of `waiter`. ioredis matches replies by their order alone, so each later reply went to the wrong command.

**Fix.** The block no longer changes `reader`. The application calls `waiter` itself, as with redis-py. Perch itself is unchanged.

**Tests.** `compat.TestARefusedTransactionShiftsNoReplyOfIoredis` runs the page's text. With the old block it reads the wrong values. All four variants of the tester's case now read the right ones.

**Cost.** The application must choose `waiter` for its scans and reads of the log.

**Not taken.** Passing on only the commands that belong to no pipeline mends the tester's case. But `multi({ pipeline: false })` sends its commands one by one, so one of them would leave its transaction, and the replies of `EXEC` would shift.
