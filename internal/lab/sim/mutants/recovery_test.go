package mutants

func init() { table = append(table, recoveryMutants...) }

// withoutProof sets data aside on hearing of any era that may lack it, as the first release did.
var withoutProof = patch{"replica.Replica.meet", `compared && isReplaced`, `(compared || true) && !mayFollow(&own, report)`}

// withoutDigests compares logs by their eras alone.
var withoutDigests = patch{"replica.contains", `ofNode != 0`, `false`}

// withoutBranches forgets where a log left its earlier eras.
var withoutBranches = patch{"replica.Replica.branches", `r.highestApart(anyApart) == nil`, `true`}

// withoutAuthors is a log of the first release, whose leftovers nothing can void.
var withoutAuthors = patch{"paxos.differ", `a != b`, `false`}

// withoutRescue gives up the writes that no-ops of another era displace.
var withoutRescue = patch{"replica.Replica.takeOver", `!r.eraHasWritten(r.log.Chosen())`, `false`}

// keepsLeftovers sets a node aside rather than void its unchosen entries.
var keepsLeftovers = patch{"replica.Replica.meet", `r.mayGiveUpLeftovers(&own, report)`, `false`}

// onlyVotersConsent goes by what a node itself knows of the membership.
var onlyVotersConsent = patch{"replica.Replica.Recover", `r.empty() ||`, `r.empty() || !r.isVoter() ||`}

// withoutConsent counts disks that no operator has named.
var withoutConsent = patch{"replica.Replica.diskCounts", ` | wire.Consents`, ``}

// everyoneIsAnElder lets every node count every consenting disk under a forced ballot.
var everyoneIsAnElder = patch{"replica.Replica.isElder", `slices.Contains(r.takeover.elders, p.Peer)`, `slices.Contains(r.takeover.elders, p.Peer) || true`}

// forkBesideLosses is a fork in a run that accepts lost writes, and so compares no slots.
var forkBesideLosses = failure{"fork", `s: (violation|the saved states of|the log forks)`}

// forkOrLoss is for a chosen slot that is overwritten. Which of the two shows first is chance.
var forkOrLoss = failure{"fork or lost write", forkBesideLosses.pattern + `|` + wrongAnswer.pattern}

var recoveryMutants = []mutant{
	{"R14/failed_recovery_by_seeds", "sim.TestRecoverySeeds", wrongAnswer, []patch{withoutProof}},
	{"R14/set_aside_takes_proof", "sim.TestR14ForcedBallotThatNobodyHeardIsUndone", wrongAnswer, []patch{withoutProof}},
	{"R14/failed_recovery_is_undone", "sim.TestR14ForcedBallotThatNobodyHeardIsUndone", noProgress, []patch{
		{"replica.Replica.onBeat", `r.overtake()`, ``},
	}},
	{"R14/proposal_binds", "sim.TestR14ProposalOfAFailedRecoveryStaysInItsEra", forkBesideLosses, []patch{
		{"replica.Replica.unbound", `e.Ballot.Era.Tag() != parent`, `parent != parent`},
	}},
	{"R14/era_has_what_it_kept", "sim.TestR14EraHasWhatItKept", forkBesideLosses, []patch{
		{"replica.Replica.hasKept", `r.log.Chosen() >= r.lead.Ballot.Kept`, `true`},
	}},
	{"R14/named_incarnations", "sim.TestR14OnlyTheNamedIncarnationsCount", wrongAnswer, []patch{
		withoutConsent,
		everyoneIsAnElder,
	}},
	{"R14/an_elder_must_consent", "sim.TestR14ElderWhoseConsentHasLapsedDoesNotCount", wrongAnswer, []patch{withoutConsent}},
	{"R14/only_elders_choose", "sim.TestR14LateConsentBeginsANewEra", wrongAnswer, []patch{everyoneIsAnElder}},
	{"R14/latecomer_gets_a_new_attempt", "sim.TestR14RecoveryGoesOnAfterItsVotersRestart/nothing_chosen/third_stays_down", noProgress, []patch{
		{"replica.Replica.mustGiveWay", `r.hasLatecomer()`, `false`},
	}},
	{"R14/latecomers_beside_all_disks", "sim.TestR14RecoveryGoesOnAfterItsVotersRestart/nothing_chosen/third_returns", noProgress, []patch{
		{"replica.Replica.force", ` && !r.hasLatecomer()`, ``},
	}},
	{"R14/removed_owner_is_replaced", "sim.TestR14RecoveryGoesOnAfterItsOwnerIsRemoved", noProgress, []patch{
		{"replica.Replica.watchLeader", `!r.leaderMayForce()`, `false`},
	}},
	{"R14/replaced_elder_does_not_count", "sim.TestR14ReplacedElderThatConsentsAnewBeginsANewEra", wrongAnswer, []patch{
		{"replica.Replica.apply", `r.retireElder(e)`, ``},
	}},
	{"R14/namesake_ends_a_consent", "sim.TestR14VoterThatIsReplacedBeforeTheBallotDoesNotCount", fork, []patch{
		{"replica.Replica.noteNamesake", `r.life.consentUntil = 0`, ``},
	}},
	{"R14/namesake_on_receipt", "sim.TestR14ReplacedVoterIsOutBeforeItSeesTheJoinChosen", fork, []patch{
		{"replica.Replica.mark", `r.noteJoin(e)`, ``},
	}},
	{"R14/predecessor_ends_no_consent", "sim.TestR14AVoterKeepsItsConsentAtItsOwnPredecessorsJoin", noProgress, []patch{
		{"replica.Replica.noteNamesake", `slices.Contains(n.history.Processes, p.Incarnation)`, `false`},
	}},
	{"R14/namesake_in_a_snapshot", "sim.TestR14VoterThatLearnsOfItsReplacementByASnapshotDoesNotCount", fork, []patch{
		{"replica.Replica.checkMembership", `r.noteNamesake(wire.Peer{Node: self.Node, Incarnation: self.Incarnation})`, ``},
	}},
	{"R14/order_is_younger_than_a_namesake", "sim.TestR14OrderFromBeforeAReplacementGivesNoConsent", fork, []patch{
		{"replica.Replica.Recover", `seen.Mono <= r.life.namesakes.latestAt`, `false`},
	}},
	{"R14/command_notices_a_namesake", "sim.TestR14RecoverDoesNotRenewTheConsentOfAReplacedVoter/operator_says_no", fork, []patch{
		{"admin.Client.Recover", `len(doubts) > 0`, `false`},
	}},
	{"R14/unattended_command_stops", "sim.TestR14RecoverDoesNotRenewTheConsentOfAReplacedVoter/unattended", fork, []patch{
		{"admin.Client.Recover", `c.Unattended`, `false`},
	}},
	{"R14/known_namesake_costs_no_question", "sim.TestR14RecoveryGoesOnPastAPredecessorsJoin/known", noProgress, []patch{
		{"admin.Survey.knowsOf", `seen.Process == process`, `false`},
	}},
	{"R14/new_namesake_of_an_unknown_disk", "sim.TestR14RecoveryGoesOnPastAPredecessorsJoin/asked_again", noProgress, []patch{
		{"admin.Survey.doubts", `!confirmed.knowsOf(namesake)`, `false`},
	}},
	{"R14/own_process_costs_no_question", "sim.TestR14RecoveryGoesOnPastAPredecessorsJoin/remembered", noProgress, []patch{
		{"admin.Survey.doubts", `!slices.Contains(n.Processes, process)`, `true`},
	}},
	{"R14/command_names_a_replaced_voter", "sim.TestR14RecoverNamesAVoterThatWasReplacedEarlier/chosen", fork, []patch{
		{"admin.Survey.successors", `voter.ProcessesSince == 0`, `true`},
	}},
	{"R14/unchosen_join_is_a_sighting", "sim.TestR14RecoverNamesAVoterThatWasReplacedEarlier/in_the_tail", wrongAnswer, []patch{
		{"replica.Replica.sightings", `s.Slot > r.chosen.slot`, `false`},
	}},
	{"R14/history_is_saved", "sim.TestR14RecoverNamesAVoterThatWasReplacedEarlier/upgraded", fork, []patch{
		{"replica.Replica.join", `r.noteJoined()`, ``},
	}},
	{"R14/lost_history_is_no_unknown_past", "sim.TestR14RecoverNamesAReplacedVoterThatHasLostItsHistory", fork, []patch{
		{"machine.Boot.NextHistory", `b.SavedHistory`, `false`},
	}},
	{"R14/cut_log_is_a_doubt", "sim.TestR14RecoverNamesAVoterWhoseLogIsCut/at_once", forkOrLoss, []patch{
		{"admin.Survey.doubts", `n.LogIsCut`, `false`},
	}},
	{"R14/first_history_is_saved_at_once", "sim.TestR14AnUpgradedFolderSavesItsHistoryAsItJoins", wrongAnswer, []patch{
		{"replica.Replica.noteJoined", `n.history.Since == 0`, `false`},
	}},
	{"R14/unknown_past_raises_no_alarm", "sim.TestR14RecoverTrustsADiskThatHasRejoined/earlier_release", noProgress, []patch{
		{"admin.Survey.successors", `voter.ProcessesSince == 0`, `false`},
	}},
	{"R14/former_disk_raises_no_alarm", "sim.TestR14RecoverTrustsADiskThatHasRejoined/checkpoint_trails", noProgress, []patch{
		{"admin.Survey.successors", `max(voter.Chosen, voter.ProcessesSince)`, `voter.Chosen`},
	}},
	{"R14/history_keeps_the_last_to_join", "sim.TestR14RecoverTrustsADiskThatHasRejoined/crash_loop", noProgress, []patch{
		{"machine.Boot.NextHistory", `PastProcesses, PastProcesses+1`, `0, 1`},
	}},
	{"R14/promise_ends_at_a_join_in_the_tail", "sim.TestR14PromiseOfAReplacedVoterEndsAtTheJoin/in_the_tail", forkOrLoss, []patch{
		{"paxos.Recovery.Tail", `quorum == wire.Forced`, `false`},
	}},
	{"R14/promise_ends_at_a_chosen_join", "sim.TestR14PromiseOfAReplacedVoterEndsAtTheJoin/chosen", forkOrLoss, []patch{
		{"replica.Replica.takeOver", `r.discountUnaware()`, ``},
	}},
	{"R14/attempt_takes_consent", "sim.TestR14FailedRecoveryDrawsNoVoterAway", wrongAnswer, []patch{
		{"replica.Replica.meet", `r.consents()`, `true`},
	}},
	{"R14/displaced_writes_are_rescued", "sim.TestR14FailedRecoveryOnAnOldDiskLosesNoWrite", wrongAnswer, []patch{withoutRescue}},
	{"R14/only_no_ops_on_trial", "sim.TestR14FailedRecoveryOnAnOldDiskLosesNoWrite", wrongAnswer, []patch{
		{"replica.Replica.orderAll", `r.eraIsOnTrial()`, `false`},
	}},
	{"R14/late_voter_gets_a_phase_1", "sim.TestR14FailedRecoveryOnAnOldDiskLosesNoWrite/its_leader_runs_on", wrongAnswer, []patch{
		{"replica.Replica.wouldOverwrite", `attempt.Flags.Has(wire.Leading)`, `false`},
	}},
	{"R14/trial_outlasts_the_tail", "sim.TestR14RecoveryThatChoseOnlyItsTailLosesNoWrite/its_leader_runs_on", wrongAnswer, []patch{
		{"replica.Replica.wouldOverwrite", `attempt.Flags.Has(wire.EraWritten)`, `exists(lead.Ballot, attempt.Chosen)`},
	}},
	{"R14/only_the_leader_invites", "sim.TestR14RestartedLeaderInvitesNobody", wrongAnswer, []patch{
		{"replica.Replica.wouldOverwrite", `lead.Leader != from.Peer`, `false`},
	}},
	{"R14/restarted_leader_invites_nobody", "sim.TestR14RestartedLeaderInvitesNobody", wrongAnswer, []patch{
		{"replica.Replica.wouldOverwrite", `lead.Leader != from.Peer`, `lead.Leader.Node != from.Node`},
	}},
	{"R14/restarted_voter_invites_late", "sim.TestR14RecoveryThatChoseOnlyItsTailLosesNoWrite/the_other_voter_restarts", wrongAnswer, []patch{
		{"replica.Replica.wouldOverwrite", `!r.stalled(from.apart)`, `false`},
	}},
	{"R14/restarted_voter_invites", "sim.TestR14RestartAfterAFailedRecoveryLosesNoWrite", noProgress, []patch{
		{"replica.Replica.wouldOverwrite", `!r.stalled(from.apart)`, `true`},
	}},
	{"R14/slow_attempt_is_not_stuck", "sim.TestR14SlowRecoveryIsLeftAlone/750ms", noProgress, []patch{
		{"replica.Replica.mustGiveWay", `r.trialIsStuck()`, `r.eraIsOnTrial()`},
	}},
	{"R14/slow_leader_keeps_its_attempt", "sim.TestR14SlowRecoveryIsLeftAlone/530ms", noProgress, []patch{
		{"replica.Replica.forcedBallotFailed", ` && r.leader == nil`, ``},
	}},
	{"R14/late_voter_ends_an_attempt", "sim.TestR14RecoveryThatChoseOnlyItsTailLosesNoWrite/both_run_on", noProgress, []patch{
		{"replica.Replica.mustGiveWay", `r.countVoters(r.awaitsAnotherAttempt) > 0`, `false`},
	}},
	{"R14/rescued_writes_find_their_state", "paxos.TestDisplaced", unitTest, []patch{
		{"paxos.Displaced", `startsWith(theirs, writes)`, `len(theirs) >= len(writes)`},
	}},
	{"R14/lost_log_is_not_rescued", "paxos.TestDisplaced", unitTest, []patch{
		{"paxos.Displaced", `Merge(promises, log, chosen)`, `Merge(promises, nil, chosen)`},
	}},
	{"R14/rescue_is_one_message", "sim.TestR14RescueThatFailsLosesNoWrite", wrongAnswer, []patch{
		{"replica.Replica.restOfRescue", `e.Branch == nil`, `true`},
	}},
	{"R14/ordinary_takeover_rescues", "sim.TestR14OrdinaryTakeoverRescuesToo", wrongAnswer, []patch{
		{"replica.Replica.takeOver", `!r.eraHasWritten(r.log.Chosen())`, `r.eraIsOnTrial()`},
	}},
	{"R14/stuck_leader_starts_the_next_attempt", "sim.TestR14StuckRecoveryGivesWayWhoeverLeads", noProgress, []patch{
		{"replica.Replica.force", `r.mustGiveWay()`, `false`},
	}},
	{"R14/salvage_rescues", "sim.TestSalvageRescuesWhatAFailedRecoveryMissed", wrongAnswer, []patch{
		{"replica.Merge", `paxos.Displaced(promises,`, `paxos.Displaced(nil,`},
	}},
	{"R14/displaced_writes_are_kept", "sim.TestR14DisplacedWritesAreKept", wrongAnswer, []patch{
		{"paxos.Log.noteDisplaced", `!IsVoid(e)`, `false`},
	}},
	{"R14/slots_without_authors_prove_nothing", "sim.TestR14VoterWithALostWriteOfAnOlderReleaseStaysApart", forkBesideLosses, []patch{
		{"replica.keptFrom", `node.Chosen > b.Kept`, `false`},
	}},
	{"salvage/forced_ballot_may_have_served", "replica.TestMergeSeesWritesUnderAForcedBallot", unitTest, []patch{
		{"replica.hasServed", `joined[e.Origin]`, `false`},
	}},
	{"R14/kept_by_a_child", "replica.TestLogsAgreeAsFarAsTheirErasKeptThem", unitTest, []patch{
		{"replica.keptAlike", ` || ofB == a.Era.Tag()`, ``},
	}},
	{"R14/kept_by_the_guide", "replica.TestLogsAgreeAsFarAsTheirErasKeptThem", unitTest, []patch{
		{"replica.keptAlike", ` || ofA == b.Era.Tag()`, ``},
	}},
	{"R14/digests_after_a_removal", "sim.TestR14RecoveryThatChangesTheVotersStrandsNobody", noProgress, []patch{withoutDigests}},
	{"R14/digests_after_a_promotion", "sim.TestR14RecoveryThatFindsAPromotionStrandsNobody", noProgress, []patch{withoutDigests}},
	{"R14/digests_after_a_late_removal", "sim.TestR14LateRemovalLeavesTheEraItsMajority", noProgress, []patch{withoutDigests}},
	{"R14/digests_after_a_rival", "sim.TestR14RivalRecoveriesDoNotSplitTheVotersInHalf", noProgress, []patch{withoutDigests}},
	{"R14/digests_after_a_sleep", "sim.TestR14VoterThatSleptThroughTwoRecoveriesFollows", noProgress, []patch{withoutDigests, withoutBranches}},
	{"R14/entries_of_an_ancestor", "sim.TestR14SleeperWithUnchosenEntriesKeepsItsData", wrongAnswer, []patch{
		{"replica.Replica.eraFlags", `r.eraHasWritten(r.log.Chosen())`, `false`}, keepsLeftovers,
	}},
	{"R14/attempt_is_no_ancestor", "sim.TestR14ProposalOfAFailedRecoveryStaysInItsEra", forkBesideLosses, []patch{
		{"replica.Replica.eraFlags", `r.eraHasWritten(r.log.Chosen())`, `true`},
	}},
	{"R14/lineage_is_saved", "sim.TestR14VoterThatWasAheadStandsIn", noProgress, []patch{
		{"replica.ledger.checkpoint", `Lineage: l.lineage`, `Lineage: nil`},
	}},
	{"R14/digests_must_match", "sim.TestR14VoterReturnsAfterAForcedRecovery", fork, []patch{
		{"replica.contains", `ofNode == ofGuide`, `ofGuide != 0`},
	}},
	{"R14/no_digest_is_no_match", "replica.TestLogsWithoutAuthorsNeverMatch", unitTest, []patch{
		{"replica.contains", `ofNode != 0 && `, ``},
	}},
	{"R14/compare_before_setting_aside", "sim.TestR14VoterThatWasAheadKeepsItsData", wrongAnswer, []patch{
		{"replica.Replica.meet", `compared && `, `(compared || true) && `},
	}},
	{"R14/consent_before_promotion", "sim.TestR14VoterThatMissedItsPromotionConsents", noProgress, []patch{onlyVotersConsent}},
	{"R14/promise_waits_for_the_owners_report", "sim.TestR14ARecoveryThatAVoterHearsOfAtSecondHand", timing, []patch{
		{"replica.Replica.promise", `owner.report().Lead.Ballot != r.lead.Ballot`, `false`},
	}},
	{"R14/promise_goes_to_a_silent_owner", "sim.TestR14ARecoveryBesideAVoterThatCannotHearItsOwner", noProgress, []patch{
		{"replica.Replica.promise", `!owner.silent`, `true`},
	}},
	{"R14/consent_without_a_feed", "sim.TestR14PromotedReaderWhoseFeedIsOfAnotherEra", noProgress, []patch{onlyVotersConsent}},
	{"R14/era_has_written", "sim.TestR14EraThatBeginsLikeItsParentIsNotPassedOver", wrongAnswer, []patch{
		{"replica.Replica.chosenToRemember", `r.chosen.lineage.LastRunOf(r.lead.Ballot.Era.Tag(), chosen)`, `min(chosen, r.lead.Ballot.Kept+1)`},
		{"replica.Replica.eraIsSaved", `r.eraHasWritten(r.disk.chosenSaved)`, `r.lead.Ballot.Era.Tag() == 0 || r.disk.chosenSaved > r.lead.Ballot.Kept`},
	}},
	{"R14/consent_lapses", "sim.TestR14ConsentLapses", wrongAnswer, []patch{
		{"replica.Replica.Recover", `+ consentSpan`, `+ time.Hour`},
	}},
	{"R14/no_grant_across_eras", "sim.TestR14NodeOfAnotherEraGetsNoLease", wrongAnswer, []patch{
		{"replica.Replica.mayGrant", `!r.inEraOf(holder.latest().Lead.Ballot)`, `false`},
	}},
	{"R14/eras_of_the_first_release", "sim.TestR14ErasOfTheFirstReleaseStayApart", fork, []patch{
		{"wire.Era.Upgraded", `e.Tag()%2 == 0`, `true`},
	}},
	{"R14/era_is_remembered", "sim.TestR14EraIsRememberedThroughAPowerCut", wrongAnswer, []patch{
		{"replica.New", `max(boot.Vote.Released, boot.Vote.Chosen)`, `boot.Vote.Released`},
	}},
	{"R14/era_is_remembered_by_seeds", "sim.TestSeedsAfterALossyRecovery", wrongAnswer, []patch{
		{"replica.New", `max(boot.Vote.Released, boot.Vote.Chosen)`, `boot.Vote.Released`},
	}},
	{"R14/catching_up_is_remembered", "sim.TestR14CatchingUpInARivalRecoveryIsRemembered", wrongAnswer, []patch{
		{"replica.Replica.chosenToRemember", `e.Slot <= chosen`, `false`}, withoutAuthors,
	}},
	{"R14/catching_up_counts_at_once", "sim.TestR14CatchingUpInARivalRecoveryCountsAtOnce", wrongAnswer, []patch{
		{"replica.Replica.onAppend", `a.Chosen > received &&`, `false &&`}, withoutAuthors,
	}},
	{"R14/consent_before_a_replacement", "sim.TestR14VoterThatMissedAReplacementConsents", noProgress, []patch{
		{"replica.Replica.Recover", ` && !r.isBehindAnotherEra()`, ``},
	}},
	{"R14/checkpoint_follows_the_era", "sim.TestR14SnapshotFromBeforeTwoRecoveries", noProgress, []patch{
		{"replica.New", `!r.inEraOf(c.Ballot)`, `false`},
	}},
	{"R14/witness_has_saved_its_era", "sim.TestR14NoWriteIsAcknowledgedBeforeItsEraIsSaved", timing, []patch{
		{"replica.Replica.flags", ` && r.eraIsSaved()`, ``},
	}},
	{"salvage/highest_ballot", "sim.TestSalvageKeepsWhatTheShorterLogAcknowledged", wrongAnswer, []patch{
		{"paxos.merger.pick", `e.Ballot.Compare(best.Ballot) > 0`, `false`},
	}},
	{"salvage/sides_are_compared", "sim.TestSalvageNamesTheSideThatARecoveryWentOnWith", wrongAnswer, []patch{
		{"replica.Merge", `checkSides(sides)`, `checkSides(sides[:1])`},
	}},
	{"salvage/digests_join_eras", "sim.TestSeedsThatSalvageAnyMajority", noProgress, []patch{
		{"replica.Side.Agrees", `own != 0`, `false`},
	}},
	{"salvage/leftovers_are_void", "replica.TestMergeTakesNoLeftoversOfALostLog", unitTest, []patch{
		{"replica.Merge", `math.MaxUint64`, `math.MaxUint64 * 0`},
	}},
	{"salvage/replaced_side_is_passed_over", "admin.TestSalvagePassesOverTheSideThatARecoveryLeftOut", unitTest, []patch{
		{"admin.Survey.isReplaced", `other.side().Replaces(n.side())`, `false`},
	}},
	{"salvage/overruled_side_is_not_named", "sim.TestSalvageNamesNoSideThatWasOverruled", wrongAnswer, []patch{
		{"replica.Side.Replaces", `o.Ballot.Era > s.Ballot.Era`, `false`},
	}},
	{"salvage/rank_is_no_evidence", "sim.TestSalvageDoesNotGuessByRank", wrongAnswer, []patch{
		{"replica.Side.Replaces", `s.Lineage.LastRunOf(other, s.Chosen) != 0`, `s.Ballot.Era > o.Ballot.Era`},
	}},
	{"salvage/no_guess_from_statuses", "admin.TestSalvageDoesNotGuessWhichSideServedLast", unitTest, []patch{
		{"admin.Client.salvageSource", `!n.side().Agrees(best.side())`, `false`},
	}},
	{"salvage/logs_without_authors_count", "replica.TestMergeNamesTheLatestSide", unitTest, []patch{
		{"replica.sideOf", `e.Author == 0`, `false`},
	}},
	{"salvage/chosen_outranks", "sim.TestSalvagePrefersNoLeftoverToAnAcknowledgedWrite", wrongAnswer, []patch{
		{"replica.Merge", `max(boot.Vote.Released, boot.Vote.Chosen)`, `0`},
	}},
	{"R14/leftovers_in_a_promise", "sim.TestR14LeftoversInAPromiseOutrankNothing", wrongAnswer, []patch{
		{"paxos.newMerger", `p.Entries[j].Slot <= chosen`, `false`},
	}},
	{"R14/leftovers_after_catching_up", "sim.TestR14LeftoversOutrankNothingAfterCatchingUp", wrongAnswer, []patch{
		{"paxos.Log.Receive", `l.voidFrom(e.Slot + 1)`, ``},
	}},
	{"R14/leftovers_before_void_slots", "sim.TestR14LeftoversBeforeVoidSlotsOutrankNothing", wrongAnswer, []patch{
		withoutRescue,
		{"paxos.Log.voidFrom", `!IsVoid(l.At(slot))`, `!IsVoid(l.At(l.highest))`},
	}},
	{"R14/void_is_saved", "sim.TestR14LeftoversOutrankNothingAfterCatchingUp", wrongAnswer, []patch{
		{"paxos.Log.voidFrom", `l.unsaved = append(l.unsaved, *e)`, ``},
	}},
	{"R14/leftovers_after_a_snapshot", "sim.TestR14LeftoversOutrankNothingAfterASnapshot", wrongAnswer, []patch{
		{"replica.Replica.PrepareRestore", `r.log.Compare(c.Lineage, c.Slot)`, ``},
	}},
	{"R14/leftovers_in_the_tail", "sim.TestR14LeftoversOfAnEraThatRoseOutrankNothing", wrongAnswer, []patch{
		{"paxos.merger.pick", `m.parted[i] = true`, ``},
	}},
	{"R14/promise_vouches", "sim.TestR14LeftoversOfAnEraThatRoseOutrankNothing", forkOrLoss, []patch{
		{"replica.Replica.promise", `p.Ballot.Era != 0`, `false`},
	}},
	{"R14/void_is_not_revived", "sim.TestR14LostChangeOfMembersStaysLost", wrongAnswer, []patch{
		{"paxos.merger.entry", `IsVoid(e) || (m.parted[promise] && e.Ballot.Era != p.Ballot.Era)`, `false`},
	}},
	{"R14/majority_beside_a_fork", "sim.TestR14MajorityRecoversBesideAHigherEraThatDiffers", noProgress, []patch{
		{"replica.Replica.forcedBallot", ` || differ(&rival.apart.report, guide)`, ``},
	}},
	{"R14/promoted_voter_is_asked", "sim.TestR14RecoverAsksAVoterThatItFindsPromoted", noProgress, []patch{
		{"admin.Client.Recover", `slices.ContainsFunc(running, isNew)`, `slices.ContainsFunc(running, isNew) && false`},
	}},
	{"R14/proposer_keeps_its_data", "sim.TestR14ProposerOfAFailedRecoveryKeepsItsData", wrongAnswer, []patch{keepsLeftovers}},
	{"R14/proposer_voids_its_leftovers", "sim.TestR14ProposerOfAFailedRecoveryKeepsItsData", wrongAnswer, []patch{
		{"replica.Replica.meet", `r.log.VoidLeftovers()`, ``},
	}},
	{"R14/running_majority_outlives", "sim.TestR14RecoveryOfFormerVotersYieldsToARunningMajority", wrongAnswer, []patch{
		{"replica.Replica.meet", ` && !r.outlives(report)`, ``},
	}},
	{"R14/proof_is_fresh", "sim.TestR14WokenLeaderSetsNobodyAside", wrongAnswer, []patch{
		{"replica.Replica.prevailsOver", `p.aliveAt <= other.heardAt`, `false`},
	}},
	{"R14/proof_names_its_ballot", "sim.TestR14LateProofSetsNobodyAside", wrongAnswer, []patch{
		{"replica.Replica.meet", `slices.Contains(report.Replaced, r.lead.Ballot)`, `len(report.Replaced) > 0`},
	}},
	{"R14/order_names_its_process", "sim.TestR14LateOrderToRecoverGivesNoConsent/later_process", wrongAnswer, []patch{
		{"replica.Replica.Recover", `seen.Incarnation != r.self.Incarnation`, `false`},
		{"replica.Replica.Recover", `seen.Mono <= r.life.namesakes.latestAt`, `false`},
		{"replica.Replica.Recover", `min(seen.Mono, r.now.Mono)`, `r.now.Mono`},
	}},
	{"R14/order_is_dated", "sim.TestR14LateOrderToRecoverGivesNoConsent/same_process", wrongAnswer, []patch{
		{"replica.Replica.Recover", `min(seen.Mono, r.now.Mono)`, `r.now.Mono`},
	}},
	{"R14/dead_process_is_not_heard", "sim.TestR14LateReportsOfADeadProcessDoNotHideItsSuccessor", noProgress, []patch{
		{"replica.Replica.hear", `p.hasOutlived(m.From.Incarnation)`, `false`},
	}},
	{"R14/digests_when_a_voter_is_lost", "sim.TestR14VoterThatWasAheadStandsIn", noProgress, []patch{withoutDigests}},
	{"R14/branches_after_many_leaders", "sim.TestR14VoterStandsInAfterManyLeaders/behind", noProgress, []patch{withoutBranches}},
	{"R14/branches_after_an_upgrade", "sim.TestR14VoterThatSleptThroughAnUpgradeStandsIn", noProgress, []patch{withoutBranches}},
	{"R14/digests_of_ancestors", "sim.TestR14VoterStandsInAfterManyLeaders/ahead", noProgress, []patch{
		{"lineage.Ancestors.Digest", `through <= ancestor.Last`, `false`},
	}},
	{"R14/branch_ends_at_kept", "sim.TestR14VoterReturnsAfterAForcedRecovery", fork, []patch{
		{"replica.keptFrom", `node.Chosen > b.Kept`, `false`},
	}},
	{"R14/branch_names_its_parent", "replica.TestABranchVouchesOnlyForItsParent", unitTest, []patch{
		{"replica.keptFrom", `b.Parent == ballot.Era.Tag()`, `true`},
	}},
	{"R14/leftovers_without_authors", "sim.TestR14LeftoversOfAnOlderReleaseOutrankNothing", wrongAnswer, []patch{
		{"paxos.differ", `return `, `return a != 0 && b != 0 && `},
	}},
	{"R14/recovery_beside_a_deaf_voter", "sim.TestR14RecoveryGoesOnBesideADeafVoter", noProgress, []patch{
		{"replica.Replica.force", ` && !r.hasDeafVoter()`, ``},
	}},
	{"R14/long_promise_is_awaited", "sim.TestR14RecoveryOutwaitsALongPromise", noProgress, []patch{
		{"replica.Replica.promise", `r.allowFor(t.ballotAt, p.Entries)`, ``},
	}},
	{"R14/long_rescue_is_awaited", "sim.TestR14RecoveryOutwaitsALongRescue", noProgress, []patch{
		{"replica.Replica.watchLeader", `r.excuseTail(leader)`, ``},
	}},
	{"R14/long_proposal_is_awaited", "sim.TestR14LongTailCrossesEachLinkOnce/3_run_and_number_1_holds_it", noProgress, []patch{
		{"replica.Replica.steer", `r.allowForProposals()`, ``},
	}},
	{"R14/restart_awaits_a_long_tail", "sim.TestR14LongTailCrossesEachLinkOnce/3_run_and_number_2_holds_it", noProgress, []patch{
		{"replica.Replica.excuseTail", `leader.is(wire.LongTail)`, `false`},
	}},
	{"R14/wait_for_a_tail_ends", "sim.TestR14RestartGivesUpOnATailThatNeverComes", noProgress, []patch{
		{"replica.Replica.hasTailInTransit", `r.awake < t.transit.until`, `t.transit.until != 0`},
	}},
	{"R14/removed_voter_shares_its_log", "sim.TestR14RecoveryGoesOnBesideAVoterThatAloneSawItsRemoval", noProgress, []patch{
		{"replica.Replica.onBeat", `r.shareLog()`, ``},
	}},
	{"R14/log_is_shared_on_consent", "sim.TestR14RemovedVoterWaitsForConsentAndForTheVoters", timing, []patch{
		{"replica.Replica.ballotForStranded", `|wire.Consents`, ``},
	}},
	{"R14/log_is_shared_last", "sim.TestR14RemovedVoterWaitsForConsentAndForTheVoters", timing, []patch{
		{"replica.Replica.shareLog", `+strandedPatience`, ``},
	}},
	// Any one of these three guards is enough.
	{"R14/recover_during_a_snapshot", "sim.TestR14RecoverWaitsForASnapshot", noProgress, []patch{
		{"replica.Replica.force", `p.report().Chosen == r.log.Chosen()`, `true`},
		{"replica.Replica.enterEra", `r.disk.founded = true`, ``},
		{"replica.Replica.mayInstall", `keptAlike(c.Ballot, own, c.Slot)`, `false`},
	}},
}
