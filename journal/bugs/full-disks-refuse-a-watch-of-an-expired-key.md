# Full disks refused a `WATCH` of an expired key

Status: fixed.

Found by a test of the operator's tools on real processes, by someone who did not write them.

**How it showed.** Disks had between a quarter and a half of their headroom, so expiry waited. A `WATCH` of an overdue key got `NOLEASE`, and its transaction could delete nothing.

**Cause.** Such a `WATCH` ends the key, and so was given the rule for reads that do the work of expiry. Those can hide a key instead, but a `WATCH` cannot.

**Fix.** It needs only the room that any `WATCH` or deletion needs. That is decided before it is logged, so it takes no feature level.

**Test.** `kv.TestAWatchOfAnOverdueKeyNeedsNoMoreRoomThanItsDeletion`.

**Cost.** Watches can end keys while expiry waits, as deletions can. Both stop below a quarter of the headroom.
