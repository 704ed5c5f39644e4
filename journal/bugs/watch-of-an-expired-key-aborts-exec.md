# A `WATCH` of a key that has just expired aborts its `EXEC`

Status: open. No fix has been tried.

Found by a test of the fixes for expiry, by someone who did not write them.

**How it showed.** One client set a key for 100 ms, waited 120, watched it, read null, and set it in a transaction. `EXEC` gave null in 35 tries of 36. Redis 7 runs it. Nothing is lost, and a second try works.

**Cause.** A `WATCH` marks no key, so it cannot [end an overdue one](../overdue-keys.md). The key then ends after the watch has begun, which counts as a change.

**What to try.** Let `WATCH` end its overdue keys, as a read does. That needs a new feature level.

**Test.** `sim.TestAWatchOfAnOverdueKeyLetsItsTransactionRun` is expected to fail.
