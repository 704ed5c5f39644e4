# Late promises of dead incarnations counted in a restart, and forked the log

Status: fixed.

Found by the review that listed the bugs of 580e070.

**How it showed.** In the simulator, with messages only delayed or dropped. Two voters of three promised a restart's ballot, and each then lost its disk and was rebuilt, one after the other.
They acknowledged a write. Their promises arrived seconds later, and the ballot's owner ordered another write in the same slot.

**Cause.** Under a restart's ballot a whole disk counted "in any incarnation", whenever it had spoken. But only a minority is bad *at one instant*, and words from different times can all come from bad disks.
Votes had the same flaw as promises, and so would a late word that a node is empty.

**Fix.** The owner enrols one incarnation of each voter. Each must then answer a renewal that was sent after the last was enrolled, so all were running at one instant. Only those incarnations count under that ballot.
If another appears, the owner starts a new ballot. No message changed: every node already answers renewals. `paxos/roll.go` has the argument.

**Tests.** `TestR14LatePromisesOfRebuiltVotersCannotUndoAWrite`, `TestR14OldDisksInTurnCannotReviveARestartsLeader` for votes, `TestR14LateWordOfAnEmptyVoterDoesNotCount`, and `TestRollNeedsAllAtOneInstant`. Each has a mutant.
The first restarts one voter more than the script that found the bug, since a node now also ignores a process that it has seen outlived. Without the roll it still forks.
`TestR14OldDiskOfAClusterOfOneListensFirst` now has slower links, or the roll call alone would outlast them and its mutant would survive.
The roll call also moved the simulator's draws, and four other mutants had been caught by luck. `mended/sparse_writes` now has a unit test, and `R14/checkpoint_follows_the_era` a script that lets the last reports arrive.
`work/floods_resume_slowly` and `work/a_costly_user_has_its_own_chain` still stall the other user for over 2 s, and that now counts without a timeout. No test's limit changed.

**Cost.** A restart from disks, and the founding of a cluster, take up to a round trip and 50 ms more. Until a majority has joined, the others learn what is chosen from the ballot's owner alone.

**Rejected.** The owner could ignore the incarnations that it has seen replaced in the log. That misses those that never joined, and promises that it already holds.

**Second reading.** The script that found the bug now stops early, also in its control, because the second voter ignores the late report of a process that it has seen outlived. With that rule taken out, the same 11 seeds as before reach the end of that script, and none forks.
The adapted test differs only in restarting that voter first, and it also fails if no seed reaches its end. The Spin model never covered restarts from disks, and says so.
