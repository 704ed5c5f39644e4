# Five voters lost acknowledged writes when two came back with old disks

Status: fixed.

Noted by the developers, and shown by the review that listed the bugs of 580e070.

**How it showed.** Three of five voters acknowledged a write, and two of those then started on older copies of their disks. If the third was cut off, late or merely far away,
the four others restarted without it, and the write was gone. It was seen on real processes, in all three forms.

**Cause.** A restart from disks needed one voter more than a majority. Four of five share only two voters with a write's three, and both may be old.

**Fix.** A restart hears every voter, and one more than a majority must still have whole disks. An empty voter answers by saying that it is empty. `paxos/roll.go` counts them,
and [late promises](late-promises-undo-a-write.md) explains why it also fixes their incarnations. A node that waits names the voters, and the way on.
Since `perch recover` is now also run with four good voters of five, its phase 1 waits for every whole disk that it hears, and not only for the nearest majority.

**Tests.** `TestR14TwoOldDisksOfFive` shows the bug, and the rest of internal/lab/sim/minority_test.go its relatives. The `R14` mutants take out each guard.
The random faults used to allow one bad disk at a time, never during a change of members, and never a disk from a cluster of one. They now allow any minority at any time, and `TestMinoritySeeds` aims at that.

Existing tests that changed:
- `TestDecided` expected four disks of five to decide. It now expects that only beside a fifth voter that is empty, and `TestQuorumsIntersect` demands a larger overlap.
- `TestR14LeftoversOfAnEraThatRoseOutrankNothing` restarted four voters of five. It starts the fifth too, empty, or its mutants would survive.
- The mutants `R14/one_more_than_a_majority` and `R14/empty_disk` are now held by other tests, since hearing every voter backs them up in the old ones.
- The two clusters of `TestOfTwoInitsThatShareANodeOneFormsACluster` now share a reader. A shared voter is caught by the restart's rule, and no longer tests the founders'.
- The simulated operator takes the voters from the node that has seen most chosen, as the real command does. The last checkpoint may lack a change that is chosen.

**Cost.** With five or more voters, a restart of the majority now waits for a dead voter until it is started, even empty, or an operator runs `perch recover`. It also waits for a voter that needs a snapshot.

**Attempts that failed.**
- To need every *disk* leaves five voters waiting for ever beside one empty disk.
- A first sketch had an empty voter repeat each slot that it heard proposed, and counted whole disks in any incarnation. That leaves the fork of `TestR14OldDisksInTurnCannotReviveARestartsLeader`, in which only one disk is ever bad.
- The roll call takes longer than a takeover. Crediting that time to the new leader as progress also halved the voters' patience again. With 300 ms round trips and a short patience, one random seed then never finished a ballot. `TestR14RestartOutlastsAShortPatience` is that case.

**Second reading.** No lost write was found, by reading or in new seeds of `TestMinoritySeeds`. Seed 701150 made no progress: a slow restart of five voters chose a removal from its tail, which left three disks of four.
That needs `perch recover`, as the nodes said, but the simulated operator had looked only once, before it. It now goes on looking, within the same time limit, and `TestR14RestartThatChoosesARemovalCanBeRecovered` is the scenario.
The mutant `R14/one_more_than_a_majority` is held by a fork in the simulator again, and the two inits that share a voter are back beside those that share a reader.

**Third reading.** The change to the simulated operator is as strict as before. The cluster has the same 30 s in all, and the operator steps in at most once, and only in the same state of the disks.
