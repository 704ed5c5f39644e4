# `perch backup folder` refused good folders after any forced recovery, and did not say which to use

Status: fixed.

Found by the developers, while they mended or reread related code.

**How it showed.** Two voters recovered without a third. One of the two was then lost. The command refused the two good folders that were left, and told the operator to make
a backup from each. The one at position 220 had 20 of 40 acknowledged writes. The one at position 40 had all.

**Cause.** `Merge` refused any folders whose promised eras differed, even if one era was only an attempt that had failed.

**Fix.** `Merge` compares the logs that the disks know to be chosen, by their digests or by their ballots (`replica/sides.go`). If those are prefixes of one log, it merges
the rest as a forced recovery would, and so drops leftovers from where they part. Otherwise it refuses, and names the folders of the side that the cluster went on with:
that of the era which went on from the other and has chosen a slot. No merge can be right there, since both sides may have acknowledged writes for the same slots.

**Tests.** `sim.TestSeedsThatSalvageAnyMajority` merges a random majority of the disks several times a second amid failing recoveries, and demands every chosen write.
`sim.TestSeedsThatSalvageAfterALossyRecovery`, `sim.TestSalvageNamesTheSideThatARecoveryWentOnWith`, `replica.TestMergeNamesTheLatestSide`, `replica.TestMergeTakesNoLeftoversOfALostLog` and
`node.TestBackupsOfAForkedClusterTakeTheSideThatWentOn` cover old disks. The mutants are under `salvage/`.

**Limits.** Logs from before entries had authors, or more than 64 changes of leader apart, can be compared only by their ballots. The command then names a side and does not merge.
If two recoveries have both written, and one used a disk from before the other, the folders do not show which side served last. The command says so.

**Cost.** None.

**Second reading.** The command took a recovery's era for the latest even after the old era had overruled it. Given the folders of [former voters](former-voters-replace-a-running-majority.md) and of the real cluster, it told the operator
to restore the first alone (4 seeds of 4). A recovery now replaces no era whose ballot has risen above its own (`TestSalvageNamesNoSideThatWasOverruled`, mutant `salvage/overruled_side_is_not_named`).
The command then says that the folders do not show which side served last. It says the same if the old era rose before an old disk lost it, since the ballots are alike in both cases.

It also ranked two eras that had both written, and of which neither descends from the other. But an old disk began one of them, and had forgotten the other's rank. So in 2 of 1,500 episodes, and in
`TestSalvageDoesNotGuessByRank`, it named the side that lacked the latest writes. It now names neither (mutant `salvage/rank_is_no_evidence`), and one case of `TestMergeNamesTheLatestSide`, which demanded the guess, is changed.

In 400 seeds with changes of members, every merge of a majority had all chosen writes.

**Third reading.** The guess by rank was left for logs without authors, where it is no better, and is now gone. So the case of `TestMergeNamesTheLatestSide` that demanded it names no side either.

A folder of the first release does not record which of its entries were chosen. If one side of a lossy recovery had its writes only in its log, `Merge` saw no difference. It then dropped the writes since the recovery,
or put the lost ones after them, without a word. In a folder with no authors, all the entries of its own era now count in the comparison, so the command refuses and names the later side
(three cases of `TestMergeNamesTheLatestSide`, on made-up disks; mutant `salvage/logs_without_authors_count`). The cost is the same refusal where the recovery lost nothing, since such logs cannot show that.

**Fourth reading.** A folder of that release was still merged if it had stopped under the recovery's own ballot, which ends about a second after a majority has joined. It looked like a recovery that had failed.
Its entries now count if its checkpoint is beyond the slots kept, or if a node has written after its own join (`TestMergeSeesWritesUnderAForcedBallot`, on made-up disks; mutant `salvage/forced_ballot_may_have_served`).
If all of that second's writes came from nodes that had never restarted, the folder holds just what a failed recovery could have left, and is merged.
