# Old disks that have gone on alone are not always the side that stops

Status: partly fixed.

Old disks with cluster files as old as they are go on alone if they hear no later voter. That breaks [an assumption](../docs/guarantees.md#an-old-disk-from-a-smaller-cluster), and no node can notice it in time.
When the two sides meet, the old one normally stops. The simulator showed two cases in which it does not, each in 4 seeds of 4. All tests are in internal/sim.

## The wrong side stops

**How it showed.** One voter grew to three. It then came back alone on a copy from before, and the operator gave it two new voters. When the sides met, the true voters took the other for a later cluster, and set their data aside.

**Cause.** The side that had changed its members less often gave up its data, as if that proved it to be the old one.

**Fix.** A minority of old disks can go on alone only if they have missed a change of members. So the true side has always changed its members since the logs parted, and only a side that has not done so now sets its data aside.
Any other stops serving where it would have done that, keeps its data in place, and sends the operator to [the guide](../docs/operations.md#when-nodes-differ).
A disk already recorded the slot of its last change of members. A snapshot that brings such a change now counts as one at its own slot, which errs towards keeping the data.

**Tests.** `TestR21ASideThatGrewFromAnOldDiskCostsNoTrueVoterItsData` fails without the fix, and follows the guide to the end. It replaces a test with the same history that was expected to fail.
`TestR21AnOldDiskThatChangedItsMembersStopsServing` has the old side with fewer changes. There are three mutants.

**Cost.** An old disk that changed its members while it was alone no longer rejoins by itself, and nor does a node that took a snapshot from that side.
A side that has stopped in this way needs `perch recover` after a restart, even if it is the true one.

**Second reading.** The old disk now stayed in the cluster, where 5f1066c had emptied it, and that did harm in four ways. Each showed in 4 seeds of 4, and has a test in contested_test.go.

- When the true voters later ran `perch recover`, the old disk outbid their era. If they then lacked a running majority, they set their data aside (`TestR21ASilencedOldDiskReplacesNoTrueVoter`).
- If its log was shorter, it followed their era instead. That ended its silence, and it served its own log again (`TestR21ASilencedOldDiskStaysSilentInANewEra`).
- So it did after a restart (`TestR21ASilencedOldDiskStaysSilentAfterARestart`).
- An empty node that heard it first copied its log (`TestR21ASilencedOldDiskGivesNoSnapshot`).

The silence now lasts as long as the process, and is noted on the disk. A node with that note takes no part in a restart, replaces no other era, and gives a snapshot only for `perch recover`.
The note goes when the node joins again. There are three more mutants. The note is a new field of the saved vote, which 5f1066c ignores, so the format keeps its number.
By reading, an old side of three or more voters that is restarted one node at a time still loses its notes, and serves until it has heard the other side again.

**What is left.** The old side still serves if it has changed its members at least as often as the true one, and `perch status` only marks the nodes as `FORKED`. `TestR21ASideThatGrewFromAnOldDiskStopsServing` is expected to fail.
No rule can always pick the right side: had the two periods of growth come in the other order, each after a restart, both logs would read the same.
By reading, a true voter can still set its data aside if it runs 5f1066c, or got its last change of members in a snapshot under that release.

The true voters also still set their data aside if the old side went on by `perch recover`, and then changed its members more often. `TestR14ARecoveredOldDiskCostsNoTrueVoterItsData` is expected to fail.
We weighed the same fix there, and did not build it. A silenced old side would go on raising its era above the true one, and could then replace any true node that lacked a majority for a moment.

## Neither side stops

Two old disks of five went on together, and then heard the cluster only through one name that their disks took for removed. They still served after 20 s.
They stop once they hear a second voter by another way. `TestR15TwoOldDisksYieldToOneReturnedName` is expected to fail.

A thief with [that name's key](bug-removed-node-keeps-its-key.md) could send the same messages, so to believe them would let one key stop any cluster.
