# A cluster file with voters that do not run holds up a restart

Status: open.

**How it showed.** In three runs of [the check from outside](outside-check-4.md), a cluster with good disks did not come back after its majority had restarted.
The nodes' files listed voters that had been removed, or were spares that had never been added. 580e070 came back. No answer was wrong, and each node named the voters that it waited for.

**Cause.** It is the price of [another fix](bug-one-voter-disk-forks-cluster.md). The file is a node's only sign that the cluster may have grown since its disk was copied.

**Tests.** `TestR14RestartGoesOnBesideOneSpareVoter` and `TestR14RestartGoesOnBesideTwoSpareVoters` in internal/sim are expected to fail.

**An attempt that failed.** We let the restart go on where the old disks would have had to be half of the file's voters, since half is no minority. With three or five voters, one name too many then cost nothing.

**Second reading.** But a file can also be one voter behind, since it is edited by hand after each promotion. Three voters grew to five, and their files had only the fourth. Two came back on old disks, out of reach of the new voters.
The three restarted and forked the log, in 18 seeds of 32, with a minority of bad disks. They did the same in a cluster of four with a true file. Neither happened before the attempt, so we undid it.
`TestR14OldDisksWaitWithAFileThatIsOneVoterBehind` and the mutant `R14/file_may_be_one_behind` hold that. 500 new seeds of `TestMinoritySeeds` had passed with the attempt.

**Why it stays open.** We see no safe way round the wait. Take three voters whose file lists two more, which are silent. The three see exactly the same if the cluster has grown to five, one of them has been down since before that,
and the other two are back on old disks. That is a minority of five, so the writes that only the silent two still have must survive. We kept the wait, since lost writes are worse.
