package mutants

// table has a row for each half of each rule, and for each trap: the test that holds it, how
// that test fails without it, and the patch that takes it away.
var table = []mutant{
	// Leases. That the clock runs through suspend is up to package node, and no test here.
	{"R1/holder_counts_from_the_request", "sim.TestR1LateGrantsAreSpent", wrongAnswer, []patch{
		{"replica.Replica.onGrant", `r.holder.Granted(from.Peer, g)`, `late := *g; late.Sent = r.now.Mono; r.holder.Granted(from.Peer, &late)`},
	}},
	{"R1/drift", "sim.TestR1LeasesAllowForOppositeSlews", wrongAnswer, []patch{
		{"lease.Grantor.Grant", `+Drift`, ``},
	}},
	{"R1/debt_is_never_shortened", "sim.TestR1ShortGrantDoesNotEndALongOne", wrongAnswer, []patch{
		{"lease.Grantor.Grant", `max(d.until, `, `(`},
	}},
	{"R1/clock_not_flag", "sim.TestR1LeaseLapsesWhileTheLoopIsStalled", wrongAnswer, []patch{
		{"gate.permit.allows", `now.Mono < p.Until`, `0 < p.Until`},
		{"replica.Replica.updatePermit", `if changed ||`, `if terms.Until <= r.now.Mono { terms.Until = 0 }; if changed ||`},
		{"gate.Lease.isSure", `arrival.Mono < l.Plain`, `0 < l.Plain`},
	}},
	{"R1/hand_back_disowns_all", "sim.TestHandBackDisownsGrantsOnTheirWay", wrongAnswer, []patch{
		{"lease.Holder.Granted", ` || g.Sent <= h.disowned`, ``},
	}},
	{"R1/only_disowned_is_forgiven", "sim.TestLateHandBackForgivesNoLaterGrant", wrongAnswer, []patch{
		{"lease.Grantor.Forgive", `d.asked <= disowned`, `disowned > 0`},
	}},
	{"R2/floor", "sim.TestR2NewLeaseWaitsForTheFloor", wrongAnswer, []patch{
		{"lease.Holder.Until", ` && g.floor <= applied`, ``},
	}},
	{"R2/floor_is_the_highest_slot", "sim.TestR2FloorIncludesWhatIsNotSeenChosen", wrongAnswer, []patch{
		{"replica.grantBy", `r.log.Highest()`, `r.log.Chosen()`},
	}},
	{"R3/grants", "sim.TestR3GrantsAreForOneIncarnation", wrongAnswer, []patch{
		leaseBeforeComparing,
		{"lease.Holder.Granted", `g.Holder != h.self || `, ``},
	}},
	{"R3/debts", "sim.TestR3DebtsAreToOneIncarnation", wrongAnswer, []patch{
		{"lease.Grantor.Grant", `i := slices.Index(g.owes, holder)`, `i := slices.IndexFunc(g.owes, func(p wire.Peer) bool { return p.Node == holder.Node })
			if i >= 0 { g.owes = slices.Clone(g.owes); g.owes[i], g.debts[i].holder = holder, holder }`},
	}},
	{"R3/receipts", "sim.TestR3ReceiptsAreFromOneIncarnation", wrongAnswer, []patch{
		{"release.Evidence.receipt", `incarnation != holder.Incarnation`, `incarnation == 0`},
	}},
	{"R3/gathered_receipts", "sim.TestGatheredReceiptsAreFromOneIncarnation", wrongAnswer, []patch{
		{"reports.Latest.Receipt", `l.from != process`, `false`},
	}},
	{"R4/owes_everyone", "sim.TestR4RestartedVotersHonourOldGrants", wrongAnswer, []patch{
		{"replica.Replica.flags", ` && r.knowsItsDebts()`, ``},
	}},
	{"R4/floor_after_a_join", "sim.TestR4ReplacedVoterThatStillRunsGivesNoLeaseWithoutATakeover", wrongAnswer, []patch{
		{"replica.twins.hold", `e.Join != nil`, `false`},
	}},
	{"R4/no_witness_once_replaced", "sim.TestR4ReplacedVoterIsNoWitnessAsItHalts", wrongAnswer, []patch{
		{"replica.Replica.checkMembership", `math.MaxInt64`, `min(l.twins.witnessAt, math.MaxInt64)`},
	}},
	{"R4/floor_after_a_removal", "sim.TestR4RemovedVoterThatStillRunsGivesNoLease", wrongAnswer, []patch{
		{"replica.twins.hold", ` || e.Members != nil`, ``},
	}},
	{"R4/waits_after_its_removal", "sim.TestR4RemovedVoterThatStillRunsServesNothingStale", wrongAnswer, []patch{
		{"replica.twins.watchRemoval", `now + joinSettles`, `now`},
	}},
	{"R4/waits_after_its_join", "sim.TestR4ReplacedVoterThatStillRunsServesNothingStale", wrongAnswer, []patch{
		{"replica.Replica.knowsItsDebts", ` && r.now.Mono >= r.life.twins.witnessAt`, ``},
	}},
	// An early grant would be remembered like any other, so no client could tell.
	{"R4/grants_nothing", "lease.TestGrantorWaitsOutItsEarlierGrants", unitTest, []patch{
		{"lease.Grantor.Grant", `!g.Sure(now) || `, ``},
	}},

	// Release.
	{"R5/responders", "sim.TestR5WriteWaitsForEveryResponder", wrongAnswer, []patch{
		{"release.Evidence.lacksReceipt", `a.Includes(holder.Node)`, `false`},
	}},
	{"R5/slowest_of_the_gathered", "sim.TestGatheredReceiptIsTheSlowestReaders", wrongAnswer, []patch{
		{"peers.Table.GatheredThrough", `< through`, `> through`},
	}},
	{"R5/majority_of_reports", "sim.TestR5OneVoterDoesNotSpeakForTheRest", wrongAnswer, []patch{
		{"release.Evidence.Cleared", `len(a.Voters)/2+1`, `1`},
	}},
	{"R5/in_one_report", "sim.TestR5ReportsFromBeforeAWriteDoNotCount", wrongAnswer, []patch{
		{"release.Evidence.vouchedPlain", `slot := report.Highest`, `slot := ^wire.Slot(0)`},
	}},
	{"R5/log_order", "sim.TestNoWriteBecomesVisibleOutOfLogOrder/unrelated", wrongAnswer, []patch{
		{"release.Tracker.fallDue", `w.due = true`, `for _, e := range t.unreleased { e.due = e.due || e.slot <= w.slot }`},
	}},
	{"R5/log_order_of_stop_times", "release.TestNothingPassesAStopTime", unitTest, []patch{
		{"release.Tracker.fallDue", `w.due = true`, `for _, e := range t.unreleased { e.due = e.due || e.slot <= w.slot }`},
	}},
	{"R5/log_order_for_fences", "sim.TestFenceRepliesAfterTheWritesThatItLetThrough", wrongAnswer, []patch{
		{"release.Tracker.fallDue", `w.due = true`, `for _, e := range t.unreleased { e.due = e.due || e.slot <= w.slot }`},
	}},
	{"R5/seeds_find_writes_out_of_log_order", "sim.TestSeeds", wrongAnswer, []patch{
		{"release.Tracker.fallDue", `w.due = true`, `for _, e := range t.unreleased { e.due = e.due || e.slot <= w.slot }`},
	}},
	{"R6/ballot_of_a_receipt", "sim.TestR6ReceiptsAtAnOldBallotDoNotCount", wrongAnswer, []patch{
		{"release.Evidence.receipt", `report.Lead.Ballot.Compare(e.Ballot) < 0`, `false`},
	}},
	{"R6/ballot_of_a_gathered_receipt", "sim.TestGatheredReceiptsAtAnOldBallotDoNotCount", wrongAnswer, []patch{
		{"reports.Latest.Receipt", `l.report.Lead.Ballot != ballot`, `false`},
	}},
	{"R6/received_falls_back", "sim.TestR6LeftoversAreNotReceived", fork, []patch{
		{"paxos.Log.Doubt", `l.received = l.chosen`, ``},
	}},
	{"R6/accepted_falls_back", "sim.TestR6LeftoversAreNotVotes", fork, []patch{
		{"paxos.Log.Doubt", `min(l.accepted, l.chosen)`, `l.accepted`},
	}},
	{"R6/receipt_needs_no_fsync", "sim.TestR6SlowDiskOfAResponderDelaysNobody", timing, []patch{
		{"release.Evidence.receipt", `report.Received`, `report.Accepted`},
	}},
	{"R7/marks", "sim.TestR7ReceivedWriteHoldsReads", wrongAnswer, []patch{
		{"replica.Replica.mark", `if s.footprint.Writes &&`, `if false &&`},
	}},
	{"R7/marks_after_a_snapshot", "sim.TestR7MarksOutliveASnapshot", wrongAnswer, []patch{
		{"replica.Replica.startFrom", `r.released = c.Slot`, `r.released = c.Slot; r.cfg.Gate.Finish(r.log.Highest())`},
	}},
	{"R7/marks_after_a_start", "sim.TestR7MarksOutliveARestart", wrongAnswer, []patch{
		{"replica.Replica.startFrom", `r.mark(e, s, false)`, ``},
	}},
	{"R7/fill", "sim.TestR7LeftoverMarksAreOverwritten", noProgress, []patch{
		{"replica.Replica.steer", `r.fill()`, ``},
	}},

	// The roster, and stop times.
	{"R8/old_responders", "sim.TestR8ChangeWaitsForTheOldResponders", wrongAnswer, []patch{
		{"roster.View.ChangeAudience", `responders = append(responders, r.Responders...)`, `_ = r`},
	}},
	{"R8/new_responders", "sim.TestR8ChangeWaitsForTheNewResponders", wrongAnswer, []patch{
		{"roster.View.ChangeAudience", `slices.Clone(c.Responders)`, `[]string{}`},
	}},
	{"R8/later_writes_wait", "sim.TestR8ChangeWaitsForTheOldResponders", wrongAnswer, []patch{
		{"release.Tracker.fallDue", `w.due = true`, `for _, e := range t.unreleased { e.due = e.due || e.slot <= w.slot }`},
	}},
	{"R8/stop_on_receipt", "sim.TestR8ResponderStopsOnReceiptOfAChange", wrongAnswer, []patch{
		{"replica.Replica.scopePermit", `!roster.Names(e.Roster.Responders, self)`, `false`},
	}},
	{"R8/applied_roster", "sim.TestR8OnlyARespondersAnswerIsLocal", wrongAnswer, []patch{
		{"replica.Replica.scopePermit", `view.Coverage(self)`, `roster.Keys{{}}`},
	}},
	{"R8/holds_no_reads", "sim.TestR8ChangeHoldsNoReads", timing, []patch{
		{"replica.Replica.scopePermit", `!roster.Names(e.Roster.Responders, self)`, `true`},
	}},
	{"R9/wait_for_the_bound", "sim.TestR9ReleaseWaitsForTheSlowestClock", wrongAnswer, []patch{
		{"release.untilPassed", `max(bound, own)`, `0`},
	}},
	{"R9/stamp_takes_effect_in_time", "sim.TestR9UnnoticedClockErrorBlocksNothing", wrongAnswer, []patch{
		{"gate.From", `min(stopTime-now.Wall, limit)`, `stopTime - now.Wall`},
	}},
	{"R9/wait_ends_in_time", "sim.TestR9UnnoticedClockErrorBlocksNothing", noProgress, []patch{
		{"release.waiter.stopWait", `w.hasLapsed`, `w.hasLapsed || bound > 0`},
	}},
	{"R9/bad_clock", "sim.TestR9NodeWithABadClockStopsRelyingOnIt", wrongAnswer, []patch{
		{"clocktrust.Judge.Bound", `!j.trusted`, `false`},
	}},
	{"R9/off_by_default", "sim.TestR9IsOffWithoutABound", wrongAnswer, []patch{
		{"clocktrust.Judge.Bound", `return 0`, `return 50 * time.Millisecond`},
		{"clocktrust.Judge.Relies", `j.trusted`, `true`},
		{"clocks.Clocks.Doubt", `c.MaxOffset`, `50 * time.Millisecond`},
	}},
	{"R9/clock_step", "sim.TestR9ClockThatStepsIsNotReliedOn", wrongAnswer, []patch{
		{"clocktrust.Judge.Read", `step != 0`, `false`},
	}},
	{"R9/responder_has_a_wider_bound", "sim.TestR9FilesThatDiffer/wider_at_a_slow_responder", wrongAnswer, []patch{
		{"clocktrust.Judge.Heeds", ` && own <= stamped`, ``},
	}},
	{"R9/releaser_has_a_wider_bound", "sim.TestR9FilesThatDiffer/wider_at_a_fast_releaser", wrongAnswer, []patch{
		{"release.untilPassed", `max(bound, own)`, `bound`},
	}},
	{"R9/releaser_has_a_narrower_bound", "sim.TestR9FilesThatDiffer/narrower_at_a_fast_releaser", wrongAnswer, []patch{
		{"release.untilPassed", `max(bound, own)`, `own`},
	}},
	{"R9/small_steps_add_up", "sim.TestR9ClockThatSteppedIsNotTrustedAgain/creeping_forward", wrongAnswer, []patch{
		{"clocktrust.stepDetector.read", `d.moved + `, ``},
	}},
	{"R9/newcomer_gives_way", "sim.TestR9StepAwayFromOneClock", wrongAnswer, []patch{
		{"clocktrust.Judge.rival", `c.relies && !incumbent`, `false && incumbent`},
	}},
	{"R9/quarantine", "sim.TestR9SoleVoterSteps", wrongAnswer, []patch{
		{"clocktrust.Judge.Review", `+quarantine`, ``},
	}},
	{"R9/drift_after_a_step_back", "gate.TestFromAllowsForDrift", unitTest, []patch{
		{"gate.From", ` - wire.Drift(wait)`, ``},
	}},
	// Random seeds alone must find the two ways in which the first release trusted clocks.
	{"R9/seeds/each_file_its_own_bound", "sim.TestSeeds", wrongAnswer, []patch{
		{"clocktrust.Judge.Heeds", ` && own <= stamped`, ``},
		{"release.untilPassed", `max(bound, own)`, `own`},
	}},
	{"R9/seeds/step_forgets_nothing", "sim.TestSeeds", wrongAnswer, []patch{
		{"clocktrust.Judge.Read", `j.steppedAt = now.Mono`, ``},
		{"clocktrust.Judge.Read", `j.forgetEstimates()`, ``},
	}},
	{"R9/write_below_the_floor", "sim.TestR9StampsBelowTheFloorAreSpent/floor_first", wrongAnswer, []patch{
		{"replica.Replica.receive", ` && e.Slot > r.permit.floor`, ``},
	}},
	{"R9/floor_passes_a_write", "sim.TestR9StampsBelowTheFloorAreSpent/write_first", wrongAnswer, []patch{
		{"replica.Replica.raiseFloor", `r.cfg.Gate.Expose(s.mark)`, ``},
	}},
	{"R9/write_that_came_without_a_lease", "sim.TestR9StampsBelowTheFloorAreSpent", wrongAnswer, []patch{
		{"replica.Replica.receive", ` && r.cfg.Gate.IsSure(r.now)`, ``},
	}},
	{"R9/grant_waits_for_its_floor", "replica.TestAGrantCountsOnlyOnceTheStampsBelowItsFloorAreSpent", unitTest, []patch{
		{"replica.Replica.leaseEnd", `max(p.floor, r.settled.slot)`, `p.offered`},
	}},
	{"R9/released_without_this_node", "sim.TestR9StampIsSpentForANewResponder", wrongAnswer, []patch{
		{"replica.Replica.apply", `r.cfg.Gate.Expose(s.mark)`, ``},
	}},

	// Takeover.
	{"R10/bar", "sim.TestR10HolderThatStaysBehindLosesItsLease", noProgress, []patch{
		{"replica.Replica.mayGrant", `holder.Standing.Admitted()`, `true`},
	}},
	{"R10/growing_delay", "sim.TestR10ProbationGrows", timing, []patch{
		{"health.Standing.Bar", `2*s.probation`, `0`},
	}},
	{"R11/writes", "sim.TestR11WritesAndTheLogGoRoundADeadLink", noProgress, []patch{
		{"replica.Replica.sendVia", `m := `, `if _, ok := body.(*wire.Submit); ok { way = route.Detour{} }; m := `},
	}},
	{"R11/log", "sim.TestR11WritesAndTheLogGoRoundADeadLink", noProgress, []patch{
		{"replica.Replica.sendVia", `m := `, `if _, ok := body.(*wire.Append); ok { way = route.Detour{} }; m := `},
	}},
	// A third node's word for what is released is a second way round, so both must go.
	{"R11/other_detours", "sim.TestR11BothEndsLeaveADetourThatLeadsNowhere", noProgress, []patch{
		{"replica.Replica.reportToAll", `r.links.Router().TestOtherDetour(&p.Route, r.awake.Sub(p.HeardAt()), sent)`, ``},
	}},
	{"R11/reports", "sim.TestR11ReportsGoRoundADeadLink", noProgress, []patch{
		{"replica.Replica.sendVia", `m := `, `if _, ok := body.(*wire.Report); ok { way = route.Detour{} }; m := `},
		{"replica.Replica.release", `p.Report().Released`, `0*p.Report().Released`},
	}},
	{"R11/trickle", "sim.TestOneLinkTricklesAfterAnother", noProgress, []patch{
		{"route.Router.Blame", `other == nil ||`, `true ||`},
	}},
	{"R11/another_link_is_better", "sim.TestNoDetourWhereItWouldNotHelp", timing, []patch{
		{"route.Router.Blame", `now > other.probe.passedAt.Add(probeInterval)`, `false`},
	}},
	{"R11/detour_that_trickles", "sim.TestTwoVotersGoRoundWithoutEachOther", timing, []patch{
		{"route.Node.isDegradedWayTo", `n.is(wire.GoingRound)`, `false`},
		{"route.Node.isDoubtfulWayTo", `to.isKnownBad()`, `false`},                  // a second guard
		{"route.Node.isDoubtfulWayTo", `n.comesOnlyRound || !n.hears(to)`, `false`}, // and another
		{"linking.Links.stuckHop", `!adviser.Suspects()`, `true`},                   // and a third
	}},
	{"R11/restart_goes_round", "sim.TestR11RestartGoesRoundALinkWithoutTheLog/3_of_3/no_tail", noProgress, []patch{
		{"linking.Links.stuckHop", `!v.AwaitsRestart`, `true`},
	}},
	{"R11/restart_needs_no_current_majority", "sim.TestR11ARestartNeedsNoCurrentMajorityToGoRound", noProgress, []patch{
		{"linking.Links.mayBlame", `v.AwaitsRestart`, `false`},
	}},
	{"R11/restart_tests_the_link", "sim.TestR11RestartGoesRoundALinkWithoutTheLog/3_of_3/second_tail", timing, []patch{
		{"route.Router.Blame", `!suspect.probe.isOverdue(now)`, `false`},
	}},
	{"R11/ended_leader_blames_no_link", "sim.TestR11WaitForARecoveryKeepsANarrowLink", timing, []patch{
		{"linking.Links.stuckHop", `leader.Peer != v.Lead.Leader`, `false`},
	}},
	{"R11/voter_on_a_detour_is_served", "sim.TestR11BareMajorityWithADetourSettles", noProgress, []patch{
		{"leadership.Adviser.isServed", `v.hearsRelay(n)`, `false`},
	}},
	{"R11/voter_going_round_is_served", "sim.TestR11BareMajorityThatGoesRoundKeepsItsLeader", timing, []patch{
		{"leadership.Adviser.isServed", `n.is(wire.GoingRound)`, `false`},
	}},
	{"R11/deaf_voter_on_a_detour_is_not_served", "sim.TestADeafVoterOnADetourMakesNoMajorityForTheLeader", timing, []patch{
		{"leadership.Adviser.isServed", `n.AnswerDelay <= v.GeneralDelay()+a.Silence`, `true`},
	}},
	{"R12/another_feed", "sim.TestR12ReadersOfAPausedLeaderFindAnotherFeed", timing, []patch{
		{"feeding.Feeder.mayFeedReader", `p.IsSilent() || `, ``},
		{"feeding.Feeder.compareFeeds", `f.self.Report().Hears(a.Node)`, `f.self.Report().Hears(b.Node)`}, // a second guard
	}},
	{"R12/distant_neighbour", "sim.TestReaderInTheWrongRegionGetsItsLeaseBack", noProgress, []patch{
		{"feeding.Feeder.mayFeedReader", ` && !f.bringsLogFromAfar(p)`, ``},
	}},
	{"R12/neighbour_with_a_distant_feed", "sim.TestReaderBehindOneInTheWrongRegionGetsItsLeaseBack", noProgress, []patch{
		{"feeding.Feeder.bringsLogFromAfar", `isDistant(feed)`, `false`},
	}},

	// Restarts and membership. That a ballot names its owner's incarnation has no guard to
	// take away: a ballot has no other name for its owner.
	{"R13/votes", "sim.TestR13ForgetfulVoterDoesNotVote", fork, []patch{
		{"paxos.Decided", ` && m.Incarnation == v.From.Incarnation`, ``},
	}},
	{"R13/votes_after_a_clean_stop", "sim.TestR13StoppedVoterDoesNotUndoARestart/clean_of_3", fork, []patch{
		{"paxos.Decided", ` && m.Incarnation == v.From.Incarnation`, ``},
	}},
	// The holder and the grantor each see to this, so both must forget to.
	{"R13/grants_before_joining", "sim.TestR13ForgetfulVoterDoesNotGrant", wrongAnswer, []patch{
		{"phase.State.MayGrant", `s.HasJoined() && `, ``},
		{"lease.Holder.Until", `g.from == voter.Incarnation && `, ``},
	}},
	{"R13/grants_once_superseded", "sim.TestR13SupersededVoterDoesNotGrant", wrongAnswer, []patch{
		{"lease.Holder.Until", `g.from == voter.Incarnation && `, ``},
	}},
	{"R13/counts_in_R5", "release.TestCleared", unitTest, []patch{
		{"release.Evidence.vouchedPlain", `incarnation != voter.Incarnation`, `incarnation == 0`},
	}},
	{"R13/late_join", "sim.TestR13LateJoinDoesNotUndoANewerOne", noProgress, []patch{
		{"roster.View.withJoin", ` || v.Members[i].Incarnation != j.Replaces`, ``},
	}},
	{"R14/one_more_than_a_majority", "sim.TestR14EmptyAndOldDiskOfThreeWait", fork, []patch{
		{"paxos.DisksNeeded", `view.Majority()+1`, `view.Majority()`},
	}},
	{"R14/every_voter", "sim.TestR14TwoOldDisksOfFive", fork, []patch{
		{"restart.Judge.HearsEnoughDisks", `len(j.absentVoters()) > 0`, `false`},
		{"paxos.Roll.Complete", `!known || entry.answered <= r.changedAt`, `known && entry.answered <= r.changedAt`},
	}},
	{"R14/every_voter_is_heard", "sim.TestR14TwoOldDisksOfFive", failure{"wrong reason to wait", `does not mention "waits for`}, []patch{
		{"restart.Judge.HearsEnoughDisks", `len(j.absentVoters()) > 0`, `false`},
	}},
	{"R14/every_voter_accepts", "paxos.TestDecided", unitTest, []patch{
		{"paxos.Roll.Decided", `entry.disk != Empty`, `entry.disk != Empty && voter != view.Voters[len(view.Voters)-1]`},
	}},
	{"R14/roll_call", "sim.TestR14LatePromisesOfRebuiltVotersCannotUndoAWrite", fork, []patch{
		{"paxos.Roll.Complete", ` || entry.answered <= r.changedAt`, ``},
		{"paxos.voteOf", `v.From == from`, `v.From.Node == from.Node`},
	}},
	{"R14/empty_at_the_roll_call", "sim.TestR14LateWordOfAnEmptyVoterDoesNotCount", fork, []patch{
		{"paxos.Roll.Complete", ` || entry.answered <= r.changedAt`, ``},
	}},
	{"R14/still_empty", "paxos.TestRollNeedsAllAtOneInstant", unitTest, []patch{
		{"paxos.Roll.Answered", `entry.disk == Empty && !empty`, `false`},
	}},
	{"R14/enrolled_incarnations", "sim.TestR14OldDisksInTurnCannotReviveARestartsLeader", fork, []patch{
		{"paxos.voteOf", `v.From == from`, `v.From.Node == from.Node`},
	}},
	{"R14/new_roll", "sim.TestR14RestartGoesOnAfterAVoterRestartsAgain", noProgress, []patch{
		{"replica.Replica.steer", `r.rollHasFailed()`, `false`},
	}},
	{"R14/voters_in_the_file", "sim.TestR14OldDisksOfASmallerClusterWait", fork, []patch{
		{"restart.Judge.MayBeOutgrown", ` || len(j.awaitedNewcomers(v)) > 0`, ``},
	}},
	{"R14/remembers_what_is_chosen", "sim.TestR14OldDiskRemembersThatOthersWereAhead", fork, []patch{
		{"restart.Judge.MayBeOutgrown", `j.lacksChosenSlots(v) || `, ``},
	}},
	{"R14/newcomers_promise", "sim.TestR14OldDiskAsksANewVoterForItsLog", fork, []patch{
		{"restart.Judge.NewcomersToAsk", `!j.votesInRestart(v)`, `true`},
	}},
	{"R14/newcomers_of_any_voter", "sim.TestR14OwnerWithAnOldFileAsksTheNewVotersToo", fork, []patch{
		{"replica.Replica.promise", `p.Newcomers = r.restart.NewcomersToAsk(r.restartView())`, `if r.lead.Leader == r.self.Peer { p.Newcomers = r.restart.NewcomersToAsk(r.restartView()) }`},
	}},
	{"R14/newcomer_is_empty_now", "sim.TestR14LateWordOfAnEmptyNewcomerDoesNotCount", fork, []patch{
		{"restart.isReporting", `p.AliveAt() <= since`, `false`},
	}},
	{"R14/file_may_be_one_behind", "sim.TestR14OldDisksWaitWithAFileThatIsOneVoterBehind", fork, []patch{
		{"restart.Judge.Newcomers", `2*forgetful > len(file)`, `2*forgetful >= len(file)`},
	}},
	{"R14/newcomers_at_one_instant", "sim.TestR14NewcomersThatAreEmptyInTurnDoNotCount", fork, []patch{
		{"restart.isReporting", `p.AliveAt() <= since`, `p.AliveAt() == 0`},
	}},
	{"R14/outgrown_promises_nothing", "sim.TestR14OneVotersDoubtStopsARestart", fork, []patch{
		{"replica.Replica.promise", `r.restart.MayBeOutgrown(r.restartView())`, `false`},
	}},
	{"R14/recovery_hears_every_disk", "sim.TestR14RecoveryWaitsForEveryDiskThatIsHeard", fork, []patch{
		{"admin.Survey.planFrom", `PlanOneSide(tails)`, `PlanOneSide(tails[:min(len(tails), 3)])`},
	}},
	{"R14/empty_disk", "sim.TestR14EmptyAndOldDiskOfThreeWait", fork, []patch{
		{"replica.New", `boot.Vote.Whole`, `true`},
	}},
	{"R14/cluster_of_one", "sim.TestR14ClusterOfOneRestartsByItself", noProgress, []patch{
		{"paxos.DisksNeeded", `min(view.Majority()+1, len(view.Voters))`, `view.Majority() + 1`},
	}},
	{"R14/listen_first", "sim.TestR14OldDiskOfAClusterOfOneListensFirst", fork, []patch{
		{"restart.Judge.mayRestart", `.Add(Grace)`, ``},
	}},
	{"R14/return_after_force", "sim.TestR14VoterReturnsAfterAForcedRecovery", fork, []patch{
		{"recovery.MayCross", `Compare(own, other) == Agree`, `true`},
	}},
	{"R15/one_at_a_time", "sim.TestR15OfTwoChangesAtOnceOneFails", wrongAnswer, []patch{
		{"roster.View.WithMembership", ` && w.Members.Base == v.Version`, ``},
	}},
	{"R15/next_waits_for_release", "sim.TestR15NextChangeWaitsForTheRelease", wrongAnswer, []patch{
		{"replica.Replica.changeMembers", `r.chosen.view.Version != r.settled.view.Version`, `false`},
	}},
	{"R15/all_nodes_respond", "sim.TestR15RemovalWaitsForTheNodeRemoved", wrongAnswer, []patch{
		{"replica.Replica.apply", `before.Everyone()`, `before.Nobody()`},
	}},
	{"R15/later_writes_wait", "sim.TestR15RemovalWaitsForTheNodeRemoved", wrongAnswer, []patch{
		{"release.Tracker.fallDue", `w.due = true`, `for _, e := range t.unreleased { e.due = e.due || e.slot <= w.slot }`},
	}},
	{"R15/every_membership_received", "sim.TestR15LeaseNeedsEveryMembershipReceived", wrongAnswer, []patch{
		{"replica.Replica.scopePermit", `p.voters = append(p.voters, view.WithMembers(e.Members.Members).Voters)`, ``},
	}},
	{"R15/stop_on_own_removal", "sim.TestR15NodeStopsOnReceiptOfItsRemoval", wrongAnswer, []patch{
		{"replica.Replica.scopePermit", `m.Node == self.Node`, `true`},
	}},

	// The traps. Commands run at release, so there is no applied value to guard, and the first
	// mutant changes that construction instead. Three more are ruled out the same way and have
	// no row: a snapshot is a checkpoint, which holds only what is released; the stream grows
	// only as slots are settled; and the gate never sees whether a key is absent. A read
	// behind pipelined writes is package server's concern, which the simulator leaves out.
	{"trap/applied_is_not_released", "sim.TestRestartedNodeRevealsNothingUnreleased", wrongAnswer, []patch{
		{"replica.Replica.release", `known := r.disk.membersAt`, `known := max(r.disk.membersAt, r.phase.JoinSlot())`},
	}},
	{"trap/many_keys_on_one_responder", "sim.TestMultiKeyReadNeedsAResponderForAllKeys", wrongAnswer, []patch{
		{"gate.permit.allowsAll", `range keys`, `range keys[:1]`},
	}},
	{"trap/expiry_is_logged", "sim.TestTokenExpiresByTheLogAlone", fork, []patch{
		{"kv.Machine.Chores", `chores = append(chores, m.nextTick())`, `if m.Once.Interval == 0 { m.retries.ForgetTokens(1 << 60) }; chores = append(chores, m.nextTick())`},
	}},
	// R5 keeps these in order as well.
	{"trap/pipeline_order", "sim.TestPipelinedWritesBecomeVisibleInOrder", wrongAnswer, []patch{
		{"release.Tracker.fallDue", `w.due = true`, `for _, e := range t.unreleased { e.due = e.due || e.slot <= w.slot }`},
	}},
	{"trap/marks_by_a_secret_hash", "sim.TestAWriteHoldsNoReadOfAKeyWithTheSameHash", timing, []patch{
		{"gate.Gate.id", `maphash.Bytes(g.seed, key)`, `Hash(key) + 0*maphash.Bytes(g.seed, key)`},
	}},
	{"trap/write_applies_once", "sim.TestWriteAppliesOnceThoughOrderedTwice", wrongAnswer, []patch{
		{"replica.ledger.apply", `w.Seq == last+1`, `w.Seq <= last+1`},
		{"replica.leader.isNext", `w.Seq == `, `w.Seq != 0 && w.Seq <= `},
	}},
	{"trap/vote_needs_fsync", "sim.TestVotesWaitForTheDisk", fork, []patch{
		{"replica.Replica.report", `r.log.Accepted()`, `r.log.Received()`},
	}},
	{"trap/commit_point_is_not_the_log", "sim.TestLogOnDiskIsNotTakenAsChosen", fork, []patch{
		{"replica.New", `boot.Vote.Chosen), boot.Entries`, `^wire.Slot(0)), boot.Entries`},
	}},

	// Guards that no numbered rule names, most of them added after a review.
	{"mended/partial_tail", "sim.TestRecoveryWithAChangeInTheTail", noProgress, []patch{
		{"paxos.Recovery.Tail", `return tail, false`, `return nil, false`},
	}},
	{"mended/tail_in_pages", "sim.TestTailLongerThanOnePromise", fork, []patch{
		{"paxos.promise.speaksThrough", `if p.More`, `if false`},
	}},
	{"mended/removed_witness", "sim.TestRemovedVoterRestartsBeforeItsRemovalIsReleased", noProgress, []patch{
		{"replica.Replica.mayWitness", `!r.self.IsMember()`, `false`},
	}},
	{"mended/removal_is_remembered", "sim.TestRestartFromBeforeARemovalDoesNotWaitForTheRemoved", noProgress, []patch{
		{"replica.Replica.save", `, Released: d.membersAt`, ``},
	}},
	{"mended/snapshot_of_an_old_era", "sim.TestSnapshotsDoNotCrossAForcedRecovery", noProgress, []patch{
		{"replica.Replica.restore", `!r.mayInstall(c)`, `false`},
	}},
	{"mended/ballot_of_a_snapshot", "sim.TestCrashRightAfterASnapshotKeepsItsBallot", wrongAnswer, []patch{
		{"replica.New", `c.Ballot.Compare(r.lead.Ballot) > 0`, `false`},
	}},
	{"mended/log_follows_its_snapshot", "sim.TestVoterCatchesUpFromTheSourceOfItsSnapshot", noProgress, []patch{
		{"feeding.Feeder.sequel", `p != nil &&`, `false &&`},
	}},
	{"mended/source_that_trickles", "sim.TestASourceThatTricklesIsPassedOver", noProgress, []patch{
		{"feeding.Feeder.WatchSource", `fetched >= c.fetched+leastFetched`, `fetched > c.fetched`},
	}},
	{"mended/every_source_is_slow", "sim.TestASnapshotEndsThoughEverySourceIsSlow", noProgress, []patch{
		{"feeding.catchUp.patience", `len(c.passedOver)`, `0`},
	}},
	{"mended/source_that_trims", "sim.TestASourceThatDoesNotSendTheLogIsPassedOver", noProgress, []patch{
		{"feeding.Feeder.OnTrimmed", `append(c.passedOver, from.Node)`, `nil`},
	}},
	{"mended/writes_pile_up", "sim.TestWritesDoNotPileUpBehindASlotThatIsHeldUp", unbounded, []patch{
		{"intake.Intake.isAtCapacity", `flight.Bytes+in.all.Bytes >= maxBytes`, `maxBytes < 0`},
	}},
	{"mended/patience_outlasts_a_queue", "sim.TestBurstOnNarrowLinksPasses", noProgress, []patch{
		{"leadership.Adviser.wasHasty", `a.progressAt < a.ballotAt.Add(settledBallot)`, `v.Now < a.ballotAt.Add(settledBallot)`},
		{"route.gauge.backlogDelay", `!g.isFull(now, load)`, `true`}, // a second guard
		{"route.Router.Path", `largeWriteDelay(leader, load)`, `0`},  // and a third
		{"replica.Replica.stuckWrite", `own[0].since+stuckAfter`, `own[0].since+time.Hour`},
	}},
	{"mended/less_patience_is_no_suspicion", "sim.TestR14RecoveryEndsOnANarrowLinkWithASlowDisk", noProgress, []patch{
		{"leadership.Adviser.calmDown", `a.slowness /= 2`, `a.slowness /= 1`},
	}},
	{"mended/pauses_are_not_haste", "sim.TestPausesLeaveNoPatienceForADeafLeader", timing, []patch{
		{"leadership.Adviser.wasHasty", `stopped &&`, `false && stopped &&`},
	}},
	{"mended/silence_is_no_queue", "sim.TestLeaderPausesAfterPatienceHasGrown", timing, []patch{
		{"leadership.Adviser.silentFor", `a.leaderHasWorked(v)`, `false`},
	}},
	{"mended/patience_outlasts_a_takeover", "sim.TestLeadersThatFreezeAsTheyTakeOver", noProgress, []patch{
		{"leadership.Adviser.silentFor", `a.leaderHasWorked(v)`, `true`},
	}},
	{"mended/voters_name_one_backup", "sim.TestABackupThatOnlySeemsSlowKeepsItsTurn/barred_but_prompt", timing, []patch{
		{"leadership.Adviser.nextInTurn", `n == nil`, `n == nil || i == 0 && !n.Admitted && !v.isSelf(n)`},
	}},
	{"mended/backup_without_a_lease", "sim.TestBestPlacedBackupWithoutALeaseIsPassedOver", timing, []patch{
		{"leadership.Adviser.RankBackups", `n.is(wire.Leased)`, `true`},
	}},
	{"mended/lost_promise", "sim.TestWritesResumeSoonAfterALongPromiseWasLost", noProgress, []patch{
		{"replica.takeover.unpromised", `probeAt > t.promisedAt`, `false`},
		{"parcel.Tail.LeaveBallot", `peer.Lead.Ballot != ballot`, `true`}, // a second guard: the promise would be short
	}},
	{"mended/joins_pile_up", "sim.TestJoinsDoNotPileUp", unbounded, []patch{
		{"replica.Replica.orderAll", `r.isNewJoin(w)`, `w.Join != nil`},
	}},
	{"mended/time_in_doubt", "sim.TestNoBanEndsEarlyWhileTheClocksCannotBeSettled/after_recovery", wrongAnswer, []patch{
		{"calendar.NewCalendar", `c.near(read[minority]) && c.near(read[n-1-minority])`, `minority >= 0`},
	}},
	{"mended/leader_in_doubt", "sim.TestClocksThatGoWrongInTurnEndNoBan", wrongAnswer, []patch{
		{"calendar.Dating.Due", `d.InDoubt(now)`, `false`},
	}},
	{"mended/sparse_writes", "monitor.TestAQuietBeatIsNoFreezeWhileWritesAreFew", unitTest, []patch{
		{"monitor.Monitor.NoteMessage", `traffic.WriteRate < fewWrites`, `false`},
	}},
	{"mended/lopsided_links", "sim.TestNobodyIsBarredForLopsidedLinks", noProgress, []patch{
		{"monitor.Monitor.lopsidedness", `max(extra, 0)`, `0`},
	}},
	{"mended/probe_outlives_its_sender", "sim.TestAProbeThatWaitedIsNotEchoedToTheNextIncarnation", noProgress, []patch{
		{"replica.Replica.orderEarly", `s.sender == s.from.Incarnation`, `true`},
	}},
	{"mended/malformed_echo", "sim.TestMalformedMessages/echo", crash, []patch{
		{"replica.Replica.onEcho", `min(e.Ordered, o.lastSeq)`, `e.Ordered`},
	}},
	{"mended/malformed_promise", "sim.TestMalformedMessages/promise", crash, []patch{
		{"paxos.Recovery.Add", `p.Entries[i].Slot != p.After+1+wire.Slot(i)`, `i < 0`},
	}},
}
