# A cluster file with voters that do not run holds up a restart

Status: fixed.

**The fix.** [A removed name never returns](../removed-names.md), so a restart passes over it. A restart still waits for a spare that the file calls a voter, and says why. No system can avoid that: the nodes would see the same if that voter had the last copy of a write. The rest of this page is from before.

Found by a tester who wrote none of the code, in a check from outside.

**How it showed.** In three runs of [the check from outside](../runs/outside-check-4.md), a cluster with good disks did not come back after its majority had restarted.
The nodes' files listed voters that had been removed, or were spares that had never been added. 580e070 came back. No answer was wrong, and each node named the voters that it waited for.
The wait ends when the files are corrected and those nodes restarted.

**Cause.** It is the price of [another fix](one-voter-disk-forks-cluster.md). The file is a node's only sign that the cluster may have grown since its disk was copied.

**Warnings.** `perch member remove` says to correct every file. Until that is done, `perch status` names the voters whose files are wrong (`node.TestStatusWarnsOfARemovedVoterUntilTheFileIsCorrected`).
A running node reads its file again for that, so the mend needs no restart. A file that was right and is then given a spare is noticed only if some node has been removed.

In seed 31000316 of `TestOperatorSeeds`, the restart waited and no node said why. The removed voter still ran, and only one voter's file had it. That voter heard it, and asked for its promise, but the ballot's owner shut it out.
The wait stays, and that voter now says to correct its file (`TestR14ARestartThatWaitsForARunningRemovedVoterSaysSo`).
A review found that this test could pass without reaching the wait, as three of its four seeds did. It now restarts the voters until it does, and fails if it never does.

Seed 28027482 of `TestSeeds` meets this bug too. A removal is chosen only after the simulated operator has looked at the files, which it does once. With a second look, that seed passes. We left the test as it is, and `TestR14RestartGoesOnAfterALateRemoval` plays that seed, expected to fail.

**Tests.** `TestR14RestartGoesOnBesideARemovedVoter`, `TestR14RestartGoesOnBesideRemovedVoters` and `TestR14RestartGoesOnBesideOneSpareVoter` in internal/lab/sim are expected to fail.
In each, the nodes see exactly what they would in one of the forks below. We kept the wait, since lost writes are worse.

## Three attempts that forked the log

**The first** let the restart go on where the old disks would have had to be half of the file's voters. But a file can also be one voter behind.
Three voters grew to five, and their files had only the fourth. Two came back on old disks, and the three forked the log in 18 seeds of 32. 500 new seeds of `TestMinoritySeeds` had passed.
`TestR14OldDisksWaitWithAFileThatIsOneVoterBehind` and the mutant `R14/file_may_be_one_behind` hold that.

**The second** limited growth beside a voter that is down, and passed over any few names, within a margin for a file that is stale or one voter behind. That forked the log in five histories in which 9c4e987 waits, all in laggingfile_test.go.

| history, after the disks were copied | the files | old disks |
|---|---|---|
| c died and was replaced by d, as the guide says. Then e and f were added. | a b d | 2 of 5 |
| The same, but d was added before c was removed. | a b c d | 2 of 5 |
| The same as the first, but d was a name that had been removed before. | a b d | 2 of 5 |
| Five voters became three, of which two were new, under new names or under earlier ones. | all seven | 1 of 3, and two of removed voters |

In each, voters that had been removed while down came back with good disks.

**The third was released in 5f1066c, and has been undone.** It passed over one silent name, if the disks knew that it was removed and the file had all of their voters besides.
Below, the disks say that the voters are a, b and c, and that x was removed. The files have all four. Then a and b come back on old disks, and c, which was removed while it was down, with its own.

| history, after the disks were copied | old disks | 5f1066c |
|---|---|---|
| x voted again, and c was removed. Then e and f were added, and the files were not told. | 2 of 5 | forks in 4 seeds of 4 |
| c was replaced by d, and e and f were added. The files are as old as the disks. | 2 of 5 | forks in 4 seeds of 4 |

Both are in `TestR14OldDisksWaitForANameThatTheyTakeForRemoved`, with the mutant `R14/removed_name_is_awaited`. In both, the files lack two or more of today's voters, which [guarantees.md](../../docs/guarantees.md#an-old-disk-from-a-smaller-cluster) warns against.
But the rule of 9c4e987 waits, and an operator who leaves one name in a file may well leave others out.

We weighed two ways to keep the third attempt, and built neither. The cluster could refuse a promotion that its voters' files do not list, but a file can be put back together with a disk.
It could forbid a replaced name to vote again, but the guide allows that, and in the second history no name returns. There, all that the three nodes can read or hear is what they would if x were merely left in the file.

## What is left of the third attempt

Nodes of 5f1066c are still peers, and still pass over such a name until they are upgraded. So the two guards that they rely on stay.

- A voter whose disk lacks the addition of another may miss one promotion at most. More of the voters that it knows must have that addition than could have old disks, also after any removal (`roster/growth.go`).
  That also stops one fork with files that were never told of any growth: see `TestR15ClusterDoesNotGrowBehindAVotersBack`.
- A promise that passes over a name counts only up to the next change of members (`paxos.TestAPromiseThatPassesOverANodeEndsAtAChangeOfMembers`). That has since mended [another fork](one-voter-disk-forks-cluster.md).

**Cost.** While a voter is down, a second new node cannot be promoted until that voter is running or removed. Nor can the first, if the leader has not heard that voter since the leader started, and the members have ever changed.
A running voter cannot be removed if that leaves a bare majority beside such a voter. A dead voter can always be removed. The undoing changed no format.

**Tests that the undoing changed.**
- `TestR14RestartGoesOnBesideARemovedVoter` is expected to fail again. `TestR15VoterIsAddedBesideADeadOne` restarts with a true file.
- `blackbox` had come to leave the last removed voter in every file. It takes that out again, as the guide asks and as it did at 9c4e987.
- `TestR15ClusterDoesNotGrowBehindAVotersBack` now has files that never change, since a removed name in them would hide the lack of its guard. Two more scenarios have new names, and the same checks.
- The rule of 5f1066c has moved into `roster.TestNoRestartPassesOverAVoterOfToday`, which still holds the limit on growth to it. Its own table of cases and its mutants are gone.

**Tests that the limit on growth changed.** `TestR15ACorrectedFileEndsALockOut` removed a running voter beside an uninformed one, which is now refused. It cuts those two apart instead, with the same checks.
That showed a stall: a voter that heard a majority only through the returned name shut it out again at once. Such a majority no longer counts for that (mutant `R15/doubt_outlasts_a_relayed_majority`).

`TestANameThatIsAddedAgainIsNotPromotedForItsLastProcess` asked for its promotion before the voters had reported the addition. The limit refused that first, so the test passed without its own guard.
It now waits 40 ms for those reports and checks the reason for the refusal, and its mutant fails it again.
