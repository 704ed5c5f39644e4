# A key was read after its TTL had run out

Status: fixed.

Found by a test of the commands by someone who did not write them.

**How it showed.** 120 ms after `SET key value PX 100`, `GET` gave the value in 37 tries of 40. `SET NX` failed as often, and `INCR` went on from the old count.

**Cause.** Only the leader's chore ended a key, four times a second. No command looked at the deadline.

**Fix.** From feature level 1, a write ends the overdue keys that it touches, and a read or scan that meets one goes through the log to end it. A node takes a key back from caches before its deadline. [Overdue keys](../overdue-keys.md) has the design, the failed attempts and the limits.

**Tests.** `sim.TestNoReadSeesAKeyAfterItsTime`, `TestANodeThatLagsShowsNoKeyAfterItsTime`, `TestAPersistInFlightBringsBackNoKey` and `TestSeedsAtTheNewestLevel`; `kv/overdue_test.go`; `server.TestAScanShowsNoOverdueKey` and `TestAKeyIsNotLentBeyondItsDeadline`. The mutants under `expiry/` remove each guard.

**Cost.** The first read of an overdue key takes as long as a write, and is refused while no write can be ordered. A local read of a key with a TTL reads the clock once more. A cached key with a TTL takes about 48 bytes at its node.
