# An old disk that has gone on alone was not always stopped when it met the cluster

Status: fixed. What no evidence can decide is [a limit](../two-sides.md#what-stays).

Found by the developers, while they built [signatures](../signatures.md).

**How it showed.** An old disk with a cluster file as old goes on alone until it hears a later voter, which no system can prevent. It should then stop. In three cases it went on answering from its own log.

| case | cause | fix | test, in `sim/faraway_test.go` |
|---|---|---|---|
| The copy is from before the upgrade, and shuts out every node that it meets. | It and its original each drew a secret, so it could check no signature. | Such a folder derives its secret from the node's private key. Its copies get the same one, and the thief of another key does not. | `TestR15AnOldDiskThatWentOnAloneYieldsToReturnedNames` |
| The copy is from before the upgrade, and its side has changed its members. | The same. | The same, or else, if the key or the original was replaced, it takes the word of a peer that it does not shut out. | `TestR21AnOldDiskFromBeforeTheUpgradeStopsAfterChanges` |
| Its side has made 64 changes of members. | Its log had forgotten the slot that was signed, so the signature might have been its own log's, replayed by a thief. | Checkpoints keep 8 bytes for each earlier change. Messages do not carry them. | `TestR21AnOldSideBeyondComparisonStops` |

**A wrong guess.** We had written that a copy from before the upgrade has no evidence that a thief could not show too. We had looked only inside the folder.

**Why a peer's word will do.** A folder from before the upgrade is older than every signature. If its name has signed a change that its log lacks, it has been put back, or has a twin.
A peer that is not shut out can already send writes, so it gains no power. Without TLS anybody can, and the derived secret is public.

**Rejected.**
- To let every folder take that word. The old side's other voters then stop the cluster, as soon as the forgetful voter has been emptied and is back in it: `TestR21ALaterFolderDoesNotYieldToAnEarlierOne` and its mutant.
- To derive every folder's secret from the key, for the same reason.

**On real processes,** with TLS. A sole voter of 4277865 was copied, and two readers were promoted. The cluster was upgraded. The copy went on alone behind a cut, and removed members. This is its answer 15 s after the cut healed, in one run each.

| the copy | at 6106633 | now |
|---|---|---|
| has removed all other nodes | its own value | stopped for good |
| has removed one, and has a new key | its own value | stopped for good |
| has removed one, and 6106633 upgraded the cluster | its own value | stopped for good |

The cluster kept its value and took writes each time. In the simulator, 200 seeds of `TestOldSideSeeds` also passed with every voter on an upgraded folder. That variant is not in the tree.

**Two cases were mended later:** [an old side without a voter that signed](both-sides-of-a-fork-serve-for-ever.md), and [a copy that shares no secret with the folder that signed](copy-from-before-the-upgrade-serves-in-view-of-the-cluster.md).

A node of 6106633 drops the earlier changes from its checkpoints. So the third fix covers only the changes that a side forgets under this release.

**Changed tests.** The first test now upgrades the original too, as any real cluster has. Six scenarios are about what happens when no signature stops such a copy, and one now does.
So they withhold the signatures, and are otherwise unchanged: `TestR14OldDiskRemembersThatOthersWereAhead`, `TestR14AnOldDiskWaitsForVotersBehindARemovedRelay/no_secret`,
`TestR21AnOldSideBeyondComparisonIsNotFollowed`, `TestR14RunningMajorityOutlivesARecoveryOfFormerVoters`, `TestSalvageNamesNoSideThatWasOverruled` and `TestR21OldDiskThatWentOnAloneStopsWhenItMeetsTheCluster`.
