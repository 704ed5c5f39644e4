# A recovery on good disks lost writes that were acknowledged after an earlier recovery

Status: fixed.

Found by the review that listed the bugs of 580e070.

**How it showed.** A recovery failed, and left its proposals with one voter. A second one succeeded on an old disk, and the cluster acknowledged new writes. A third, with that voter and good disks, lost all 20 of them.
`perch backup folder` lost them too. By the same route a lost change of members came back, and a removed node was a member again.

**The cause.** Phase 1 believes the highest ballot, and that rests on promises. The old disk had forgotten its promise, so the era that succeeded ranked below the attempt that had failed.

**The fix.** Each entry names its author, the ballot that first proposed it. Leftovers of another era are void from the first slot at which their log differs from the cluster's (`paxos/leftovers.go`).
[Comparing the logs](../stranded-voters.md) has the design.

**The tests.** The four `TestR14Leftovers...`, `TestR14LostChangeOfMembersStaysLost` and `TestSalvagePrefersNoLeftoverToAnAcknowledgedWrite`, each with a mutant. `TestEpisodes` looks for relatives, and keeps seed 1802, which once found this fault.

**The cost.** Each entry has 8 more bytes in memory, and each batch 9 on the wire and the disk.

**What we did not do.** Ranking the entries by the ancestry of their eras also passes the first case. It does not stop the lost change of members.

**Second reading.** The same loss was still possible. `voidFrom` did nothing if the log's last slot was void already. But a node can void a long tail, and then take a failing recovery's proposals
for the first of those slots. They stayed, and displaced an acknowledged write in 4 seeds of 4 (`TestR14LeftoversBeforeVoidSlotsOutrankNothing`, mutant `R14/leftovers_before_void_slots`).
It now voids all that lies between this era's entries and the void ones.

We also played 9,000 episodes with three rollbacks, and traced the 14 that failed. Ten lost a write in a restart at which most disks were old. In one the judge looked at the disks only after a further rollback.
Three were stuck: two voters were left, one had an old disk, and their logs really differed. That is the [case for a backup](../stranded-voters.md#what-remains).
