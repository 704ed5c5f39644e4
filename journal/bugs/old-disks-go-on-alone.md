# Old disks that have gone on alone are not always the side that stops

Status: fixed.

**The fix.** Voters now [sign each change of members](../signatures.md), and the old side stops for good at its first contact. That it serves until then is an assumption, which no system can avoid. The rest of this page is from before.

Found by the developers, while they mended or reread related code.

Old disks with cluster files as old as they are go on alone if they hear no later voter. That breaks [an assumption](../../docs/guarantees.md#an-old-disk-from-a-smaller-cluster), and no node can notice it in time.
When the two sides meet, the old one normally stops. The simulator showed two cases in which it does not, each in 4 seeds of 4. All tests are in internal/lab/sim.

## The wrong side stops

**How it showed.** One voter grew to three. It then came back alone on a copy from before, and the operator gave it two new voters. When the sides met, the true voters took the other for a later cluster, and set their data aside.

**Cause.** The side that has changed its members less often gives up its data, as if that proved it to be the old one.

The true data is not deleted, but stays in the folders that were set aside. `TestR21ASideThatGrewFromAnOldDiskStopsNoTrueVoter` is expected to fail.
The same happens if the old side went on by `perch recover`, and then changed its members more often (`TestR14ARecoveredOldDiskCostsNoTrueVoterItsData`).
If both sides have made as many changes, the old one goes on serving (`TestR21AnOldDiskWithAsManyChangesStopsServing`).
No rule can always pick the right side: had the two periods of change come in the other order, each after a restart, both logs would read the same.

**An attempt that was undone.** The true side has always changed its members since the logs parted. So we let only a side that had not done so set its data aside.
Any other fell silent, and kept its data in place. But an old side with fewer changes then stayed in the cluster, where 5f1066c empties it, and its log came back in six ways.
Each has a test in contested_test.go, which passes now that the old side is emptied again.

- It served again after a restart (`TestR21AnOldLogDoesNotReturnAfterARestart`).
- It served again when it followed the true voters into a new era (`TestR21AnOldLogDoesNotReturnInANewEra`).
- If its log was longer it outbid that era, and the true voters set their data aside (`TestR21AnOldLogReplacesNoTrueVoter`).
- An empty node copied it (`TestR21AnOldLogDoesNotReturnInASnapshot`).

We closed those four by noting the silence in the saved vote, until the node had joined again. A further reading showed two more. In each, a read was stale and a write was acknowledged on the old log.

- After all voters had restarted, the true ones waited for the old disk, and needed `perch recover`. The command gave its order to that disk too, which recovered alone, in 6 seeds of 8 (`TestR21AnOldLogDoesNotReturnByARecovery`).
  If only the true voters had restarted, the command refused, since the silent disk seemed to lead a majority.
- An old side of three voters was cut off again, and restarted one node at a time. Each node joined through the other two and lost its note, in 4 seeds of 4 (`TestR21AnOldLogDoesNotReturnByARollingRestart`).

A silent true side needs `perch recover` to go on, and cannot be told from a silent old one, so the first of these has no small mend.
We undid both changes, since the old bug is not the worse one. It takes more changes on the old side than on the true one, while the new faults took a single change.
And the attempt did not stop the wrong answers of the old bug, since the old side went on serving. It only kept the true data in place rather than in a folder beside it, and kept the true voters from copying the old log.
No release has written the note.

## Neither side stops

Two old disks of five went on together, and then heard the cluster only through one name that their disks took for removed. They still served after 20 s.
They stop once they hear a second voter by another way. `TestR15TwoOldDisksYieldToOneReturnedName` is expected to fail.

A thief with [that name's key](removed-node-keeps-its-key.md) could send the same messages, so to believe them would let one key stop any cluster.
