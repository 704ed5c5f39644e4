# A cluster file with voters that do not run holds up a restart

Status: partly fixed.

**How it showed.** In three runs of [the check from outside](outside-check-4.md), a cluster with good disks did not come back after its majority had restarted.
The nodes' files listed voters that had been removed, or were spares that had never been added. 580e070 came back. No answer was wrong, and each node named the voters that it waited for.

**Cause.** It is the price of [another fix](bug-one-voter-disk-forks-cluster.md). The file was a node's only sign that the cluster may have grown since its disk was copied.
Three voters could grow to five while one was down. With the other two back on old disks, no disk of the three knew of it.

**Fix.** That growth is no longer allowed, so a restart has less to suspect. Both rules are in `roster/growth.go`.

- A voter whose disk lacks the addition of another may miss one promotion at most. More of the voters that it knows must have that addition than could have old disks, also after any removal.
- A restart of three or more voters passes over one silent name, if its disks know that the name was removed and the file has all of their voters besides.
- Such a promise counts only up to the next change of members. The one good disk may have the addition only in its tail, and a file too old to doubt anything.
- Earlier releases grew freely, so only a disk that has joined under this one passes over anybody.

So a cluster restarts after one voter was removed or replaced, if the file was only added to.

**Why it is safe.** The name matters only if it has returned since the disks' day. If a voter of that day is left and has a good disk, then it or another good disk among them holds a later change of members, and the restart hears them all.
Otherwise all that are left have bad disks. With a file that is true, or lacks two voters at most, those are no minority.

**Tests.** `TestR14RestartGoesOnBesideARemovedVoter` in internal/sim fails without the fix. The rest of stalefile_test.go and laggingfile_test.go attack it, and there are ten mutants.
`roster.TestNoRestartPassesOverAVoterOfToday` tries the two rules on every history of up to four steps, from one to five voters, with true, stale and lagging files (three steps from four voters up).
`blackbox` now leaves the last removed voter in every node's file. With the faults `replace,kill-all`, 9c4e987 then does not come back, and this release does.
No safety test changed. `TestR15ACorrectedFileEndsALockOut` removed a running voter beside an uninformed one, which is now refused. It cuts those two apart instead, with the same checks.
That showed a stall: a voter that heard a majority only through the returned name shut it out again at once. Such a majority no longer counts for that (mutant `R15/doubt_outlasts_a_relayed_majority`).

**Cost.**
- While a voter is down, a second new node cannot be promoted until that voter is running or removed. Nor can the first, if the leader has not heard that voter since the leader started, and the members have ever changed.
  A running voter cannot be removed if that leaves a bare majority beside such a voter. A dead voter can always be removed.
- Promises and votes each have a new field. The peer format is 8 and the disk format 5.
- 9c4e987 never restarted with that file, and so was safe with it whatever had happened. Now such a file no longer warns of growth that it was not told of. Beyond that, the two differ only after the removed name has returned as a voter:
  if the files then lack two of today's voters and still list a removed one, or lack three, a minority of old disks can fork the log. The simulator showed the first.
  [docs/guarantees.md](../docs/guarantees.md#an-old-disk-from-a-smaller-cluster) has the bounds. Its assumption, a file that names today's voters, is that of 9c4e987.

**What is left.** The restart still waits if the file lists a spare, or two removed voters, or a removed voter in place of its successor. So it does if there is a sole voter, and at the first start after an upgrade.
`TestR14RestartGoesOnBesideOneSpareVoter` and `TestR14RestartGoesOnBesideRemovedVoters` are expected to fail. In each, the nodes see exactly what they would in one of the forks below. We kept the wait, since lost writes are worse.
After an upgrade from 580e070 or b12bfda, a voter that was removed before it may not be known as removed, and is then waited for too.

**An attempt that failed.** We first let the restart go on where the old disks would have had to be half of the file's voters, with no limit on growth. But a file can also be one voter behind.
Three voters grew to five, and their files had only the fourth. Two came back on old disks, and the three forked the log in 18 seeds of 32. 500 new seeds of `TestMinoritySeeds` had passed.
`TestR14OldDisksWaitWithAFileThatIsOneVoterBehind` and the mutant `R14/file_may_be_one_behind` hold that.

**Second reading.** At first the restart passed over any few names, within a margin for a file that is stale or one voter behind. That forked the log in five histories in which 9c4e987 waits, all in laggingfile_test.go.

| history, after the disks were copied | the files | old disks |
|---|---|---|
| c died and was replaced by d, as the guide says. Then e and f were added. | a b d | 2 of 5 |
| The same, but d was added before c was removed. | a b c d | 2 of 5 |
| The same as the first, but d was a name that had been removed before. | a b d | 2 of 5 |
| Five voters became three, of which two were new, under new names or under earlier ones. | all seven | 1 of 3, and two of removed voters |

In each, voters that had been removed while down came back with good disks. The rule is now the narrow one above, and each of its conditions has a mutant that forks.
The model had not tried files that are two voters behind, or a file that lists a reader. It now does, and begins with a removed name.
Two mutants forked in only one or two seeds of four, because a report on its way warned the old disks. The scripts now wait for such reports to be lost.

Copies from a clean stop before the growth did not restart in 16 seeds. Growth across a forced recovery or a restore was only read.
On real processes, one voter grew to five, a dead voter was replaced, and a lost region with two voters was rebuilt, under the same names and under new ones. A promotion that waits names the voter to remove.
That removal can in turn be refused for leaving most voters in one region, and the guide now says what to do.
Folders and backups of b12bfda, 580e070 and 9c4e987 opened, and each of those refused the new ones and left the folder untouched. `TestDataFoldersOf9c4e987Open` and `TestBackupOf9c4e987RestoresAndCannotGoBack` keep that.

**A test that the limit on growth had blunted.** `TestANameThatIsAddedAgainIsNotPromotedForItsLastProcess` asked for its promotion before the voters had reported the addition. The new rule refused that first, so the test passed without its own guard.
It now waits 40 ms for those reports, and its mutant fails it again.
