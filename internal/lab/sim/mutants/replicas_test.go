package mutants

// These guards keep writes safe while voters store only shares.
func init() {
	const (
		model     = "custody.TestNoMinorityOfReplicasLosesAWrite"
		successor = "custody.TestAKeeperStaysUntilItsSuccessorHasWhatWasTrimmed"
		dropping  = "custody.TestANodeThatDropsBinsIsBadUntilOthersHaveThem"
		naming    = "roster.TestAJoinNamesTheKeepersThatItsReplicaNeeds"
		fullDisk  = "store.TestAFullDiskKeepsTheLogThatKeepersNeed"
		replacing = "cluster.TestAReplicaIsReplacedByAnother"
		spare     = "cluster.TestASpareIsKeptWhileMostReplicasLackItsKeys"
		search    = "sim.TestR37AKeeperFindsTheLogAtAVoter"
		lostLog   = "sim.TestR37AVoterThatLostItsLogIsBadUntilTheKeepersHaveIt"
		newShare  = "sim.TestR37AFolderWithAnotherShareIsBadAcrossARestart"
		everyBin  = "sim.TestR37ARecoveryWaitsForAKeeperOfEveryBin"
		lagging   = "sim.TestR37ARecoveryBringsALaggingVoterUpToDate"
	)
	for _, m := range []struct {
		name, test string
		failure    failure
		patch      patch
	}{
		// The replicas.
		{"a_join_names_keepers", naming, unitTest, patch{"roster.View.WithShare", `voter != ""`, `false`}},
		{"keepers_are_in_their_voters_region", naming, unitTest, patch{"roster.Completed", `m.Region == members[i].Region`, `true`}},
		{"a_change_keeps_the_keepers_of_a_join", naming, unitTest, patch{"roster.View.WithMembership", `v.keepsKeepers(next)`, `true`}},
		{"a_needed_spare_is_not_removed", spare, unitTest, patch{"custody.Without", `view.CheckSpare(removed, words.isRunning)`, `nil`}},
		{"a_needed_spare_is_not_stopped", spare, unitTest, patch{"admin.Survey.checkSpare", `m.runs`, `roster.Anyone`}},

		// What is safe.
		{"voters_keep_unsafe_slots", model, unitTest, patch{"custody.Node.Needed", `n.isPartialVoterIn(n.view)`, `false`}},
		{"safe_takes_a_majority", model, unitTest, patch{"custody.safeIn", `len(slots)-view.Majority()`, `len(slots)-1`}},
		{"safe_takes_every_bin", model, unitTest, patch{"custody.Safe", `safeIn(view, bin, words)`, `safeIn(view, bin&0, words)`}},
		{"all_keepers_of_a_bin_vouch", "custody.TestASuccessorThatFallsBehindHoldsItsReplicaBack", unitTest, patch{"custody.safeIn", `words(m) < least`, `words(m) > least`}},
		{"only_joined_processes_vouch", "custody.TestOnlyTheProcessThatTheLogNamesVouches", unitTest, patch{"custody.Reports.OfJoined", `process == m.Incarnation`, `process != 0`}},
		{"safe_goes_by_its_own_members", "custody.TestNoSlotIsSafeByTheMembersOfAnEarlierOne", unitTest, patch{"custody.Node.Review", `min(Safe(n.view, n.reports.OfJoined), chosen)`, `Safe(n.view, n.reports.OfJoined)`}},
		{"a_save_says_what_is_needed", search, wrongAnswer, patch{"replica.Replica.save", `r.custody.Needed()`, `0`}},
		{"the_store_keeps_what_is_needed", fullDisk, unitTest, patch{"store.Store.trimLog", `s.lastUnneeded()`, `noSlot`}},
		{"a_start_trims_nothing", fullDisk, unitTest, patch{"store.Store.lastUnneeded", `!s.share.IsWhole()`, `false`}},
		{"a_keeper_looks_for_the_log", search, noProgress, patch{"feeding.Feeder.OnTrimmed", `f.searchOn(from, slot)`, `false`}},
		{"also_while_there_is_no_leader", "sim.TestR37AReplicaThatLagsBehindAllLogsCatchesUpForARestart", noProgress, patch{"feeding.Feeder.pick", `f.orVoterAhead(best)`, `best`}},
		{"full_keepers_refuse_writes", "sim.TestR37FullKeepersRefuseWrites", wrongAnswer, patch{"peers.Table.ReplicaSaying", `p.member.Completes == voter.Node`, `false`}},

		// Joins and snapshots.
		{"a_join_waits_until_it_is_kept", "custody.TestAProcessJoinsOnlyOnceItsDiskKnowsThatItHas", unitTest, patch{"custody.Node.MayJoin", `n.kept < joinSlot`, `false`}},
		{"a_new_disk_waits_until_it_is_safe", dropping, unitTest, patch{"custody.Node.MayJoin", `n.safe >= joinSlot`, `true`}},
		{"an_emptied_voter_waits", lostLog + "/emptied", wrongAnswer, patch{"replica.Replica.join", `r.custody.MayJoin(r.phase.JoinSlot(), r.disk.whole)`, `true`}},
		{"another_share_is_a_new_disk", dropping, unitTest, patch{"custody.Node.ChangesShare", `m.Share != n.share`, `false`}},
		{"and_stays_one_after_a_crash", newShare, wrongAnswer, patch{"replica.Replica.join", `r.disk.wholeSaved ||`, ``}},
		{"a_snapshot_waits_until_it_is_safe", lostLog + "/rolled_back", wrongAnswer, patch{"replica.needsItsLog", `!r.custody.MayInstall(c)`, `false`}},

		// Changes of members.
		{"a_change_is_checked", replacing, unitTest, patch{"replica.Replica.changeMembers", `r.chosen.view.WithMembers(members)`, `r.chosen.view`}},
		{"a_change_is_judged_by_the_next_members", replacing, unitTest, patch{"custody.CheckChange", `Awaited(next,`, `Awaited(view,`}},
		{"only_running_nodes_count_for_a_change", replacing, unitTest, patch{"replica.wordsOfRunning", `!isRunning(table.Get(m.Node))`, `table.Get(m.Node) == nil`}},
		{"a_change_waits_for_the_last", successor, unitTest, patch{"custody.CheckChange", `max(changedAt, 1)`, `1`}},
		{"a_keepers_removal_waits", successor, unitTest, patch{"custody.CheckChange", `!takesAway &&`, `(takesAway || true) &&`}},
		{"a_keeper_is_named_before_it_is_needed", successor, unitTest, patch{"custody.Without", `!removed.Voter && !slices.Equal(members, rest)`, `false`}},
		{"a_promotion_waits", "custody.TestVotersAreAddedOnlyAsFastAsTheirKeepersFollow", unitTest, patch{"custody.CheckChange", ` && len(next.Voters) == len(view.Voters)`, ``}},

		// Slow keepers.
		{"writes_follow_needed_keepers", "sim.TestWritesFollowTheKeepersThatAMajorityNeeds", timing, patch{"replica.Replica.HoldsBack", `isPaced ||`, `isPaced && false ||`}},
		{"and_no_others", "sim.TestNoWriteWaitsForAKeeperThatIsNotNeeded", timing, patch{"intake.Intake.majorityAllows", `slices.Contains(awaited, slowest.node)`, `len(awaited) >= 0`}},
		{"nor_those_that_save_nothing", "sim.TestWritesOutlastKeepersThatSaveNothing", timing, patch{"debt.Meter.Read", `m.disk.stuckFor >= diskHang`, `false`}},
		{"writes_go_on_while_a_keeper_catches_up", "sim.TestSlowKeepersCatchUpWhileWritesGoOn", timing, patch{"debt.allowance", `leastShare`, `0`}},

		// Last copies, and recoveries.
		{"an_outvoted_last_copy_stays", "sim.TestR37AnOutvotedKeeperKeepsALastCopy", wrongAnswer, patch{"replica.reasonToSetAside", `fewest > 0`, `fewest >= 0`}},
		{"so_does_one_that_is_left_behind", "sim.TestR37AKeeperThatAnEraLeavesBehindKeepsALastCopy", wrongAnswer, patch{"replica.Replica.meet", `reasonToSetAside(r, ErrDiverged, true)`, `ErrDiverged`}},
		{"a_recovery_needs_every_bin", everyBin, wrongAnswer, patch{"admin.Survey.draftPlan", `s.checkShares(plan)`, `nil`}},
		{"from_a_keeper_that_the_log_reaches", everyBin, wrongAnswer, patch{"recovery.Plan.CheckShares", ` && t.Log.Through >= p.Trimmed`, ``}},
		{"a_recovery_keeps_the_shares", everyBin, wrongAnswer, patch{"recovery.Plan.addJoins", `, Share: t.Share`, ``}},
		{"a_recovery_takes_the_longest_archive", "recovery.TestAFounderIsSuppliedByTheLogThatReachesBackTheFarthest", unitTest, patch{"recovery.Plan.chooseSuppliers", `t.Trimmed < archive.Trimmed`, `false`}},
		{"lenders_that_add_up_are_at_one_slot", "recovery.TestAFounderIsSuppliedByTheLogThatReachesBackTheFarthest", unitTest, patch{"recovery.Plan.gatherFor", `other.Saved != keeper.Saved`, `false`}},
		{"a_recovery_takes_a_lender", lagging, noProgress, patch{"recovery.Plan.Needs", ` || slices.Contains(p.Lenders, node)`, ``}},
	} {
		table = append(table, mutant{"R37/" + m.name, m.test, m.failure, []patch{m.patch}})
	}
}
