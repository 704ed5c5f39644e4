package mutants

// The guards that keep a healthy majority writing while a minority is sick.
func init() {
	table = append(table, []mutant{
		{"stalls/lateness_is_no_distance", "sim.TestALateNodeIsNotOwedInAnIdleCluster", stall, []patch{
			{"monitor.Monitor.lateness", `m.peers.IsTooFar(p)`, `false`},
		}},
		// Any of these three bars the node, so each has a mutant of its own too. Only together do they stop the writes.
		{"stalls/late_node_under_load", "sim.TestALateNodeStopsNoWrites/reader", stall, []patch{
			{"monitor.Monitor.lateness", `m.peers.IsTooFar(p)`, `false`},
			{"monitor.Monitor.lateness", `m.peers.SlowsTakeovers(p)`, `false`},
			{"monitor.Monitor.lags", `min(m.ExpectedLag(v, p), hopelessLag)`, `m.ExpectedLag(v, p)`},
		}},
		{"stalls/replaced_voters_come_last", "sim.TestTwoSickVotersDoNotKeepTheLead/their_log_is_lost", stall, []patch{
			{"leadership.Adviser.RankBackups", `max(b.until, v.Now)`, `v.Now`},
		}},
		{"stalls/turn_goes_down_the_list", "sim.TestTwoBackupsThatCannotTakeOverArePassed", stall, []patch{
			{"leadership.succession.Candidates", `backups[i+1:], backups[:max(i, 0)]`, `backups[:max(i, 0)], backups[i+1:]`},
			{"leadership.succession.Candidates", `s.failed`, `s.failed[:0]`}, // a second guard
		}},
		{"stalls/leader_needs_a_majority", "sim.TestALeaderThatReachesNoMajorityIsReplaced", stall, []patch{
			{"leadership.Adviser.Watch", `slow || outnumbered`, `slow || outnumbered && false`},
		}},
		{"stalls/suspicions_that_last", "sim.TestAHealthyVoterGetsPastASickLeader/half_are_unheard", stall, []patch{
			{"leadership.Adviser.lacksMajority", `a.servingAt.Add(lasting+`, `a.servingAt.Add(time.Hour+`},
		}},
		{"stalls/stuck_probes_blame_a_link", "sim.TestAHealthyVoterGetsPastASickLeader/in_a_new_ballot", stall, []patch{
			{"linking.Links.stuckHop", `!adviser.Suspects()`, `true`},
		}},
		{"stalls/late_link_stays_silent", "sim.TestALinkThatIsSecondsLateIsNotGoneBackTo", stall, []patch{
			{"route.Node.Hear", `n.showsDirectWay(m, now.Add(-silence))`, `true`},
		}},
		{"stalls/disk_steps_aside", "sim.TestADiskFallsBehindTheLog/leader/slowly", stall, []patch{
			{"monitor.Monitor.watchDisk", `s.isDiskOutrun = true`, `s.isDiskOutrun = false`},
		}},
		{"stalls/slow_start_wins_no_lease", "sim.TestAWokenLeaderIsNotOwedUntilItHasCaughtUp", timing, []patch{
			{"monitor.Monitor.lags", `p.Standing.Admitted()`, `true`},
		}},
		{"stalls/older_lag_counts", "sim.TestATakeoverReadmitsNoHolderThatIsFarBehind", timing, []patch{
			{"monitor.Monitor.lags", `p.Standing.Admitted()`, `true`},
		}},
		{"stalls/lag_from_before_the_ballot", "sim.TestATakeoverReadmitsNoPardonedHolderThatIsBehind", timing, []patch{
			{"monitor.Monitor.lags", `p.Report().Received < m.adviser.ChosenBefore()`, `false`},
		}},
		{"stalls/near_feed_goes_on", "sim.TestANearFeedGoesOnUntilAFarOneCanBegin", timing, []patch{
			{"feeding.Feeder.shouldFeed", `f.turnedAfarInTakeover(v, p)`, `false`},
		}},
		{"stalls/overtaken_survey", "sim.TestAnOvertakenSurveyChangesNoRanking", timing, []patch{
			{"replica.Replica.onSurvey", `s.Seq < from.Survey().Seq`, `false`},
		}},
		{"stalls/stopped_backup_is_passed", "sim.TestAStoppedBackupIsPassedWithoutAskingTheOthers", timing, []patch{
			{"leadership.Adviser.backupHasStopped", `!a.suspects`, `true`},
		}},
		{"stalls/large_write_is_excused", "sim.TestAStreamOfLargeValuesUnseatsNoLeader", stall, []patch{
			{"route.largeWriteDelay", `!leader.is(wire.LargeWrite)`, `true`},
		}},
		{"stalls/large_writes_excuse_ends", "sim.TestAStreamOfLargeValuesKeepsNoSickLeader", timing, []patch{
			{"route.surge.lasts", `s.since.Add(maxSurge)`, `s.since.Add(time.Hour)`},
		}},
		{"stalls/wider_link_ends_the_excuse", "sim.TestANewLeadersLinksAreTooNarrow", stall, []patch{
			{"route.gauge.isFull", `!g.comparison.foundWider(now, load.Lead)`, `true`},
		}},
		{"stalls/narrow_rival_keeps_the_excuse", "sim.TestABurstOnLinksThatAreAllNarrowCostsNoTakeover", stall, []patch{
			{"route.Router.onComparison", `clearlyWider*load.rateToBeat()`, `0*load.rateToBeat()`},
		}},
		{"stalls/rival_must_feed_all_voters", "sim.TestAPauseOnNarrowUplinksCostsNoTakeover", timing, []patch{
			{"route.Router.onComparison", `load.Voters - 1`, `1`},
		}},
		{"stalls/burst_shows_a_full_link", "sim.TestABurstThatOverflowsTheLinksCostsNoTakeover", timing, []patch{
			{"route.Router.Observe", `leader.is(wire.Burst)`, `false`},
		}},
		{"stalls/leader_answers_by_the_same_way", "sim.TestALeaderAnswersByTheVotersDetourSoonAfterACut", stall, []patch{
			{"route.Router.pickWay", `leads &&`, `false &&`},
			{"route.Node.isDoubtfulWayTo", `n.comesOnlyRound || !n.hears(to)`, `false`}, // a second guard
		}},
		{"stalls/missed_voter_is_no_detour", "sim.TestALeaderTakesNoDetourThroughAVoterThatItMisses", timing, []patch{
			{"route.Node.isDoubtfulWayTo", `n.is(wire.Burdened) || n.is(wire.Suspects)`, `n.is(wire.Burdened)`},
		}},
		{"stalls/new_leader_gets_less_grace", "sim.TestANewLeaderThatServesNoMajorityGoesSoon", timing, []patch{
			{"leadership.Adviser.lacksMajority", `lasting /= 2`, `lasting /= 1`},
		}},
		{"stalls/outrun_link_is_given_up", "sim.TestAVoterGoesRoundALinkThatTheLogOutruns", timing, []patch{
			{"linking.Links.stuckHop", `!router.IsOutrun(v.Now, v.Lead)`, `true`},
		}},
		{"stalls/burst_costs_no_link", "sim.TestAVoterBehindABurstKeepsItsLink", timing, []patch{
			{"route.Router.IsOutrun", `c.losing`, `true`},
		}},
		{"stalls/link_must_carry_the_log", "sim.TestOneLinkCarriesMuchButLessThanTheLog", timing, []patch{
			{"route.Router.probeLimit", `!n.degraded`, `true`},
		}},
		{"stalls/general_silence_is_excused", "sim.TestAStepInAllDelaysCostsNoTakeover", timing, []patch{
			{"leadership.Adviser.Watch", `a.quorumAt.Add(silence)`, `a.quorumAt.Add(a.silentFor(v))`},
		}},
		{"stalls/cut_closes_the_window", "sim.TestLinksThatAreNearlyFullAreCut", timing, []patch{
			{"replica.Replica.stuckWrite", `!r.monitor.HearsVoters()`, `false`},
		}},
		{"stalls/well_voter_is_tested_first", "sim.TestASickNeighbourDoesNotDelayADetour", stall, []patch{
			{"route.Router.yardstick", `n.is(wire.Current)`, `true`},
		}},
		{"stalls/own_pause_is_no_distance", "sim.TestANodeDoesNotTakeItsOwnPauseForDistance", timing, []patch{
			{"replica.Replica.onGrant", `g.Sent >= r.monitor.WokeAt()`, `true`},
		}},
		{"stalls/own_pause_is_no_general_delay", "sim.TestAWokenVoterSuspectsAStoppedLeaderPromptly", timing, []patch{
			{"monitor.Monitor.describe", `max(p.AnsweredAt(), m.self.wokeAt)`, `p.AnsweredAt()`},
		}},
		{"stalls/deaf_leader_is_no_feed", "sim.TestReadersLeaveADeafLeader", stall, []patch{
			{"replica.Replica.current", `r.monitor.HearsVoters()`, `true`},
		}},
		{"stalls/deaf_voter_is_not_served", "sim.TestADeafVoterMakesNoMajorityForTheLeader", stall, []patch{
			{"leadership.Adviser.isServed", `v.HearsMajority(n.Node)`, `true`},
		}},
		{"stalls/deaf_voter_gets_no_turn", "sim.TestALeaderDoesNotHandOverToADeafVoter", timing, []patch{
			{"monitor.Monitor.IsFitToLead", `!m.Electorate(v).HearsMajority(p.Node)`, `false`},
		}},
		{"stalls/bad_detour_is_left_at_once", "sim.TestADetourThatTricklesIsLeftWithABacklog", timing, []patch{
			{"route.Router.MoveLog", `hop.degraded`, `false`},
		}},
		{"stalls/full_disk_is_no_way", "sim.TestNoDetourLeadsThroughANodeWhoseDiskIsFull", timing, []patch{
			{"route.Node.isDoubtfulWayTo", `n.is(wire.Burdened) || n.is(wire.Suspects)`, `false`}, // and a second guard
		}},
		{"stalls/old_suspicions_wait", "sim.TestOldSuspicionsUnseatNoNewLeader", timing, []patch{
			{"leadership.Adviser.AwaitsFresherNews", `v.generalAge() <= oldNews`, `true`},
		}},
		{"stalls/only_one_cut_excuses_silence", "sim.TestLinksThatKeepStoppingKeepNoPausedLeader", stall, []patch{
			{"leadership.Adviser.noteCut", `v.Leader.Heard >= a.cutAt`, `true`},
		}},
		{"stalls/wait_for_news_ends", "sim.TestLinksThatKeepStoppingKeepNoPausedLeader", stall, []patch{
			{"leadership.Adviser.Watch", `if v.hearsJoinedMajority() {`, `if !v.hearsJoinedMajority() { a.waitUntil = 0 } else {`},
		}},
		{"stalls/late_voter_gets_no_turn", "sim.TestAVoterThatIsSecondsLateGetsNoTurn", timing, []patch{
			{"leadership.Adviser.nextInTurn", `a.answersLate(v, n)`, `false`},
		}},
		{"stalls/slow_backup_is_passed", "sim.TestLeaderPausesJustAfterItsBackupTurnedSlow", timing, []patch{
			{"leadership.Adviser.nextInTurn", `hasTurnedSlow(v, n)`, `false`},
		}},
		{"stalls/prompt_backup_keeps_its_turn", "sim.TestABackupThatOnlySeemsSlowKeepsItsTurn/barred_but_prompt", timing, []patch{
			{"leadership.hasTurnedSlow", `n.AnswerDelay > v.GeneralDelay()+BasePatience`, `!v.isSelf(n)`},
		}},
		{"stalls/admitted_backup_keeps_its_turn", "sim.TestABackupThatOnlySeemsSlowKeepsItsTurn/late_but_admitted", timing, []patch{
			{"leadership.hasTurnedSlow", `!n.Admitted`, `true`},
		}},
		{"stalls/failed_backups_come_last", "sim.TestTwoRankingsDoNotKeepTheLeadBetweenSickVoters", stall, []patch{
			{"leadership.succession.Candidates", `s.failed`, `s.failed[:0]`},
		}},
		{"stalls/outbid_backup_has_not_failed", "sim.TestASplitRoundDoublesNoPatience", timing, []patch{
			{"leadership.Adviser.NoteBallot", `next.Ballot.Round == old.Round`, `false`},
		}},
		{"stalls/light_log_is_no_backlog", "sim.TestALightLogTakesADetourAtOnce", timing, []patch{
			{"route.Backlog.lateness", `maxLateness, toCarry`, `maxLateness, toCarry+time.Hour`},
		}},
		{"stalls/wider_link_ends_the_excuse_for_losses", "sim.TestABurstExcusesNoLeaderWhoseLinksAreNarrowest", timing, []patch{
			{"route.Router.Path", `g.isFull(now, load)`, `true`},
		}},
		{"stalls/backlog_moves_no_leader", "sim.TestABurstMovesNoLeaderThoughNoVoterSaysThatItsLinksAreNarrow", timing, []patch{
			{"monitor.Monitor.Place", `m.hasBacklog(v, turn)`, `false`},
		}},
		{"stalls/shared_deafness_is_excused", "sim.TestReportsOfDeafnessAfterACutCostNoTakeover", timing, []patch{
			{"leadership.Adviser.isServed", `v.Now < v.DeafAt.Add(calmSpell)`, `false`},
		}},
		{"stalls/cut_makes_no_leader_late", "sim.TestACutOfAllLinksUnseatsNoFarLeader", timing, []patch{
			{"leadership.Adviser.waitingSince", `a.progressAt, cutUntil`, `a.progressAt, 0*cutUntil`},
		}},
		{"stalls/cut_ends_before_voters_are_heard", "sim.TestACutOfAllLinksHardlyDelaysAFarTakeover", timing, []patch{
			{"leadership.Adviser.waitingSince", `v.majorityRoundTrip() * 3 / 4`, `0`},
		}},
		{"stalls/reader_with_a_full_disk_is_no_way", "sim.TestNoDetourLeadsThroughAReaderWhoseDiskIsFull", timing, []patch{
			{"route.Node.isDoubtfulWayTo", `n.is(wire.Burdened)`, `false`},
		}},
		{"stalls/burst_waits_for_a_detour", "sim.TestABurstThatSilencesALinkIsNotSentRound", timing, []patch{
			{"route.Backlog.lateness", `b.Bytes >= MinCarried`, `false`},
		}},
		{"stalls/long_grants_keep_a_margin", "sim.TestTwoSpikesAtOnceCostNoLease", timing, []patch{
			{"lease.Holder.Request", `length-maxUnused`, `length-2*maxUnused`},
		}},
	}...)
}
