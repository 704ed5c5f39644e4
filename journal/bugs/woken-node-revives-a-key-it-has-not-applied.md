# A woken node revived an expired key that it had not applied

Status: fixed.

Found by a test of 918943ab on real processes, by someone who did not write it. It was the stated limit of [an earlier fix](woken-node-revives-expired-keys.md).

**How it showed.** One node was paused. The others acknowledged `SET k valid PX 1000`, and were paused for 5 s too. As all woke, a `GETDEL` at the first node redeemed the key, 4 s late, and a `PERSIST` kept it for ever. That took 9 trials of 12.

**Cause.** A node that doubts the time sends its commands without a date, and the log's clock stood where it was before the pause. The node refused only keys that seemed overdue in its own state, which lacked this one.

**Fix.** From feature level 3, the node's guess at the time goes with the command: see `kv/guess.go`. It ends no key, and does not move the log's clock.
- A write that meets a key which is overdue by that guess has no effect, whether it declares the key or not. It is [deferred](../deferred-commands.md), and its node gives it `TRYAGAIN`, as it does the writes behind it. A repeat under `ONCE` still gets its first reply.
- Such a read gets `NOLEASE`, in the log or at a responder. Such a watched key stops its transaction.

To have the node catch up first would need no level. But it would miss a write that is chosen only after the pause, as the finder's record once showed, and a script's undeclared keys.

**Tests.** `sim.TestAWokenNodeFindsNoOverdueKeyThatItHasNotApplied` and those in `kv/guess_test.go`, with seven mutants that have `guess` in their names. The log now backs up the node's own check, so that one's mutant runs at level 2.

**Cost.** About eight bytes for each write while the time is in doubt. A node whose guess is ahead refuses more commands on live keys. One whose guess is behind still finds keys late by that much.
