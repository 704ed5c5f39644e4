# An old disk that has gone on alone is not always stopped when it meets the cluster

Status: open.

Found by the developers, while they built [signatures](../signatures.md).

An old disk with a cluster file as old goes on alone until it hears a later voter, which no system can prevent. It should then stop. In three cases it goes on answering from its own log.
The true voters keep their data and go on serving. Empty the old side's nodes.

| case | cause | test, in `sim/faraway_test.go`, expected to fail |
|---|---|---|
| The copy is from before the upgrade, and its side has changed its members. | It has no secret. The last release stopped it if it had made fewer changes than the cluster, and stopped the cluster if it had made more. | `TestR21AnOldDiskFromBeforeTheUpgradeStopsAfterChanges` |
| The copy is from before the upgrade, and all the voters that it meets have names which an earlier release removed and added again. | It has no secret, and shuts them out. The last release believed them, and so let removed keys stop any cluster. | `TestR15AnOldDiskThatWentOnAloneYieldsToReturnedNames` |
| Its side has made 64 changes of members, and has had 64 leaders. | Its log has forgotten the slot that it signed, so the signature might be an early one of its own log, replayed by a thief. | `TestR21AnOldSideBeyondComparisonStops` |

In the first and third, both sides report that their logs have forked. In the second only the true voters do.

The third could be mended by keeping every change of members outside the checkpoint. For the first two we know no evidence that a thief or the other side could not show as well.
