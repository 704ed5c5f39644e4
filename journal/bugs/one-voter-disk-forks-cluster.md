# An old disk from a smaller cluster forked it

Status: fixed.

Noted by the developers, and shown by the review that listed the bugs of 580e070.

**How it showed.** A cluster grew from one voter to three. The first then started on a copy of its disk from before, and heard no peer for a second. It served stale reads and took writes of its own, and the fork outlived the cut.
If it had first heard the others' ballot, it also took the lead from them. In the simulator, two old disks of five did the same beside a third voter that had been down since there were three.

**Cause.** A restart went by the voters on the disk alone. It also forgot that a peer was ahead as soon as that peer fell silent.

**Fix.** `replica/outgrown.go`. A voter promises to no restart, and says so in its reports, while:
- its cluster file calls a node a voter that its log does not, and that node is silent; or
- it has heard of chosen slots that no node in reach holds.

If such a node is heard, the voter's promise names it and the restart waits for its promise too, since it may hold its own promotion without knowing that it was chosen. Each reason is shown by `perch status`, and `perch recover` overrides both, in a new era.
The file is ignored by a node that has joined, and where the old disks would have to be most of the file's voters. So removing a dead voter of three needs no new file before a restart.

**What no fix can reach.** If the file is as old as the disk and no newer voter is heard, the node sees exactly what it would in a cluster that never grew. [docs/guarantees.md](../../docs/guarantees.md#an-old-disk-from-a-smaller-cluster) has that as an assumption.

**Tests.** internal/lab/sim/outgrown_test.go, starting with `TestR14OldDisksOfASmallerClusterWait`; five mutants; and `TestMinoritySeeds`, which puts back disks from before random changes of members.
`TestR14OldDiskOfAClusterOfOneListensFirst` now gives the node its old file too, so that it still tests the listening alone.

**Cost.** Reports have a new flag, and promises a new field. After a restart of the majority, a file that lists silent voters which were removed, or not yet added, can keep the cluster waiting until they are started or the file corrected ([its own page](stale-file-holds-up-a-restart.md)).
So can a founder that restarts with the file of another attempt, as seed 183 of `TestOperatorSeeds` showed. The simulated operator now follows the node's advice, as does `TestR14RestartGoesOnOnceTheFileIsCorrected`.

**Second reading.** Every new voter was empty before it was added. Late or repeated reports from those days made an old disk take the new voters for empty, and it restarted alone and forked the log.
A voter now believes such a word only once the node has answered a renewal from its present process (`TestR14LateWordOfAnEmptyNewcomerDoesNotCount`, with a mutant).

That reading found no case in which the rule for ignoring the file is unsafe, but the fourth did. The stated cost is real, though. If a voter was replaced under a new name and one voter's file still lists the old one, a restart of the majority waits until that file is corrected.
The simulated operator restarted any node that asked for a correction, which could hide a node that asks wrongly. It now leaves a node alone whose file was right.

**Third reading.** Those answers were not held to one instant, as the roll's are. Four new voters lost their disks in turn, and the old disk heard each while it was empty, and then only late copies of that.
It restarted alone and forked the log in 4 seeds of 4, though no more than two disks of five were ever bad. Now each new voter must answer a renewal that was sent after the last of their processes,
or of the voters', was first heard (`TestR14NewcomersThatAreEmptyInTurnDoNotCount`, mutant `R14/newcomers_at_one_instant`). Where the file has such voters, that costs a restart up to a beat and a round trip.

**Fourth reading.** A voter decided once, by the voters on its own disk, that its file could be ignored. Its promise then also counted past a change of members in another disk's tail. That forked the log with true files, in 4 seeds of 4:

1. The voters were a, b, c and d. While d was down, x was promoted. Then c went down with that in its log, and did not know that it was chosen.
2. The others promoted e and removed x, whose folder was emptied.
3. a and b came back on disks from before step 1, beside c, d and the empty x, and out of e's reach. That is two old disks of five.

With four voters, hiding a change takes three of the file's five, so all ignored the silent e. With x a voter it takes only two, and nobody judged again. One old disk of three did the same, if x had an old disk too.

The promise of a voter that ignores its file now counts only up to the next change of members, and it judges again once that is chosen (`TestR14AFileIsJudgedAgainAfterAChangeInTheTail`, mutant `R14/passing_over_is_for_one_view`).
At first that stalled a restart for good if the change removed a voter, which then never promised again. Only the promises of those that still vote now count for this (`TestR14RestartGoesOnPastARemovalInTheTail`, with a mutant).
That is enough, since any majority that has forgotten a change has a whole disk among it, and that voter judges.

It costs such a restart another round of promises, and may make it wait for a stale file that it would have ignored. No format changed. Voters of 5f1066c keep the fault until they are upgraded.

A reader's promise is not judged, and may count past several promotions. That does no harm. The file is ignored only if the voters are even in number, and it has all of them and just one more.
So after the first change of voters, one of them is still a voter, and must hear every voter of its file.
