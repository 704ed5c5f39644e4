# A rollback of the voters' disks loses a write that a reader still has

Status: fixed. Until that reader returns, the voters [cannot know](../../docs/guarantees.md#what-no-system-can-avoid).

Found by a review of the journal, and shown on real processes by a tester of the known faults.

**How it showed.** All voters started on earlier copies of their folders, and a reader with a later write started 8 s after them. Every node answered with the old value, and the reader set its data aside.

**Cause.** The restart wrote its own entries in the lost slots. The reader's log then differed from that of a running majority, and R21 had only one verdict for that.

**Fix.** The voters stop instead, and keep their data, as the reader does. `perch backup folder` saves the reader's state, and `perch recover --keep` accepts the loss. The rule is in `fork/restarts.go`.

A stray or damaged reader must not be able to stop a healthy cluster, so the voters judge by what they know themselves. Each notes in `FINDINGS` where a restart began, and which readers it has not yet seen follow it. A reader stops them only if all of this holds:

| condition | it rules out |
|---|---|
| It was a member at that restart, and has not followed it since. | Any folder that is put in later. Once all readers are back, no reader has this power. |
| Its log is the voters' up to the restart, and has chosen something else there. | A fork at a takeover, a copy of the running cluster, damage |
| The voters are those of that day. | A reader that followed an old disk from before a change of voters, which is within the promises |
| The era is the same, and no operator has kept this side. | A loss that was accepted, also when a second reader shows it later |

If the reader has a change of members that the voters lack, its signatures are judged first, since they may stop an old side for good. A reader now gives way only to voters whose reports say that they hear it. Otherwise it could empty itself before they had seen its log.

**Rejected.**
- To have a restart wait for readers, even for a while. One that is down would delay every restart, and one that came later would still be overruled.
- To go on with the reader's log by ourselves. The voters may have acknowledged writes since, so either choice loses some.
- To let the reader judge. It cannot tell a restart from a takeover, since an author is a hash.

**Wrong guesses.**
- We first took `Report.MembersVersion` as the sign that a voter had heard of another log. It is zero in a cluster whose members have never changed, so forked readers waited for ever.
- A voter that crashed just after its stop came back without the restart's slots as chosen. After `--keep` it followed the reader, while others did not, and the voters forked. The vote now says that such a restart is chosen.
- A tester found that a reader whose lost slots change the members emptied itself in 6 runs of 16: the voters heard it, but still waited for its signatures. It now gives them 2 s.

**What stays.** Clients get old answers until the reader returns. A reader that was added after the copies is no member to the voters, and [needs their signatures](reader-added-after-the-copies-is-overruled.md). A reader's disk must know the slots to be chosen. A checkpoint may stay unsynced for long, so a reader notes that in its vote once a second, and a crash leaves out only the last second. After a change of voters, or 64 changes of leader, it sets its data aside as before, and raises the alert.
A reader that ran in a copy of the stopped cluster, and comes here before the true one has, leaves the same disks as a rollback, and does stop the voters. Voters of 0.11 ignore the stop, and a reader of 0.11 may set its data aside all the same, where `perch backup folder` still reads it.

**Cost.** In a cluster with readers, a restart from disks writes `FINDINGS` a few times. A reader syncs its log up to once more in a second. A forked reader that most voters hear only through a relay keeps its data and serves nothing, until a link is mended. No message has changed, so it needs no feature level.

**Tests.** `sim/overruled_reader_test.go`, `fork/restarts_test.go`, and ten mutants. They replace `sim.TestARollbackOfAllVotersLosesOnlyTheLaterWrites`, which demanded the old values.
Four older scenarios had such a node outvoted at once: `TestR21NodeReturnsAfterAMajorityWasRolledBack`, `TestR21ForkedNodeThatHearsNoMajorityAnswersNothing`, `TestR21AStaleReaderStopsNoClusterThatWasRolledBack` and `TestR21AMajorityThatWasRolledBackOutvotesALaterVoter`.
Each now first demands the stop and accepts the loss (`acceptLossShownBy`), and then goes on as before.
