# A `WATCH` of a key that had just expired aborted its `EXEC`

Status: fixed. The fix applies from feature level 2.

Found by a test of the fixes for expiry, by someone who did not write them.

**How it showed.** One client set a key for 100 ms, waited 120, watched it, read null, and set it in a transaction. `EXEC` gave null in 35 tries of 36. Redis 7 runs it.

**Cause.** A `WATCH` marked no key, so it could not [end an overdue one](../overdue-keys.md). The key then ended after the watch had begun, which counts as a change.

**Fix.** A `WATCH` carries its node's doubt about the time, and ends its overdue keys before it begins. If its node has not foreseen them, it is [deferred](../deferred-commands.md). A key that was alive at the `WATCH` still stops the `EXEC` when it ends.

**Tests.** `sim.TestAWatchOfAnOverdueKeyLetsItsTransactionRun` and `kv.TestAWatchSeesTheEndOfAKeyThatWasAliveAtFirst`.

**Cost.** Such a `WATCH` holds up reads of its keys, as a write does.
