# A script saw a key expire before its time

Status: fixed.

Found by a test of the commands by someone who did not write them.

**How it showed.** Scripts far from the leader read `TIME` and set keys with `PX 5000`. Later scripts found about 40 of 150 gone before `TIME` had advanced by 5,000 ms.

**Cause.** `TIME` was the newest date of any script, while lifetimes counted from the command's own, older date. An expiry did not move that clock.

**Fix.** From feature level 1 the state has [one clock](../overdue-keys.md), which every write and expiry moves. It gives `TIME`, ends keys, and no lifetime counts from before it.

**Tests.** `kv.TestScriptsAndKeysGoByOneClock` and `TestTheClockRecoversWhenTheVotersAreSetBack`.

**Cost.** One small record in each slot that moves the clock. A lifetime may start later than before, by the command's time on its way.
