package mutants

// The guards that keep a healthy majority writing while a minority is sick.
func init() {
	table = append(table, []mutant{
		{"stalls/lateness_is_no_distance", "sim.TestALateNodeIsNotOwedInAnIdleCluster", stall, []patch{
			{"replica.Replica.lateness", `r.isTooFar(p)`, `false`},
		}},
		{"stalls/late_node_under_load", "sim.TestALateNodeStopsNoWrites/reader", stall, []patch{
			{"replica.Replica.lateness", `r.isTooFar(p)`, `false`},
			{"replica.Replica.lags", `min(r.expectedLag(p), hopelessLag)`, `r.expectedLag(p)`}, // a second guard
		}},
		{"stalls/replaced_voters_come_last", "sim.TestTwoSickVotersDoNotKeepTheLead/their_log_is_lost", stall, []patch{
			{"replica.Replica.rankBackups", `max(p.shunnedUntil, r.awake)`, `r.awake`},
		}},
		{"stalls/turn_goes_down_the_list", "sim.TestTwoBackupsThatCannotTakeOverArePassed", stall, []patch{
			{"replica.Replica.candidates", `backups[i+1:], backups[:max(i, 0)]`, `backups[:max(i, 0)], backups[i+1:]`},
			{"replica.Replica.candidates", `r.takeover.failed`, `r.takeover.failed[:0]`}, // a second guard
		}},
		{"stalls/leader_needs_a_majority", "sim.TestALeaderThatReachesNoMajorityIsReplaced", stall, []patch{
			{"replica.Replica.watchLeader", `slow || outnumbered`, `slow || outnumbered && false`},
		}},
		{"stalls/suspicions_that_last", "sim.TestAHealthyVoterGetsPastASickLeader/half_are_unheard", stall, []patch{
			{"replica.Replica.leaderLacksMajority", `t.servingAt+lasting`, `t.servingAt+time.Hour`},
		}},
		{"stalls/stuck_probes_blame_a_link", "sim.TestAHealthyVoterGetsPastASickLeader/in_a_new_ballot", stall, []patch{
			{"replica.Replica.stuckHop", `!t.suspects`, `true`},
		}},
		{"stalls/late_link_stays_silent", "sim.TestALinkThatIsSecondsLateIsNotGoneBackTo", stall, []patch{
			{"replica.Replica.hear", `p.showsDirectWay(m, r.awake)`, `true`},
		}},
		{"stalls/disk_steps_aside", "sim.TestADiskFallsBehindTheLog/leader/slowly", stall, []patch{
			{"replica.Replica.watchBacklog", `l.outrun = true`, `l.outrun = false`},
		}},
		{"stalls/slow_start_wins_no_lease", "sim.TestAWokenLeaderIsNotOwedUntilItHasCaughtUp", timing, []patch{
			{"replica.Replica.lags", `p.standing.Admitted()`, `true`},
		}},
		{"stalls/older_lag_counts", "sim.TestATakeoverReadmitsNoHolderThatIsFarBehind", timing, []patch{
			{"replica.Replica.lags", `p.standing.Admitted()`, `true`},
		}},
		{"stalls/lag_from_before_the_ballot", "sim.TestATakeoverReadmitsNoPardonedHolderThatIsBehind", timing, []patch{
			{"replica.Replica.lags", `p.report().Received < r.takeover.chosenBefore`, `false`},
		}},
		{"stalls/near_feed_goes_on", "sim.TestANearFeedGoesOnUntilAFarOneCanBegin", timing, []patch{
			{"replica.Replica.feeds", `r.turnedAfarInTakeover(p)`, `false`},
		}},
		{"stalls/overtaken_survey", "sim.TestAnOvertakenSurveyChangesNoRanking", timing, []patch{
			{"replica.Replica.onSurvey", `s.Seq < from.survey.Seq`, `false`},
		}},
		{"stalls/stopped_backup_is_passed", "sim.TestBackupPausesJustAfterTheLeader", timing, []patch{
			{"replica.Replica.backupHasStopped", `!t.suspects`, `true`},
		}},
		{"stalls/large_write_is_excused", "sim.TestOneLargeValueUnseatsNoLeader", stall, []patch{
			{"replica.Replica.largeWriteExcuse", `!leader.is(wire.LargeWrite)`, `true`},
		}},
		{"stalls/large_writes_excuse_ends", "sim.TestAStreamOfLargeValuesKeepsNoSickLeader", timing, []patch{
			{"replica.Replica.hasLargeWrite", `l.largeSince+largeWritesWarmUp`, `l.largeSince+time.Hour`},
		}},
		{"stalls/wider_link_ends_the_excuse", "sim.TestANewLeadersLinksAreTooNarrow", stall, []patch{
			{"replica.Replica.leaderLinkIsFull", `!r.rivalIsWider()`, `true`},
		}},
		{"stalls/narrow_rival_keeps_the_excuse", "sim.TestABurstOnLinksThatAreAllNarrowCostsNoTakeover", stall, []patch{
			{"replica.Replica.onRivalSounding", `clearlyWider*r.rateToBeat()`, `0*r.rateToBeat()`},
		}},
		{"stalls/rival_must_feed_all_voters", "sim.TestAPauseOnNarrowUplinksCostsNoTakeover", timing, []patch{
			{"replica.Replica.onRivalSounding", `len(r.chosen.view.Voters) - 1`, `1`},
		}},
		{"stalls/burst_shows_a_full_link", "sim.TestABurstThatOverflowsTheLinksCostsNoTakeover", timing, []patch{
			{"replica.Replica.watchLeaderLink", `r.burstIsQueued(leader, late)`, `false`},
		}},
		{"stalls/leader_answers_by_the_same_way", "sim.TestALeaderAnswersByTheVotersDetour", stall, []patch{
			{"replica.Replica.wayBack", `r.leader == nil`, `true`},
		}},
		{"stalls/missed_voter_is_no_detour", "sim.TestALeaderTakesNoDetourThroughAVoterThatItMisses", timing, []patch{
			{"replica.peer.isDoubtfulWayTo", `p.is(wire.Burdened) || p.is(wire.Suspects)`, `p.is(wire.Burdened)`},
		}},
		{"stalls/new_leader_gets_less_grace", "sim.TestANewLeaderThatServesNoMajorityGoesSoon", timing, []patch{
			{"replica.Replica.leaderLacksMajority", `lasting /= 2`, `lasting /= 1`},
		}},
		{"stalls/outrun_link_is_given_up", "sim.TestAVoterGoesRoundALinkThatTheLogOutruns", timing, []patch{
			{"replica.Replica.stuckHop", `!r.logOutrunsLink()`, `true`},
		}},
		{"stalls/burst_costs_no_link", "sim.TestAVoterBehindABurstKeepsItsLink", timing, []patch{
			{"replica.Replica.logOutrunsLink", `r.rival.losing`, `true`},
		}},
		{"stalls/link_must_carry_the_log", "sim.TestOneLinkCarriesMuchButLessThanTheLog", timing, []patch{
			{"replica.Replica.soundingLimit", `!p.trickles`, `true`},
		}},
		{"stalls/general_silence_is_excused", "sim.TestAStepInAllDelaysCostsNoTakeover", timing, []patch{
			{"replica.Replica.watchLeader", `t.quorumAt+silentFor+excuse`, `t.quorumAt+silentFor`},
		}},
		{"stalls/cut_closes_the_window", "sim.TestLinksThatAreNearlyFullAreCut", timing, []patch{
			{"replica.Replica.writesAreStuck", `!r.hearsVoters()`, `false`},
		}},
		{"stalls/well_voter_is_tested_first", "sim.TestASickNeighbourDoesNotDelayADetour", stall, []patch{
			{"replica.Replica.goRound", `q.is(wire.Current)`, `true`},
		}},
		{"stalls/own_pause_is_no_distance", "sim.TestANodeDoesNotTakeItsOwnPauseForDistance", timing, []patch{
			{"replica.Replica.onGrant", `g.Sent >= r.life.wokeAt`, `true`},
		}},
		{"stalls/own_pause_is_no_general_delay", "sim.TestAWokenVoterSuspectsAStoppedLeaderPromptly", timing, []patch{
			{"replica.Replica.answerDelay", `max(voter.answered, r.life.wokeAt)`, `voter.answered`},
		}},
		{"stalls/deaf_leader_is_no_feed", "sim.TestReadersLeaveADeafLeader", stall, []patch{
			{"replica.Replica.current", `r.hearsVoters()`, `true`},
		}},
		{"stalls/deaf_voter_is_not_served", "sim.TestADeafVoterMakesNoMajorityForTheLeader", stall, []patch{
			{"replica.Replica.leaderLacksMajority", `r.hearsMajority(p)`, `true`},
		}},
		{"stalls/deaf_voter_gets_no_turn", "sim.TestALeaderDoesNotHandOverToADeafVoter", timing, []patch{
			{"replica.Replica.fitToLead", `!r.hearsMajority(p)`, `false`},
		}},
		{"stalls/bad_detour_is_left_at_once", "sim.TestADetourThatTricklesIsLeftWithABacklog", timing, []patch{
			{"replica.Replica.routeLog", `hop.trickles`, `false`},
		}},
		{"stalls/full_disk_is_no_way", "sim.TestNoDetourLeadsThroughANodeWhoseDiskIsFull", timing, []patch{
			{"replica.peer.isDoubtfulWayTo", `p.is(wire.Burdened) || p.is(wire.Suspects)`, `false`}, // and a second guard
		}},
		{"stalls/old_suspicions_wait", "sim.TestOldSuspicionsUnseatNoNewLeader", timing, []patch{
			{"replica.Replica.awaitsFresherNews", `r.nearestMajority(r.answerAge) <= oldNews`, `true`},
		}},
		{"stalls/only_one_cut_excuses_silence", "sim.TestLinksThatKeepStoppingKeepNoPausedLeader", stall, []patch{
			{"replica.Replica.noteCut", `leader.heard >= t.cutAt`, `true`},
		}},
		{"stalls/wait_for_news_ends", "sim.TestLinksThatKeepStoppingKeepNoPausedLeader", stall, []patch{
			{"replica.Replica.replaceLeader", `if quorum, fit = r.restartQuorum()`, `r.takeover.waitUntil = 0; if quorum, fit = r.restartQuorum()`},
		}},
		{"stalls/late_voter_gets_no_turn", "sim.TestAVoterThatIsSecondsLateGetsNoTurn", timing, []patch{
			{"replica.Replica.wantedLeader", `r.answersLate(p)`, `false`},
		}},
		{"stalls/slow_backup_is_passed", "sim.TestLeaderPausesJustAfterItsBackupTurnedSlow", timing, []patch{
			{"replica.Replica.wantedLeader", `r.hasTurnedSlow(p)`, `false`},
		}},
		{"stalls/prompt_backup_keeps_its_turn", "sim.TestABackupThatOnlySeemsSlowKeepsItsTurn/barred_but_prompt", timing, []patch{
			{"replica.Replica.hasTurnedSlow", `r.answerDelay(voter) > r.generalDelay()+basePatience`, `voter != r.self`},
		}},
		{"stalls/admitted_backup_keeps_its_turn", "sim.TestABackupThatOnlySeemsSlowKeepsItsTurn/late_but_admitted", timing, []patch{
			{"replica.Replica.hasTurnedSlow", `!voter.standing.Admitted()`, `true`},
		}},
		{"stalls/failed_backups_come_last", "sim.TestTwoRankingsDoNotKeepTheLeadBetweenSickVoters", stall, []patch{
			{"replica.Replica.candidates", `r.takeover.failed`, `r.takeover.failed[:0]`},
		}},
		{"stalls/outbid_backup_has_not_failed", "sim.TestASplitRoundDoublesNoPatience", timing, []patch{
			{"replica.Replica.adopt", `lead.Ballot.Round == r.lead.Ballot.Round`, `false`},
		}},
		{"stalls/light_log_is_no_backlog", "sim.TestALightLogTakesADetourAtOnce", timing, []patch{
			{"replica.Replica.backlogTo", `hopelessLag, toCarry`, `hopelessLag, toCarry+time.Hour`},
		}},
		{"stalls/wider_link_ends_the_excuse_for_losses", "sim.TestABurstExcusesNoLeaderWhoseLinksAreNarrowest", timing, []patch{
			{"replica.Replica.freezeExcuse", `r.leaderLinkIsFull()`, `true`},
		}},
		{"stalls/backlog_moves_no_leader", "sim.TestABurstOnNarrowLinksMovesNoLeader", timing, []patch{
			{"replica.Replica.place", `r.hasBacklog()`, `false`},
		}},
		{"stalls/shared_deafness_is_excused", "sim.TestReportsOfDeafnessAfterACutCostNoTakeover", timing, []patch{
			{"replica.Replica.leaderLacksMajority", `r.awake < r.life.deafAt+calmSpell`, `false`},
		}},
		{"stalls/cut_makes_no_leader_late", "sim.TestACutOfAllLinksUnseatsNoFarLeader", timing, []patch{
			{"replica.Replica.watchLeader", `max(t.progressAt, cutUntil)`, `max(t.progressAt, 0*cutUntil)`},
		}},
		{"stalls/cut_ends_before_voters_are_heard", "sim.TestACutOfAllLinksHardlyDelaysAFarTakeover", timing, []patch{
			{"replica.Replica.watchLeader", `r.majorityRoundTrip()*3/4`, `0`},
		}},
		{"stalls/reader_with_a_full_disk_is_no_way", "sim.TestNoDetourLeadsThroughAReaderWhoseDiskIsFull", timing, []patch{
			{"replica.peer.isDoubtfulWayTo", `p.is(wire.Burdened)`, `false`},
		}},
		{"stalls/burst_waits_for_a_detour", "sim.TestABurstThatSilencesALinkIsNotSentRound", timing, []patch{
			{"replica.Replica.backlogTo", `bytes >= leastCarried`, `false`},
		}},
		{"stalls/long_grants_keep_a_margin", "sim.TestTwoSpikesAtOnceCostNoLease", timing, []patch{
			{"lease.Holder.Request", `length-maxUnused`, `length-2*maxUnused`},
		}},
	}...)
}
