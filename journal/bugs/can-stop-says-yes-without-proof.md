# `--can-stop` and `member remove` agreed, and the cluster stopped

Status: fixed.

Found by a tester of the operator's tools, on real processes.

**How it showed.** In two ways, each in 3 runs of 3, and with `member remove` too.
- One voter's disk hung. It applied the log from memory, and so was ready with no lag. Another voter was allowed to stop, and every write then got `UNKNOWN`.
- One voter was down, and the other two reached each other only through a reader. That reader was allowed to stop.

**Cause.** The check said yes unless it knew an objection, and at once for a node outside the replicas. `member remove` had a count of its own, which also counted a voter that was shutting down. `member promote` had none.

**Fix.** `majority.Check` is the one rule, and `admin/prospect.go` gathers its evidence for all three commands. The command notes the highest slot that any voter has, and then has each voter try its links and propose an empty write.
A voter counts once it has synced a later slot. The node that takes a change of members runs the same function on what it can see, since an order may wait long in a paused node's socket.

| option | outcome |
|---|---|
| Compare each voter's synced slot with the leader's | An idle cluster hides a hung disk. It remains the rule while all voters run 0.11 or earlier. |
| Wait until the empty write is applied, and take its slot | That holds the admin port's one turn for a write's time, or for 3 s when no majority syncs. |
| A new kind of write | It would need a feature level, and an upgrade is when the check matters most. A repeated offer of the build's level changes nothing in any release. |
| Demand readiness, keepers and room for a removal too | It would forbid the repair of a cluster whose disks are full, or that has lost keepers in two replicas. Only a stop needs voters that can vouch for a return. Room counts for a removal only while a majority has some. |

**Tests.** `cluster.TestAVoterWhoseDiskHangsDoesNotCount`, `TestAReaderThatIsTheVotersOnlyRelayMustStay`, `TestAReaderWhoseDiskHangsDoesNotBecomeTheSecondVoter` and `TestFullDisksKeepNoVoterFromBeingRemoved` fail on 0.11.
`TestWritesGoOnAfterWhateverTheOperatorWasAllowed` draws faults of links and disks, and fails there on 4 seeds of 24. The older tests asked a survey alone, and now ask the whole command.

**Cost.** Each question adds one empty slot for each voter, and a refusal for a disk takes 2 s. `member remove` and `promote` now need the admin ports of a majority of the voters that will be, where the leader's and those of a present majority were enough.
