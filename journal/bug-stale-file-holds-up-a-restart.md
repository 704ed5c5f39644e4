# A cluster file with voters that do not run holds up a restart

Status: partly fixed.

**How it showed.** In three runs of [the check from outside](outside-check-4.md), a cluster with good disks did not come back after its majority had restarted.
The nodes' files listed voters that had been removed, or were spares that had never been added. 580e070 came back. No answer was wrong, and each node named the voters that it waited for.

**Cause.** It is the price of [another fix](bug-one-voter-disk-forks-cluster.md). The file was a node's only sign that the cluster may have grown since its disk was copied.
Three voters could grow to five while one was down. With the other two back on old disks, no disk of the three knew of it.

**Fix.** That growth is no longer allowed, so a restart has less to suspect. Both rules are in `roster/growth.go`.

- A voter whose disk lacks the addition of another may miss one promotion at most. More of the voters that it knows must have that addition than could have old disks, also after any removal.
- A restart passes over silent voters of the file that are no members, if the known voters are most of the file's, with a margin. It still waits for a reader that the file calls a voter.
- Such a promise counts only up to the next change of members. The one good disk may have the addition only in its tail, and a file too old to doubt anything.
- Earlier releases grew freely, so only a disk that has joined under this one passes over anybody.

Three voters now restart beside one spare, one voter that was replaced, or two more names of which one was removed. Five restart beside two spares, or two voters that were replaced.

**Why it is safe.** Say that a node became a voter after the disks' day. If a voter of that day is left and has a good disk, then it or another good disk among them holds a later change of members, and the restart hears them all.
Otherwise all that are left have bad disks, and the second rule sees to it that they are no minority. A removed voter may come back with a good disk that knows nothing, and a file may be one voter behind. The margin allows for both at once.

**Tests.** `TestR14RestartGoesOnBesideOneSpareVoter` and `TestR14RestartGoesOnBesideRemovedVoters` in internal/sim fail without the fix. The rest of stalefile_test.go attacks it, and there are ten mutants.
`roster.TestNoRestartPassesOverAVoterOfToday` tries the two rules on every history of up to four steps, from one to five voters, with true, stale and lagging files (three steps from four voters up). It also passed with five steps, up to three voters.
`blackbox` now leaves the last removed voter in every node's file. With the faults `replace,kill-all`, 9c4e987 then does not come back, and this release does.
No safety test changed. `TestR15ACorrectedFileEndsALockOut` removed a running voter beside an uninformed one, which is now refused. It cuts those two apart instead, with the same checks.
That showed a stall: a voter that heard a majority only through the returned name shut it out again at once. Such a majority no longer counts for that (mutant `R15/doubt_outlasts_a_relayed_majority`).

**Cost.**
- While a voter is down, a second new node cannot be promoted until that voter is running or removed. Nor can the first, if the leader has not heard that voter since the leader started, and the members have ever changed.
  A running voter cannot be removed if that leaves a bare majority beside such a voter. A dead voter can always be removed.
- Promises and votes each have a new field. The peer format is 8 and the disk format 5.
- A file that still lists removed voters protects a little less than it did: [docs/guarantees.md](../docs/guarantees.md#an-old-disk-from-a-smaller-cluster) has the two cases. No rule that passes over a spare can tell them from one.

**What is left.** The restart still waits if the file has more names too many, if there is a sole voter, and at the first start after an upgrade. `TestR14RestartGoesOnBesideTwoSpareVoters` is expected to fail.
Three voters with two spares see exactly what they would if one had been removed while down, the cluster had grown to five, the files lacked only the last, and two disks were old.
`TestR15ClusterDoesNotGrowBehindAVotersBack` is that case, and forks under the mutant `R14/file_may_be_stale_and_behind`. We kept the wait, since lost writes are worse.

**An attempt that failed.** We first let the restart go on where the old disks would have had to be half of the file's voters, with no limit on growth. But a file can also be one voter behind.
Three voters grew to five, and their files had only the fourth. Two came back on old disks, and the three forked the log in 18 seeds of 32. 500 new seeds of `TestMinoritySeeds` had passed.
`TestR14OldDisksWaitWithAFileThatIsOneVoterBehind` and the mutant `R14/file_may_be_one_behind` hold that.
