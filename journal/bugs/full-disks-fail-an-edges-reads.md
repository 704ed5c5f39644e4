# On full disks, an edge failed the reads and deletions of a connection that also wrote

Status: fixed.

Found by a test of the operator's tools on real processes, by someone who did not write them.

**How it showed.** One shared connection sent 2 `SET`s, 2 `DEL`s and 96 `GET`s a second. Half of the reads got `NOLEASE`, and 14 of 16 deletions got `OOM`. At a node only the `SET`s failed.

**Cause.** An edge's writes have tokens, so full disks give them `TRYAGAIN`. The edge tried each until its deadline, 2.75 s, and the commands behind it spent their own time waiting.

**Fix.** A write that has had no effect is refused at its second try, on a line (`Relay.refuseForFullDisks`) or alone (`call.isRefusedForLong`). The first may have met a node with an old view. The reads between such writes go on.

**Tests.** `relay.TestAWriteThatFindsTheDisksFullHoldsUpNothing` and `edge.TestALoneWriteIsNotRetriedUntilItsDeadlineWhileDisksAreFull` failed before.
`relay.TestCommandsTakeEffectOnceAndInOrderWhileDisksFillAndEmpty` holds the guard for writes in doubt, with a mutant.

**Cost.** An edge no longer hides disks that are full for under 2.75 s. Each refusal on a line opens up to two new ones. A deletion that is in flight behind the refused write still fails with it.
