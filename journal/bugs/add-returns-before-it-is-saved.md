# `perch member add` succeeded before the disks had the new voter

Status: fixed.

Found by a tester of the operator's tools, on real processes.

**How it showed.** Syncs took 50 to 200 ms, and all nodes were killed just as `perch member add` or `promote` returned. No answer was wrong, but service did not come back.

- With all of their disks, the nodes waited for ever "for the data of" the new voter. If the cluster had grown from one voter to two, `perch recover` refused too.
- If a minority stayed dead, the others still took the new voter for a reader, and `perch recover` refused.

**Cause.** There were two.

- A node that began empty saves, one sync after it has joined, that its disk now counts in a restart. It could be promoted before that. An emptied voter could also say that it was ready before that, with the same result, as the tester saw once in seven tries.
- The command returned once the promotion was released. The disks learn later that it is chosen, as [with a removal](remove-returns-before-it-is-saved.md).

**Fix.** A reader reports `WholeDisk` only once that is saved, and the leader promotes no reader without it. So a crash during the command is covered too. No node is ready before that save.
The command then waits until a majority of the voters has saved the promotion.

**Tests.** `sim.TestANewVotersDiskCountsInARestart`, `TestAPromotionIsOnDiskWhenItsCommandReturns` and `TestAReadyVotersDiskCountsInARestart`, with four mutants. Without the fix they fail in 18, 14 and 7 seeds of 32. The tester's six cases now serve, with nothing lost.
The new rule also holds back a founder that is a reader, so `TestAClusterWaitsUntilItsFoundersHaveSavedIt` no longer failed without its own guard. It now has a slow voter as well.

**Cost.** A promotion takes about two syncs and a round trip longer, and a node that began empty is ready up to two syncs later. No format has changed. A leader or a reader of an earlier release does not wait.
