# A recovery on an old disk could lose a write even if it failed

Status: fixed.

**The last fix** removed the cause. A recovery now [seals, stages and commits](../recovery-by-seal-and-commit.md), and no log changes until every founder has the whole plan. There is nothing left to rescue, so the rescue and its limit of 16 MiB are gone.
`TestR14FailedRecoveryWithAWriteOfItsOwnLosesNoWrite` and `TestR14FailedRecoveryThatMissedMuchLosesNoWrite` are ordinary tests. A recovery that *commits* on an old disk still loses what that disk lacks, even if its command then dies:
see [what no system can avoid](#what-no-system-can-avoid).

The rest of this page is about the recovery that was replaced. Its tests and mutants may have gone with it.

Found by the developers, who had noted it before this list of bugs was begun.

**How it showed.** Two voters of three, B and C, acknowledge a write, and crash before C's disk knows that it is chosen. B comes back on an old disk. `perch recover` with A and B proposes another value for that slot, and fails.
A second recovery uses A and C, whose disks are good, and the write was lost without a word.

**The cause.** The second phase 1 takes A's value, which has the higher ballot. It must: in another history every disk is good, only C ever had the write, and B has seen A's value chosen.
A and C hold exactly the same in both. If A still led the first attempt, there was not even a second phase 1. C simply followed, and was overwritten.

**The fix** does not choose between the two values. It keeps both (`paxos/rescue.go`).
- Until an era has a chosen slot of its own, its leader orders nothing new but no-ops. Joins and clients' writes wait.
- A voter that holds slots beyond those kept does not follow an attempt that has ended its phase 1. A new attempt starts, and hears it.
- If a promise holds all the writes that phase 1 found and more, the leader orders the rest again, after the no-ops.
- A node that overwrites or voids a client's write of another era first adds it to `data/DISPLACED`, and logs a warning. That also covers recoveries that succeed on an old disk.

**Why that is safe.** A rescued write keeps its origin and its number. If it was never acknowledged, the leader does only what a late copy of the origin's own message would make it do, and that may come at any time.
So the rules for `ONCE`, `WATCH`, fences, expiry and a connection's order meet nothing new. If it was acknowledged, only no-ops have come before it, so it finds the state that it found the first time.
A log that parted from the cluster's at a slot that is known to be chosen is never rescued, so no lost write comes back after later ones.

**The tests.** `TestR14FailedRecoveryOnAnOldDiskLosesNoWrite` is now an ordinary test, with three more cases. `TestR14RescuedWritesApplyOnce`, `TestR14DisplacedWritesAreKept`, `paxos.TestDisplaced` and `store.TestDisplacedWritesOutlastRestarts` are new.
Each part of the fix has a mutant. `R14/leftovers_before_void_slots` now also removes the rescue, without which its test passed. `R14/promise_vouches` may now fail as a lost write, as well as by a fork.

**The cost.** One more round trip and sync in each forced recovery. A voter that comes late to a failed attempt waits a second or two for a new one. The file grows until an operator removes it.

**An attempt that failed.** At first the leader dropped the joins that came too early. They were repeated only after the voters had given up on the ballot, so a recovery beside a deaf voter never ended. It now holds them.

**Second reading.** The good voter could still be overwritten without a phase 1, in two ways. Both lost the write, and both are mended in `wouldOverwrite`.
- If the failed recovery had got an earlier write of its tail chosen, its era counted as more than an attempt. C then followed it unasked, and its leader, still running, sent the no-op.
  Half of 400 random timings lost the write, and now none does. The wait now lasts until the era has written. See `TestR14RecoveryThatChoseOnlyItsTailLosesNoWrite`.
- C took the word of B, which had received nothing, that phase 1 was not over. Only the leader's word now counts. See `TestR14OnlyItsLeaderInvitesToAnAttempt`.

An attempt also gives way now to a consenting voter that waits like this, if no majority has received its first slot. It could otherwise stand for ever beside a B that receives nothing.
At first it gave way in any case, and a recovery on slow disks beside a late voter never ended. That test, `TestR14SlowRecoveryIsLeftAlone`, also found an older fault:
with syncs of about 0.53 s, the leader of an attempt found itself slow and started another, every second. It no longer does.
The cost: while the leader of such a failed recovery runs on, C's return no longer restarts the cluster, and the command must be run again.
A recovery in which the old disk takes part can still take effect without C's promise, if C consents too late for its phase 1. The next section covers that.

With good disks, 600 seeds failed a recovery and then ran another, under the simulator's usual traffic and with joins and changes of members in flight. About one in six of a sample rescued writes. None gave a wrong answer, and no second recovery was stranded.
On real processes 100 ms apart, a recovery was failed by killing B just after its promise. The next one rescued six acknowledged `INCR`s once each, and a retry of the one under `ONCE` got its first reply.
`data/DISPLACED` is in a folder that only the node's user can enter. Each recovery can add the unchosen tail to it, and nothing else does.
The simulator judged a node that set its data aside by the voters of the longest log, even a lost one. `TestSettingAsideIsJudgedByTheLogThatWentOn` shows that, and it is mended.

**Third reading.** `wouldOverwrite` knew the leader by its name alone. A leader that has restarted hears of its own lead from a follower, and its report then looks like one from phase 1.
C followed on that word, took the no-op from the follower, and the write was lost in a recovery on good disks. Only the process that began the attempt now counts.
`TestR14RestartedLeaderInvitesNobody` shows it, with the mutant `R14/restarted_leader_invites_nobody`. It also judges `R14/only_the_leader_invites` now, which its first test caught in only 27 seeds of 64.
The cost above grows a little: the command must be run again for as long as the voters remember who led the failed recovery, which they do until all of them have been down at once.

With good disks, 300 seeds of three and five voters crashed under traffic, interrupted a recovery, and brought stragglers back for another. None lost a write, set data aside or stranded a node.

**Fourth reading.** We killed the old disk at random steps of its recovery, and then ran up to four more on good disks, striking their nodes too. That and a reading of the code found three more ways to lose the write. Each is mended, and has a mutant.
- A rescue of over 256 KiB went in several messages. C voided its writes on the first, and the leader could die before it had saved the rest. A rescue now goes in one message, which its receiver saves in one step.
  See `TestR14RescueThatFailsLosesNoWrite`. The cost is a message of up to 32 MiB, and only until an era has written. [On a narrow link that used to slow a recovery](recovery-on-a-narrow-link.md).
- Voters that had never restarted could be a majority as soon as the second recovery had brought them into one era. They then took over under an ordinary ballot, which rescued nothing. Six seeds of 500 lost the write so.
  Every phase 1 now rescues until its era has written. That is safe for the reason above, which does not depend on the kind of ballot. See `TestR14OrdinaryTakeoverRescuesToo`.
- `perch backup folder` on A and C took the no-op, and left the write out without a word. It now rescues too, and has no limit of size. See `TestSalvageRescuesWhatAFailedRecoveryMissed`.

After those mends 1,200 more seeds lost nothing. In one, a voter had learned from a reader that the write was chosen in its first slot, while the others rescued it. Their logs then really differ, so that voter could not help a later recovery, and said so.

Two suspicions about stuck recoveries proved true, on good disks.
- The leader of a stuck attempt left the next one to a follower with an earlier name, which cannot see that it is stuck. It now starts that itself. Any consenting voter may start an attempt, and the names only break ties.
  See `TestR14StuckRecoveryGivesWayWhoeverLeads`.
- A voter whose disk hangs holds up a recovery until it is stopped, and nothing said which voter that was. We kept the wait, since the operator named that disk and it may have the last copy of a write.
  The command and `perch status` now name it after 3 s. See `TestR14RecoveryNamesTheDiskThatHangs`.

## What no system can avoid

A recovery on an old disk may take effect although its command fails, and it then loses what it would have lost by succeeding. Take any system that lets two voters of three go on.

1. In history X all disks are good. C alone holds `INCR k`, which nobody acknowledged. A and B recover, and acknowledge another `INCR k` with the reply 1. The message that says so to the operator is lost, and B dies.
2. History Y is the same, but B and C had acknowledged the first `INCR k` with the reply 1, and B came back on a disk from before it.

A and B cannot tell the two apart, so they answer 1 in both. In Y two increments have then both returned 1, and no later recovery can put them in one order. To avoid Y, A and B would have to refuse in X too,
and so never go on without C. That is what the cluster does until an operator runs the command. [guarantees.md](../../docs/guarantees.md) lists this as an assumption.

Nor does it help if no client has had an answer. In X, a later recovery with A and C must keep the second `INCR`. So A must have saved something that makes them prefer it, before the reply leaves.
Let B die and A restart just then. Nothing was acknowledged and the command has failed, and yet in Y the first `INCR` is lost. A fix can only move that moment.

Perch takes that step when the recovery's first slot is chosen. That is a few round trips, and up to 2 s, before it can answer a client.

The same holds for a fresh copy of the disk of a voter that still runs. Say that B and C run behind a cut, and that A is recovered with a copy of B's disk. The two see exactly what they would if B had restarted and C were dead,
so they must go on. B and C are a majority that never stopped, so they go on too, and the copy lacks their votes. In the simulator that forked the log in 4 of 4 seeds, as it did at 9c4e987. Turn a machine off before you recover with a copy of its disk.

## What remains

In two cases the write is lost one round trip sooner than that, when the failed recovery's leader has saved its proposals. The write is then in C's file. Both tests are expected to fail.

- The first recovery found another write for that slot, which a deposed leader had left with A. That one may be chosen, and the acknowledged write would then find another state than it did. A `SET NX` could fail,
  and the writes that its client made on the strength of it still apply. So we rescue none, and a backup from both folders lacks it too. See `TestR14FailedRecoveryWithAWriteOfItsOwnLosesNoWrite`.
- C's promise carries 16 MiB at a time, and only that much is rescued. A backup from the folders has it all, if it is made before the second recovery. See `TestR14FailedRecoveryThatMissedMuchLosesNoWrite`.
  C cannot simply send everything: a link queues only 64 MiB, and its tail may be longer.

**An attempt that failed.** We made phase 1 refuse in both cases, if it would drop a client's write in favour of a forced ballot's proposal. Neither test then lost its write, and 600 seeds on good disks still recovered.
But A and C can hold just the same when every disk is good and neither write was acknowledged. The refusal then stranded them, in 4 seeds of 4, against the promise that any majority of good disks goes on.
We took it out, and kept that history as `TestR14RecoveryGoesOnPastTwoUnacknowledgedWrites`. A flag to override it would only ask the operator again whether a disk was old.

So the first case can be closed only by preferring C's write in both histories. A recovery would then take back a slot that B may have seen chosen. That would break the rule that all logs on good disks are prefixes of one,
on which every later recovery rests, and would gain one round trip. We did not build it.
