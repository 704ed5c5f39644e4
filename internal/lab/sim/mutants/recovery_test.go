package mutants

func init() { table = append(table, recoveryMutants...) }

// forkBesideLosses is a fork in a run that accepts lost writes, and so compares no slots.
var forkBesideLosses = failure{"fork", `s: (violation|the saved states of|the log forks)`}

// forkOrLoss is for a chosen slot that is overwritten. Which of the two shows first is chance.
var forkOrLoss = failure{"fork or lost write", forkBesideLosses.pattern + `|` + wrongAnswer.pattern}

var recoveryMutants = []mutant{
	// Seal.
	{"R14/frozen_process_takes_no_log", "sim.TestR14FrozenProcessTakesNoPartInItsEra/follower", wrongAnswer, []patch{
		{"replica.Replica.dispatch", `r.phase.IsFrozen()`, `false`},
	}},
	{"R14/frozen_process_sends_no_writes", "sim.TestR14FrozenProcessTakesNoPartInItsEra", wrongAnswer, []patch{
		{"replica.Replica.Flush", `if r.phase.MayFollow()`, `if true`},
	}},
	{"R14/frozen_process_has_not_joined", "sim.TestR14FrozenProcessTakesNoPartInItsEra", wrongAnswer, []patch{
		{"phase.State.MayVote", `s.Current() == Joined`, `s.HasJoined()`},
	}},
	{"R14/frozen_process_is_no_witness", "sim.TestR14FrozenProcessTakesNoPartInItsEra", wrongAnswer, []patch{
		{"recovery.Seal.MayWitness", `!s.IsFrozen() && `, ``},
	}},
	{"R14/frozen_process_does_not_lead", "sim.TestR14FrozenProcessTakesNoPartInItsEra/leader", wrongAnswer, []patch{
		{"replica.recoveryHost.Freeze", `h.leader = nil`, ``},
	}},
	{"R14/frozen_process_grants_nothing", "sim.TestR14FrozenProcessTakesNoPartInItsEra", wrongAnswer, []patch{
		{"phase.State.MayGrant", ` && !s.IsFrozen()`, ``},
	}},
	{"R14/frozen_process_wants_no_lease", "sim.TestR14FrozenProcessTakesNoPartInItsEra", wrongAnswer, []patch{
		{"replica.Replica.renewLease", ` && !r.phase.IsFrozen()`, ``},
	}},
	{"R14/frozen_process_takes_no_writes", "sim.TestR14FrozenProcessTakesNoPartInItsEra/leader", wrongAnswer, []patch{
		{"replica.whyNoProposal", `r.phase.Current() == phase.Frozen`, `false`},
		{"phase.State.MayPropose", `s.Current()`, `s.reached`},
	}},
	{"R14/frozen_process_starts_over", "sim.TestR14SealThatNobodyElseGotIsUndone", noProgress, []patch{
		{"recovery.Seal.IsBypassed", `s.part.bypassed.outlastsALease()`, `false`},
	}},
	{"R10/a_cut_is_no_freeze", "sim.TestTheGapsInALeakyCutAreNotCountedAsFreezes", noProgress, []patch{
		{"monitor.Monitor.NoteMessage", `m.wasCutOff(began)`, `began < 0`},
	}},
	{"R21/recovery_warns_of_a_dispute", "sim.TestR21ARecoverySettlesNoDispute", wrongAnswer, []patch{
		{"admin.Survey.doubts", `n.Disputed`, `false`},
	}},
	{"R14/frozen_process_starts_over_without_a_lease", "sim.TestR14FrozenProcessStartsOverForAMajorityThatAwaitsIt", noProgress, []patch{
		{"replica.recoveryHost.flushFrozen", ` || h.hearsJoinedMajority()`, ``},
	}},
	{"R14/earlier_join_lifts_no_seal", "sim.TestR14SealOutlastsAJoinThatWasChosenBeforeIt", wrongAnswer, []patch{
		{"replica.Replica.join", `!r.phase.MayFollow()`, `false`},
	}},
	{"R14/later_join_lifts_a_seal", "sim.TestR14FounderOfAFailedRecoveryKeepsItsData", noProgress, []patch{
		{"replica.Replica.join", `r.seal.Joined()`, ``},
	}},
	{"R14/seal_is_synced", "sim.TestR14SealIsSyncedBeforeItCounts", wrongAnswer, []patch{
		{"recovery.Seal.step", `s.saved.Attempt == s.attempt`, `true`},
	}},
	{"R14/seal_is_remembered", "sim.TestR14RestartAfterAFailedRecoveryWaitsAndLosesNoWrite", wrongAnswer, []patch{
		{"recovery.NewSeal", `vote.Sealed`, `false`},
	}},
	{"R14/sealed_folder_is_in_no_restart", "sim.TestR14RestartAfterAFailedRecoveryWaitsAndLosesNoWrite", wrongAnswer, []patch{
		{"restart.Judge.HearsEnoughDisks", `j.Peers.CountVoters(peers.Saying(wire.Sealed)) > 0`, `false`},
	}},
	{"R14/sealed_folder_promises_to_no_restart", "sim.TestR14SealedFolderKeepsOutOfARestartThatOthersBegin", wrongAnswer, []patch{
		{"replica.Replica.promise", `r.seal.IsSealed()`, `false`},
	}},
	{"R14/attempt_is_the_highest", "recovery.TestASealTakesOrdersOnlyInTurn", unitTest, []patch{
		{"recovery.Seal.seal", `max(s.attempt, s.log.Ballot().Era)`, `s.log.Ballot().Era`},
	}},
	{"R14/order_names_its_attempt", "recovery.TestASealTakesOrdersOnlyInTurn", unitTest, []patch{
		{"recovery.Seal.Obey", ` && o.Attempt == s.attempt`, ``},
	}},
	{"R14/order_names_its_process", "sim.TestR14LateOrderToRecoverSealsNobody/later_process", wrongAnswer, []patch{
		{"replica.Replica.Recover", `seen.isStale(r.self.Incarnation, r.now.Mono)`, `false`},
		{"recovery.Seal.seal", `!slices.Contains(o.Founders, s.self)`, `slices.Contains(o.Founders, wire.Peer{})`},
	}},
	{"R14/order_is_dated", "sim.TestR14OrdersLapse", wrongAnswer, []patch{
		{"replica.Moment.isStale", `orderSpan`, `time.Hour`},
	}},
	{"R14/running_majority_is_not_sealed", "sim.TestR14RecoverIsRefusedWhileAMajorityRuns", wrongAnswer, []patch{
		{"replica.Replica.Recover", `r.hearsJoinedMajority()`, `false`},
	}},
	{"R14/voters_out_of_touch_are_not_sealed", "sim.TestR14RecoverThatFailedLeavesNothingBehind", wrongAnswer, []patch{
		{"admin.areInTouch", `a.hears(b) && b.hears(a)`, `true`},
	}},

	// Plan.
	{"R14/plan_takes_the_highest_ballot", "sim.TestR14FailedRecoveryWithAWriteOfItsOwnLosesNoWrite", wrongAnswer, []patch{
		{"recovery.highestAt", `run.Ballot.Compare(highest) > 0`, `run.Ballot.Compare(highest) < 0`},
	}},
	{"R14/plan_takes_the_longest_chosen_log", "recovery.TestNewPlan", unitTest, []patch{
		{"recovery.compareKeepers", `cmp.Compare(a.Log.Through, b.Log.Through)`, `0`},
	}},
	{"R14/plan_by_seeds", "sim.TestEpisodes/good_disks", forkOrLoss, []patch{
		{"recovery.highestAt", `best == nil || run.Ballot.Compare(highest) > 0`, `best == nil || run.Ballot.Compare(highest) < 0`},
	}},
	{"R14/plan_needs_every_majority", "recovery.TestNewPlan", unitTest, []patch{
		{"recovery.Plan.findTail", `next == view`, `next == view || func() bool { view = next; return true }()`},
	}},
	{"R14/tail_that_contradicts_is_dropped", "sim.TestR14LeftoversInATailOutrankNothing", wrongAnswer, []patch{
		{"recovery.NewPlan", `!log.Differs(keeper.Log.Lineage, p.Base)`, `(true || log != nil)`},
		withoutRanks,
	}},
	{"R14/tail_counts_until_it_differs", "recovery.TestNewPlan", unitTest, []patch{
		{"recovery.Plan.findTail", `held != planned`, `held != planned && false`},
	}},
	{"R14/values_without_authors_are_told_apart", "recovery.TestNewPlan", unitTest, []patch{
		{"recovery.Tail.add", `e.Author == 0`, `false`},
	}},
	{"R14/logs_that_differ_are_refused", "recovery.TestNewPlan", unitTest, []patch{
		{"recovery.NewPlan", `Compare(t.Log, keeper.Log) == Differ`, `false`},
	}},
	{"R14/majority_beside_a_fork", "sim.TestR14MajorityRecoversBesideAHigherEraThatDiffers", wrongAnswer, []patch{
		{"recovery.PlanOneSide", `!differ`, `differ || true`},
	}},
	{"R14/rival_side_is_a_doubt", "sim.TestR14MajorityRecoversBesideAHigherEraThatDiffers", wrongAnswer, []patch{
		{"admin.Survey.doubts", `log.Log.Era > latest`, `log.Log.Era > latest && false`},
	}},
	{"R14/latest_side_goes_on", "recovery.TestPlanOneSide", unitTest, []patch{
		{"recovery.Tail.IsReplacedBy", `WentOnFrom(other.Log, t.Log)`, `false`},
	}},
	{"R14/unstarted_founders_may_go_on", "recovery.TestFoundersThatLeftAnEraUnstartedMayGoOnWithoutIt", unitTest, []patch{
		{"recovery.PlanOneSide", `sides == 0`, `false`},
	}},
	{"R14/one_log_in_an_era", "recovery.TestAFounderLearnsNothingAgainstItsErasPlanWithinThatEra", unitTest, []patch{
		{"recovery.Seal.raiseBallot", `s.part.stage.LeavesEra`, `false`},
	}},
	{"R14/snapshot_from_any_founder", "sim.TestR14FounderTakesASnapshotFromWhomItCanReach", noProgress, []patch{
		{"recovery.Seal.SnapshotSource", `offers(node)`, `node == plan.Keeper`},
	}},
	{"R14/silence_shows_no_service", "recovery.TestALateReportDoesNotShowThatAPeerHasServed", unitTest, []patch{
		{"recovery.spell.note", `min(now.Sub(s.seenAt), longestGap)`, `now.Sub(s.seenAt)`},
	}},
	{"R14/leftovers_before_void_slots", "paxos.TestLeftoversBeforeVoidSlotsAreVoidedToo", unitTest, []patch{
		{"paxos.Log.voidFrom", `!IsVoid(l.At(slot))`, `!IsVoid(l.At(l.highest))`},
	}},
	{"R14/late_trimmed_is_ignored", "recovery.TestALateTrimmedAsksForNoSecondSnapshot", unitTest, []patch{
		{"recovery.stage.hearEnd", `st.fetcher.after == after`, `after > 0`},
	}},
	{"R14/void_is_not_planned", "sim.TestR14LeftoversOutrankNothingAfterCatchingUp", wrongAnswer, []patch{
		{"paxos.Log.voidFrom", `e.Ballot = void`, ``},
		withoutRanks,
	}},
	{"R14/empty_disk_is_no_founder", "sim.TestR14RecoverCountsNoDiskThatBeganEmpty", wrongAnswer, []patch{
		{"admin.describe", `r.Flags.Has(wire.WholeDisk)`, `r.Cluster != 0`},
		{"replica.Replica.Recover", ` || !r.flags().Has(wire.WholeDisk)`, ``},
	}},
	{"R14/empty_disk_is_not_shown_as_whole", "sim.TestR14RecoverCountsNoDiskThatBeganEmpty", wrongAnswer, []patch{
		{"admin.describe", `r.Flags.Has(wire.WholeDisk)`, `r.Cluster != 0`},
	}},
	{"R14/voter_that_returns_is_taken_in", "sim.TestR14VoterThatReturnsDuringAnAttemptIsTakenIn", wrongAnswer, []patch{
		{"admin.recovering.mayWaitFor", `slices.ContainsFunc(draft.Peers(), isNew)`, `(isNew == nil)`},
	}},
	{"R14/voter_out_of_touch_is_heeded", "sim.TestR14RecoverHeedsAVoterThatOnlyItCanReach", wrongAnswer, []patch{
		{"admin.Survey.draftPlan", `s.checkLeftOut(plan)`, `nil`},
	}},

	// Stage, commit and start.
	{"R14/all_stage_before_any_commits", "sim.TestR14NoFounderCommitsUntilAllHaveStaged", wrongAnswer, []patch{
		{"admin.recovering.advance", `case recovery.Sealed, recovery.Staging:`, `case recovery.Sealed:`},
		{"admin.recovering.advance", `case recovery.Staged,`, `case recovery.Staging, recovery.Staged,`},
	}},
	{"R14/stage_overwrites_nothing", "sim.TestR14FailedRecoveryOnAnOldDiskLosesNoWrite/it_fails_twice/sealed", noProgress, []patch{
		{"recovery.Seal.Obey", `return s.beginStage(o.Plan)`, `if err := s.beginStage(o.Plan); err != nil || s.step() != Staged { return err }; return s.commit()`},
	}},
	{"R14/all_commit_before_any_starts", "sim.TestR14NoFounderStartsUntilAllHaveCommitted", forkOrLoss, []patch{
		{"admin.recovering.advance", `recovery.Staged, recovery.Committing:`, `recovery.Staged:`},
	}},
	{"R14/commit_is_synced", "sim.TestR14NoFounderStartsUntilAllHaveCommitted", forkOrLoss, []patch{
		{"recovery.Seal.step", ` && s.saved.Promised.Compare(firstBallot(s.attempt)) >= 0`, ``},
	}},
	{"R14/start_is_learned", "sim.TestR14FounderLearnsOfTheStartFromAnother", noProgress, []patch{
		{"replica.Replica.onReport", `r.seal.HearOf(from.Log)`, ``},
	}},
	{"R14/commit_is_no_start", "sim.TestR14NoFounderStartsUntilAllHaveCommitted", forkOrLoss, []patch{
		{"recovery.Seal.HearOf", ` || !HasStarted(log)`, ``},
	}},
	{"R14/founder_waits_for_old_leases", "sim.TestR14FounderWaitsForItsPredecessorsLeases", timing, []patch{
		{"replica.recoveryHost.Resume", `h.life.join = join`, ``},
	}},
	{"R14/start_is_remembered", "sim.TestR14NoWriteIsAcknowledgedBeforeItsEraIsSaved", timing, []patch{
		{"recovery.Seal.Record", `s.chosen = s.log.Chosen()`, ``},
	}},
	// Each of these two guards has a mutant of its own. Together they show what is at stake.
	{"R14/some_founder_remembers_the_start", "sim.TestR14EraThatBeginsLikeItsParentIsNotPassedOver", forkOrLoss, []patch{
		{"recovery.Seal.Obey", `s.beginStart()`, `s.start()`},
		{"recovery.Seal.Record", `s.chosen = s.log.Chosen()`, ``},
	}},
	{"R14/era_is_remembered", "sim.TestR14EraIsRememberedThroughAPowerCut", wrongAnswer, []patch{
		{"replica.New", `max(boot.Vote.Released, boot.Vote.Chosen)`, `boot.Vote.Released`},
	}},
	{"R14/era_is_remembered_by_seeds", "sim.TestSeedsAfterALossyRecovery", wrongAnswer, []patch{
		{"replica.New", `max(boot.Vote.Released, boot.Vote.Chosen)`, `boot.Vote.Released`},
	}},
	{"R14/witness_has_saved_its_era", "sim.TestR14NoWriteIsAcknowledgedBeforeItsEraIsSaved", timing, []patch{
		{"recovery.Seal.MayWitness", ` && s.saved.Chosen >= s.chosen`, ``},
	}},
	{"R14/witness_has_caught_up_with_its_era", "sim.TestR14NoWriteIsAcknowledgedBeforeItsEraIsSaved", timing, []patch{
		{"recovery.Seal.MayWitness", ` && s.started == s.log.Ballot().Era`, ``},
	}},
	{"R14/leftovers_after_catching_up", "sim.TestR14LeftoversOfAnOlderReleaseOutrankNothing", wrongAnswer, []patch{
		{"paxos.Log.Overrule", `l.voidFrom(e.Slot)`, ``},
	}},
	{"R14/void_is_saved", "sim.TestR14LeftoversOutrankNothingAfterCatchingUp", wrongAnswer, []patch{
		{"paxos.Log.voidFrom", `l.unsaved = append(l.unsaved, *e)`, ``},
		withoutRanks,
	}},
	{"R14/leftovers_after_a_snapshot", "sim.TestR14LeftoversOutrankNothingAfterASnapshot", wrongAnswer, []patch{
		{"replica.Replica.PrepareRestore", `r.log.Compare(c.Lineage, c.Slot)`, ``},
		withoutRanks,
	}},
	{"R14/only_a_founders_snapshot", "recovery.TestAFrozenProcessTakesOnlyAFoundersSnapshot", unitTest, []patch{
		{"recovery.Seal.MayCopy", `source != nil && `, `source == nil || `},
	}},
	{"R14/incomparable_data_is_kept", "sim.TestR14VoterThatWasAheadBeforeAnUpgradeStandsIn", wrongAnswer, []patch{
		{"replica.recoveryHost.whyKeepData", `h.seal.MustKeepData()`, `false`},
	}},
	{"R14/disputed_data_is_kept", "sim.TestR14FounderKeepsItsDataIfItsSourceIsInADispute", wrongAnswer, []patch{
		{"replica.recoveryHost.whyKeepData", `h.peers.Nearest(peers.Saying(wire.Disputed)) != nil`, `false`},
	}},
	{"R14/incomparable_data_is_replaced", "sim.TestR14VoterThatWasAheadBeforeAnUpgradeStandsIn", wrongAnswer, []patch{
		{"recovery.lackOf", `Compare(t.Log, keeper.Log) == Unknown`, `false`},
	}},
	{"R14/recover_during_a_snapshot", "sim.TestR14RecoverWaitsForASnapshot", noProgress, []patch{
		{"recovery.stage.hearEnd", `st.trimmed = true`, ``},
	}},
	{"R14/no_deadline_while_data_moves", "sim.TestR14RecoveryHasNoDeadlineWhileDataMoves", noProgress, []patch{
		{"admin.recovering.order", `r.hasMoved = true`, ``},
	}},
	{"R14/repeat_brings_no_entries", "sim.TestR14RecoveryEndsAfterALaggardCatchesUpOnNarrowLinks", noProgress, []patch{
		{"recovery.server.answer", `request.Burst <= (*s)[to]`, `false`},
	}},
	{"R14/laggard_keeps_its_feed", "sim.TestR14RecoveryEndsAfterALaggardCatchesUpOnNarrowLinks", noProgress, []patch{
		{"feeding.Feeder.steadyAhead", `feed == nil ||`, `true ||`},
	}},
	{"R14/founder_goes_round_a_bad_link", "sim.TestR11LaggardGoesRoundALinkBeforeARecovery", noProgress, []patch{
		{"replica.recoveryHost.flushFrozen", `waited > route.Patience`, `waited < 0`},
	}},
	{"R14/one_command_one_outage", "sim.TestR14OneCommandRecoversFromOneOutage", wrongAnswer, []patch{
		{"admin.recovering.step", `r.hadLeader = true`, ``},
	}},
	{"R14/command_waits_for_a_larger_attempt", "sim.TestR14TwoCommandsThatReachDifferentVoters", noProgress, []patch{
		{"admin.recovering.chooseFounders", `r.mayWaitFor(draft)`, `false`},
	}},
	{"R14/founder_hangs_up", "sim.TestR14FounderHangsUpOnASourceThatIsNoFounder", noProgress, []patch{
		{"replica.Replica.findSnapshot", `!r.seal.MayCopy(source)`, `source == "none"`},
	}},
	{"R14/attempt_is_taken_up", "sim.TestR14RepeatedCommandTakesUpItsAttempt", timing, []patch{
		{"admin.recovering.step", `r.takeUpAttempt(s)`, ``},
	}},
	{"R14/displaced_writes_are_kept", "sim.TestR14DisplacedWritesAreKept", wrongAnswer, []patch{
		{"paxos.Log.noteDisplaced", `!IsVoid(e)`, `false`},
	}},

	// Replaced voters.
	{"R14/command_names_a_replaced_voter", "sim.TestR14RecoverNamesAVoterThatWasReplacedEarlier/chosen", forkOrLoss, []patch{
		{"recovery.Strangers", `wouldBeListed &&`, `wouldBeListed && false &&`},
	}},
	{"R14/command_notices_a_replacement", "sim.TestR14RecoverDoesNotGoOnWithAVoterThatIsReplacedMeanwhile", forkOrLoss, []patch{
		{"admin.recovering.ask", `len(doubts) == 0 && `, ``},
	}},
	{"R14/unattended_command_stops", "sim.TestR14RecoverNamesAVoterThatWasReplacedEarlier/chosen", forkOrLoss, []patch{
		{"admin.recovering.ask", `r.Unattended`, `false`},
	}},
	{"R14/unchosen_join_is_a_sighting", "sim.TestR14RecoverNamesAVoterThatWasReplacedEarlier/in_the_tail", forkOrLoss, []patch{
		{"recovery.Tail.Sightings", `c.Join != nil`, `false`},
	}},
	{"R14/own_process_costs_no_question", "sim.TestR14RecoveryGoesOnPastAPredecessorsJoin/remembered", noProgress, []patch{
		{"recovery.Strangers", `!slices.Contains(h.Processes, seen.Incarnation)`, `!slices.Contains(h.Processes, 0)`},
	}},
	{"R14/listed_process_is_a_stranger_to_any_folder", "sim.TestR14RecoverNamesAReplacedVoterOfAnEarlierRelease", forkOrLoss, []patch{
		{"recovery.Strangers", `seen.Incarnation.IsListed()`, `false`},
	}},
	{"R14/unknown_past_raises_no_alarm", "sim.TestR14RecoverTrustsADiskThatHasRejoined/earlier_release", noProgress, []patch{
		{"recovery.Strangers", `seen.Incarnation.IsListed()`, `true`},
	}},
	{"R14/former_disk_raises_no_alarm", "sim.TestR14RecoverTrustsADiskWhoseCheckpointTrailsAPeers", noProgress, []patch{
		{"recovery.Strangers", `max(node.Log.Through, h.Since)`, `node.Log.Through`},
	}},
	{"R14/history_is_saved", "sim.TestR14AnUpgradedFolderSavesItsHistoryAsItJoins", noProgress, []patch{
		{"replica.Replica.join", `l.processes.Joined(r.phase.JoinSlot())`, ``},
	}},
	{"R14/first_history_is_saved_at_once", "sim.TestR14AnUpgradedFolderSavesItsHistoryAsItJoins", wrongAnswer, []patch{
		{"recovery.Processes.Joined", `p.history.Since == 0`, `false`},
	}},
	{"R14/lost_history_is_no_unknown_past", "sim.TestR14RecoverNamesAReplacedVoterThatHasLostItsHistory", forkOrLoss, []patch{
		{"machine.Boot.NextHistory", `b.SavedHistory`, `false`},
		{"recovery.Strangers", `seen.Incarnation.IsListed()`, `false`},
	}},
	{"R14/cut_log_is_a_doubt", "sim.TestR14RecoverNamesAVoterWhoseLogIsCut/at_once", forkOrLoss, []patch{
		{"admin.Survey.doubts", `n.LogIsCut`, `false`},
	}},
	{"R14/history_keeps_the_last_to_join", "sim.TestR14RecoverTrustsADiskThatHasRejoined/crash_loop", noProgress, []patch{
		{"machine.Boot.NextHistory", `PastProcesses, PastProcesses+1`, `0, 1`},
	}},

	// Crossing.
	{"R14/attempt_draws_nobody", "sim.TestR14FailedRecoveryDrawsNoVoterAway", wrongAnswer, []patch{
		{"recovery.MayCross", ` || !HasStarted(other)`, ``},
	}},
	{"R14/slots_without_authors_prove_nothing", "sim.TestR14VoterWithALostWriteOfAnOlderReleaseStaysApart", forkBesideLosses, []patch{
		{"recovery.MayCross", `== Agree`, `!= Differ`},
	}},
	{"R14/longer_log_does_not_cross", "recovery.TestMayCross", unitTest, []patch{
		{"recovery.MayCross", `own.Through <= other.Through && `, ``},
	}},
	{"R14/digests_after_a_sleep", "sim.TestR14SleeperWithUnchosenEntriesKeepsItsData", wrongAnswer, []patch{
		{"recovery.Compare", `lineage.Lineage(b.Lineage).Digest(a.Through) != 0`, `false`},
	}},
	{"R14/empty_log_agrees_after_a_sleep", "sim.TestR14SleeperWithUnchosenEntriesKeepsItsData", wrongAnswer, []patch{
		{"recovery.Compare", `a.Through == 0`, `false`},
	}},
	{"R14/set_aside_takes_a_lease", "sim.TestR14WokenLeaderSetsNobodyAside", wrongAnswer, []patch{
		{"recovery.Apart.Serves", `a.leased.outlastsALease()`, `true`},
	}},
	{"R14/set_aside_by_seeds", "sim.TestRecoverySeeds", wrongAnswer, []patch{
		{"recovery.Apart.Serves", `a.leased.outlastsALease()`, `true`},
	}},
	{"R14/lost_era_yields_to_its_voters", "sim.TestSalvageDoesNotGuessByRank", noProgress, []patch{
		{"replica.Replica.isReplacedBy", `r.peers.HasMajority(servesNow)`, `false && r.peers.HasMajority(servesNow)`},
	}},
	{"R14/running_majority_outlives", "sim.TestR14RunningMajorityOutlivesARecoveryOfFormerVoters", wrongAnswer, []patch{
		{"replica.Replica.meet", `r.hearsJoinedMajority()`, `false`},
		{"replica.Replica.isReplacedBy", ` && r.lacksVoters()`, ``},
	}},
	{"R14/no_grant_across_eras", "sim.TestR14NodeOfAnotherEraGetsNoLease", wrongAnswer, []patch{
		{"replica.Replica.mayGrant", `!r.inEraOf(holder.ReportOfAnyEra().Lead.Ballot)`, `false`},
	}},
	{"R14/leftovers_after_crossing", "sim.TestR14LostChangeOfMembersStaysLost", wrongAnswer, []patch{
		{"paxos.Log.voidFrom", `slot <= l.highest`, `false`},
	}},
	{"R14/leftovers_in_the_tail", "sim.TestR14LeftoversOfAVoterThatCrossesOutrankNothing", wrongAnswer, []patch{
		{"paxos.merger.pick", `m.parted[i] = true`, ``},
	}},
	{"R14/promise_vouches", "sim.TestR14PlanOfAFailedRecoveryOutranksNothingChosen", forkOrLoss, []patch{
		{"replica.Replica.promise", `p.Ballot.Era != 0`, `false`},
	}},
	{"R14/leftovers_without_authors", "sim.TestR14LeftoversOfAnOlderReleaseOutrankNothing", wrongAnswer, []patch{
		{"paxos.differ", `return `, `return a != 0 && b != 0 && `},
	}},
	{"R14/checkpoint_follows_the_era", "sim.TestR14SnapshotFromBeforeTwoRecoveries", noProgress, []patch{
		{"replica.New", `!r.inEraOf(c.Ballot)`, `false`},
	}},
	{"R14/dead_process_is_not_heard", "sim.TestR14LateReportsOfADeadProcessDoNotHideItsSuccessor", noProgress, []patch{
		{"peers.Table.Hear", `p.hasOutlived(m.From.Incarnation)`, `false`},
	}},

	// Long tails in a restart.
	{"R14/long_promise_is_awaited", "sim.TestR14LongTailCrossesEachLinkOnce/3_run_and_number_2_holds_it", noProgress, []patch{
		{"replica.Replica.promise", `r.adviser.AllowFor(p.Ballot, r.adviser.BallotAt(), p.Entries)`, `0`},
	}},
	{"R14/long_proposal_is_awaited", "sim.TestR14LongTailCrossesEachLinkOnce/3_run_and_number_1_holds_it", noProgress, []patch{
		{"replica.Replica.steer", `r.allowForProposals()`, ``},
	}},
	{"R14/restart_awaits_a_long_tail", "sim.TestR14LongTailCrossesEachLinkOnce/3_run_and_number_2_holds_it", noProgress, []patch{
		{"leadership.Adviser.noteTail", `v.Leader.is(wire.LongTail)`, `false`},
	}},
	{"R14/wait_for_a_tail_ends", "sim.TestR14RestartGivesUpOnATailThatNeverComes", noProgress, []patch{
		{"leadership.Adviser.HasTailInTransit", `v.Now < a.transit.until`, `a.transit.until != 0`},
	}},

	// Folders of earlier releases.
	{"R14/eras_of_the_first_release", "migrate.TestErasOfTheFirstReleaseKeepTheirOrderAndTheirParents", unitTest, []patch{
		{"migrate.upgraded", `e.Tag()%2 == 0`, `true`},
	}},
	{"R14/unfinished_recovery_opens_sealed", "migrate.TestAnUnfinishedRecoveryOpensSealed", unitTest, []patch{
		{"migrate.Boot", `b.Vote.Sealed = true`, ``},
	}},
	{"R14/rescued_writes_find_their_state", "migrate.TestRescued", unitTest, []patch{
		{"migrate.Rescued", `startsWith(theirs, writes)`, `len(theirs) >= len(writes)`},
	}},
	{"R14/lost_log_is_not_rescued", "migrate.TestRescued", unitTest, []patch{
		{"migrate.Rescued", `Merge(promises, log, chosen)`, `Merge(promises, nil, chosen)`},
	}},
	{"R14/salvage_rescues", "replica.TestMergeRescuesWhatAnEarlierReleasesRecoveryMissed", unitTest, []patch{
		{"replica.Merge", `migrate.Rescued(promises,`, `migrate.Rescued(nil,`},
	}},
	{"R14/kept_by_a_child", "migrate.TestLogsAgreeAsFarAsTheirErasKeptThem", unitTest, []patch{
		{"migrate.KeptAlike", ` || ofB == a.Era.Tag()`, ``},
	}},
	{"R14/kept_by_the_guide", "migrate.TestLogsAgreeAsFarAsTheirErasKeptThem", unitTest, []patch{
		{"migrate.KeptAlike", ` || ofA == b.Era.Tag()`, ``},
	}},
	{"salvage/forced_ballot_may_have_served", "replica.TestMergeSeesWritesUnderAForcedBallot", unitTest, []patch{
		{"migrate.hasServed", `joined[e.Origin]`, `false`},
	}},
	{"salvage/logs_without_authors_count", "replica.TestMergeNamesTheLatestSide", unitTest, []patch{
		{"migrate.MayHaveChosen", `e.Author == 0`, `false`},
	}},

	// Backups from folders.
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
	{"salvage/rank_is_no_evidence", "sim.TestSalvageDoesNotGuessByRank", wrongAnswer, []patch{
		{"replica.Side.Replaces", `s.Lineage.LastRunOf(other, s.Chosen) != 0`, `s.Ballot.Era > o.Ballot.Era`},
	}},
	{"salvage/no_guess_from_statuses", "admin.TestSalvageDoesNotGuessWhichSideServedLast", unitTest, []patch{
		{"admin.Client.salvageSource", `!n.side().Agrees(best.side())`, `false`},
	}},
	{"salvage/chosen_outranks", "sim.TestSalvagePrefersNoLeftoverToAnAcknowledgedWrite", wrongAnswer, []patch{
		{"replica.Merge", `max(boot.Vote.Released, boot.Vote.Chosen)`, `wire.Slot(0)`},
	}},
	{"salvage/overruled_side_is_not_named", "sim.TestSalvageNamesNoSideThatWasOverruled", wrongAnswer, []patch{
		{"replica.Side.Replaces", `s.Version < o.Version`, `false`},
	}},
}

// withoutRanks removes a second guard against the leftovers of a recovery that never started. A tail gives them the
// ballots that they had before its commit, and those outrank nothing. A commit by an earlier release saved none.
var withoutRanks = patch{"recovery.describe", `rankOf(e, unstarted)`, `rankOf(e, nil)`}
