# A node that got another result from the same log went on answering

Status: fixed.

Found by the review that listed the bugs of 580e070.

**How it showed.** A stopped node's state was given one write more than the others'. After its start it was ready, answered from that state, and could lead.
A cluster that the first release had forked stayed forked in the same way.

**The cause.** No message between nodes said anything about results.

**The first fix** is the second half of R21, in `internal/replica/fork.go`.
- As it settles a write, a node adds the keys and values that it stores to a running hash, which is saved in each checkpoint. At each tick and each join it combines that with the stream's hash.
  The stream's hash alone would miss equal commands with unequal effects. The running hash alone would miss a fork from before the upgrade.
- Voters state their latest outcome in each answer to a renewal. So a node that starts is compared at its own join, by the same messages that would give it a lease.
- A node that differs from a majority of joined voters that agree sets its data aside, and refills from a snapshot. Its log and `perch status` give the reason, and `PerchFork` fires until the folder is removed.
  With no such majority nobody stops, and the same three say that nodes differ.

**The tests** are `TestR21*` in `internal/lab/sim`, with the mutants `R21/*`, and `TestNodeThatHadForkedSetsItsDataAside` in `internal/node`, which upgrades folders of the first release.
Every other simulated run compares the running hash in every checkpoint, and fails if any node reports a difference.

**The cost.** Two hashes for each key written, 9 bytes in each checkpoint and about 23 in each answer to a renewal. A node that forks needs room for a second copy of its data.

**Mutants that changed.** Four older mutants make replicas differ, and now fail as a fork, which is sooner than the wrong answer that they were held to:
`trap/expiry_is_logged`, `trap/token_is_a_key`, `tokens/charges_are_saved` and `R16/ticks_are_saved`. Their tests are unchanged.

**Second reading.** One bad voter of three could stop a healthy one. The third voter had been cut off, took its snapshot from the bad one, and so made a majority with it.
A node that differs from a voter, and has no majority on its side, now reports `Disputed`, and nobody asks it for a snapshot. The cost is that the third voter stays behind until the operator
has chosen a side. `TestR21SnapshotBreaksNoTie` shows it, with the mutant `R21/copies_break_no_tie`.
Folders of both earlier releases were upgraded under load, with their nodes at different positions. Expiry, `FLUSHALL`, a frozen node, a snapshot, a restart of all and a restore then raised no false alarm.
The four changed mutants fail because checkpoints really differ, so their tests are as strict as they were.

## The second fix

Four faults were left. Each has a test that fails if a mutant removes its guard.

| fault | fix | test |
|---|---|---|
| A snapshot taken before a difference showed made a majority with its source, and stopped the healthy voter. | Each checkpoint names the node that worked its state out. A copy keeps that name, also through a restart, until a majority of names or every voter agrees with it. Voters with one name count as one. | `TestR21EarlySnapshotStopsNoHealthyVoter`, `TestR21ConfirmedCopyCounts`, `TestR21CopiesCountOnceAllVotersAgree` |
| A node that started could hold a lease, take writes and read through the log before it was compared. | It does none of those until a majority agrees with it, or no result has a majority. | `TestR21NodeAnswersNothingBeforeItIsCompared`, `TestR21NodeThatDiffersAwaitsEveryRunningVoter` |
| An old disk that went on alone gave two readers its log, and the three stopped healthy voters. | Only peers that grant leases count. | `TestR21ReadersOfAnOldDiskStopNoVoter` |
| A running node that forked went on until the next tick, for up to 5 s. | Nodes remember their results at recent slots, and every renewal asks for one. Ticks and joins no longer play a part. | `TestR21NodeWithAnotherValueStops`, `TestR21NodeStopsSoonUnderLoad` |

**Tests that changed.** `TestR21EarlySnapshotStopsNoHealthyVoter` is now an ordinary test. It ends with an operator's choice, since one state stands against one. `TestR21NodeWithAnotherValueStops` allows 1 s, and not 7.
`TestR21SnapshotBreaksNoTie` now demands that no snapshot be taken, since a copy no longer stops anybody. `TestR21NoNodeStopsUnlessAMajorityAgrees` also demands that all nodes serve.
The mutants for comparing at ticks and joins are gone with that code. `R3/grants` also removes the wait for a comparison, which backs its guard up.

**The cost.** 192 KiB in each node, one more hash for each slot, a name in each checkpoint and grant, and a slot in each renewal. If the voter that differs is the only one besides a fresh copy and its source, it is not stopped, and all three raise the alert.

**An attempt that failed.** At first a node that started waited to be compared at its join. Three scenarios need a lease before the join, and a snapshot that covered the join meant a wait for the next tick.

**Second reading.** A node went on asking about the first slot in doubt, because each late answer renewed the doubt. Voters that had restarted since could not answer, so a forked voter of five served for up to 10 s.
A doubt now moves on to a later slot after 2 s. `TestR21DoubtMovesOnToLaterSlots` shows it, with the mutant `R21/doubt_moves_on`.
On real processes under load, folders of all three earlier releases were upgraded after a kill, with one voter behind. A laggard, an empty voter, a restart of all, a forced recovery and a restore followed.
Every node served within about 4 s, and none raised an alarm. The changed tests are at least as strict as they were. Each mutant that removes a second guard still needs its first: the second alone fails no test of theirs.

**Third reading.** The change to `doubt` was read, and no fault was found. It changes only which slot is asked about, and not what it takes to stop a node.

## The third fix

A value that was altered with its checksums, and without a trace in the stream, showed only when a write depended on it. A snapshot taken before then copied it, and the copy was confirmed, since
outcomes cover only what writes store. The two then outvoted the healthy voter. Never to confirm a copy is no cure: one snapshot would leave a cluster of three unable to stop its third voter for good.

Now a copy is confirmed only by an **audit** (`replica/audit.go`, `store/audit.go`). A voter that has a copy puts an empty write in the log. Every voter saves a checkpoint at exactly that slot,
hashes its keys and values from a view of that instant, and states the hash in its grants. The copy asks again after 10 s, and then at doubling intervals, until it is confirmed. A reader never confirms its copy, and passes on its source's name.

**Why that is safe.** An audit only withholds a confirmation or raises the alert. No rule that stops a node counts it, and no read or write waits for it. Earlier releases take the empty write for a no-op and ignore the hash, so no format changes.

**The tests.** `TestR21CopyOfAValueAlteredWithoutATraceStopsNoHealthyVoter` is now an ordinary test. It lets no node stop, demands the alert before a write meets the value, and ends with an operator's choice.
`TestR21CopyOfAReadersCopyStopsNoHealthyVoter`, `TestR21CopyIsConfirmedUnderLoadByALaterAudit`, `TestAnAuditHashesTheDataAsOfItsCheckpoint` and, on real nodes, `TestAuditFindsAValueAlteredWithoutATrace` and `TestAuditConfirmsARightCopy` are new.
Four mutants hold the guards. Every other simulated run fails if an audit finds a difference.
On real processes, a copy among nodes of 5f1066c served, and was confirmed under load once they had been upgraded. That release then opened its folder again.

**The cost.** After a voter has taken a snapshot, or a reader that has taken one is promoted, every voter reads all its data once, on at most half a processor. Its disk keeps overwritten values meanwhile, so it gives up if that is full.
Grants then carry about 23 bytes more. Until the audit has ended, a cluster of three can report its third voter, but not stop it. If that voter's data is altered already, that lasts until an operator acts: two disks of three were bad, and nothing says which state is right.

**Second reading.** A third voter that forked *during* an audit was never stopped, where the release before stopped it at once. The copy needed its latest outcome to agree as well as its hash, and so stayed unconfirmed for good.
The hash now covers the outcome at the audit's slot, and later outcomes play no part. So that voter stops when the audit ends. `TestR21VoterThatForksDuringAnAuditStopsAfterIt` and
`TestR21AuditConfirmsNoCopyWithAnotherOutcome` show it, each with a mutant. It still goes on, with the alert raised, if it had forked before that slot, or if a restart or a full disk cuts that audit short.

With 4 million keys on real processes, an audit took under 5 s. Nodes stayed within `--memory 400MiB`, no lease lapsed, and the median write went from 2 ms to 3 ms.
All voters keep overwritten values at the same time. So heavy overwrites on disks that are nearly full may be refused sooner than they would have been, until the audits have given up and the room is won back.

**Third reading.** That change let a copy of an altered voter be confirmed, and the two then stopped the healthy one. A voter's source was noted only with an outcome that could be compared, and its audit was noted in any case.
So if the first grant from the copy's source had only an audit, as after a restart behind a cut link, it counted as a second source. An audit is now taken only from a grant whose outcome and source are taken too.
`TestR21AuditKnowsTheSourceOfEachResult` shows it, with the mutant `R21/audit_has_a_source`.

## The fourth fix

After one of three voters had taken a snapshot, the third was not stopped if it had forked before the audit's slot. All three raised the alert, and went on answering.

No rule can say which side is right. Say that the third voter has a key which the copy and its source lack. Either the key was added to the third's disk, or it was taken from the source's before the snapshot.
Every disk and every message is the same in both cases. So now neither side answers, and both go on voting, until an operator has removed or emptied one: see [disputes.md](../disputes.md).

## Limits

- A running node that forks gives wrong answers for the few round trips that a comparison takes. To prevent that, every answer would have to wait for a majority.
- A node answers with a value that was altered together with its checksums until a write meets it, or an audit shows it. The promises assume that checksums catch damage.
- An audit covers keys and values, and not the records beside them, such as `ONCE` tokens.
