package mutants

// These are the guards of a clock whose error comes from a time daemon.
func init() {
	table = append(table, []mutant{
		{"R17/ignores_only_before_its_latest_time", "sim.TestR17IntervalsThatOnlyJustHold", wrongAnswer, []patch{
			{"clocktrust.daemon.ceiling", `.Latest()`, `.Middle`},
		}},
		{"R17/releases_only_after_its_earliest_time", "sim.TestR17IntervalsThatOnlyJustHold", wrongAnswer, []patch{
			{"clocktrust.daemon.earliest", `.Earliest()`, `.Middle`},
		}},
		{"R17/seeds/interval_is_a_point", "sim.TestDaemonSeeds", wrongAnswer, []patch{
			{"clocktrust.daemon.ceiling", `.Latest()`, `.Middle`},
			{"clocktrust.daemon.earliest", `.Earliest()`, `.Middle`},
		}},
		{"R17/no_bound_holds_from_receipt", "sim.TestR17PoorClockSlowsOnlyItsOwnReads/silent_follower", wrongAnswer, []patch{
			{"wire.Ceiling.MayReach", `c.At == 0 || `, ``},
		}},
		{"R17/no_ceiling_without_a_bound", "sim.TestR17SourceThatFailsMeansNoBound/unsynchronised", wrongAnswer, []patch{
			{"clocktrust.Judge.Ceiling", ` || !j.trusted`, ``},
		}},
		{"R17/no_word_without_a_bound", "sim.TestR17DaemonThatIsWrongIsCaught/ahead", wrongAnswer, []patch{
			{"clocktrust.Judge.Vouch", ` || !j.trusted`, ``},
		}},
		{"R17/responder_heeds_only_its_kind", "sim.TestR17FilesOfBothKinds/usw-1_walls_ahead", wrongAnswer, []patch{
			{"clocktrust.Judge.IgnoreUntil", `case e.TrueTime:`, `case e.TrueTime, j.daemon != nil && e.StopTime != 0:`},
			{"replica.stampOf", `if e.TrueTime {`, `if e.TrueTime || r.cfg.TimeDaemon != nil {`},
		}},
		{"R17/offset_responder_heeds_only_its_kind", "sim.TestR17FilesOfBothKinds/use-1_walls_behind", wrongAnswer, []patch{
			{"clocktrust.Judge.IgnoreUntil", `case e.TrueTime:`, `case j.Bound() > 0: return e.StopTime; case e.TrueTime:`},
			{"replica.stampOf", `if e.TrueTime {`, `if e.TrueTime && r.cfg.TimeDaemon != nil {`},
		}},
		{"R17/true_time_releases_only_its_kind", "sim.TestR17FilesOfBothKinds/usw-1_walls_behind", wrongAnswer, []patch{
			{"release.waiter.stopWait", `w.TrueTime`, `w.TrueTime || bound == 0`},
		}},
		{"R17/offset_releases_only_its_kind", "sim.TestR17FilesOfBothKinds/use-1_walls_ahead", wrongAnswer, []patch{
			{"release.waiter.stopWait", `w.TrueTime`, `w.TrueTime && bound == 0`},
		}},
		{"R17/wait_ends_in_time", "sim.TestR17WaitEndsWithoutAnyBound", noProgress, []patch{
			{"release.waiter.stopWait", `w.hasLapsed`, `w.hasLapsed || w.TrueTime`},
		}},
		{"R17/peers_say_what_has_passed", "sim.TestR17PoorClockSlowsOnlyItsOwnReads/poor_follower", timing, []patch{
			{"replica.Replica.onReport", `r.wall.Hear(report.Passed)`, ``},
		}},
		{"R17/peers_word_is_its_earliest_time", "sim.TestR17PeersWordIsNotEarly", wrongAnswer, []patch{
			{"replica.Replica.report", `r.wall.Vouch()`, `r.wall.Claim().Middle`},
		}},
		{"R17/peers_word_ages_slowly", "clocktrust.TestPeersWord", unitTest, []patch{
			{"clocktrust.hearsay.read", ` - age/10`, ``},
		}},
		{"R17/peers_word_expires", "clocktrust.TestPeersWord", unitTest, []patch{
			{"clocktrust.hearsay.read", ` || age > ReadingLife`, ``},
		}},
		{"R17/error_grows_with_age", "clocktrust.TestIntervalHoldsTrueTime", unitTest, []patch{
			{"clocktrust.daemon.claim", ` + wire.Drift(age.Abs())`, ``},
		}},
		{"R17/room_for_a_slow_clock", "sim.TestR17SlewAtTheDefaultRate/slow_silent", wrongAnswer, []patch{
			{"wire.Ceiling.MayReach", `CountedAtLeast(t-c.Latest)`, `(t - c.Latest)`},
		}},
		{"R17/room_for_a_fast_clock", "sim.TestR17SlewAtTheDefaultRate/fast_silent", wrongAnswer, []patch{
			{"clocktrust.daemon.earliest", `wire.TrueAtLeast`, ``},
		}},
		{"R17/room_for_a_daemon_that_changes_its_mind", "sim.TestR17DaemonThatIsWrongIsCaught/behind", wrongAnswer, []patch{
			{"clocktrust.daemon.interval", `i.Error += d.slew`, ``},
		}},
		{"R9/readers_are_compared", "sim.TestR9ReadersAreComparedWithEachOther/both_off_centre", wrongAnswer, []patch{
			{"replica.Replica.renewFrom", `request.Clock = r.wall.Sighting(voter.Node)`, ``},
		}},
		{"R9/unsteady_link_sets_no_readers_apart", "sim.TestR9AFreezingVoterSetsNoReadersApart", timing, []patch{
			{"clocktrust.Judge.Sighting", `!c.wasSteady`, `false`},
		}},
		{"R9/reader_near_the_voter_goes_on", "sim.TestR9ReadersAreComparedWithEachOther/one_off_centre", wrongAnswer, []patch{
			{"clocktrust.comparison.givesWayToReader", `> promised/2`, `>= 0`},
		}},
		{"R9/readers_go_by_the_voter_that_compares_them", "sim.TestR9ReadersThatHearOtherVotersAreCompared", wrongAnswer, []patch{
			{"clocktrust.Judge.Review", `p.readerGap != 0`, `p.readerGap != 0 && p.offsets[len(p.offsets)/2].Abs() > j.promised/2`},
		}},
		{"R9/majority_of_all_voters_is_nearer", "sim.TestR9VotersThatHearOtherVotersDoNotBothGoOn", wrongAnswer, []patch{
			{"clocktrust.Judge.rival", `< majority`, `< (len(p.offsets)+1)/2`},
		}},
		{"expiry/lifetime_counts_from_a_late_estimate", "sim.TestAWrongClockBehindAQueueEndsNoBanEarly/slow_origin_1.3s", wrongAnswer, []patch{
			{"calendar.TimeOfDay.NotTooEarly", `t.Latest != 0`, `false`},
		}},
		{"expiry/deadline_is_compared_with_an_early_estimate", "sim.TestADeadlineBehindAQueueHasNotPassedEarly/0s", wrongAnswer, []patch{
			{"kv.Command.Date", `return early, nil`, `return late, nil`},
		}},
		{"expiry/near_deadline_is_not_dated_late", "sim.TestATransactionWithBothKindsOfExpiryWaitsOnlyForANearDeadline", wrongAnswer, []patch{
			{"kv.expiryOption.timeUse", `statesDeadline | nearDeadline`, `statesDeadline`},
		}},
		{"expiry/keys_end_by_a_time_that_has_passed", "sim.TestAWrongClockBehindAQueueEndsNoBanEarly/fast_leader_1.3s", wrongAnswer, []patch{
			{"calendar.Dating.Due", `d.Passed(now)`, `d.Calendar.Correct(now)`},
		}},
		{"expiry/old_readings_move_no_calendar", "sim.TestClocksThatGoWrongInTurnEndNoBan/leader", wrongAnswer, []patch{
			{"calendar.Confirmer.Confirms", `max(k.proposedAt, `, `max(0, `},
		}},
		{"expiry/confirming_readings_are_close_together", "sim.TestAClockThatGoesWrongAgainEndsNoBan", wrongAnswer, []patch{
			{"calendar.Confirmer.Confirms", `now.Mono-together`, `0`},
		}},
		{"expiry/old_voters_date_nothing", "sim.TestAReaderThatMissedAChangeOfVotersDatesNoBan", wrongAnswer, []patch{
			{"clocks.Clocks.readTimeOfDay", `c.knowsTheVoters() && `, ``},
		}},
		{"R1/holder_allows_for_slews", "sim.TestR1LeasesAllowForOppositeSlews", wrongAnswer, []patch{
			{"lease.Holder.Granted", `usable(g.Length)`, `g.Length`},
		}},
		{"R17/silent_daemon", "sim.TestR17PoorClockSlowsOnlyItsOwnReads/silent_leader", timing, []patch{
			{"clocktrust.daemon.fault", ` || now.Mono > d.last.At.Mono+ReadingLife`, ``},
		}},
		{"R17/unsynchronised_daemon", "sim.TestR17SourceThatFailsMeansNoBound/unsynchronised", wrongAnswer, []patch{
			{"clocktrust.daemon.fault", `d.last.Fault != ""`, `false`},
		}},
		{"R17/daemon_measures_again_after_a_step", "sim.TestR17ClockStepsUnnamed", wrongAnswer, []patch{
			{"clocktrust.daemon.fault", `d.owed > 0`, `false`},
		}},
		{"R17/tripwire", "sim.TestR17DaemonThatIsWrongIsCaught/behind", wrongAnswer, []patch{
			{"clocktrust.Judge.Compare", `own.Error + answer.Claim.Error`, `time.Hour`},
		}},
		{"R17/leader_without_a_bound_hands_over", "sim.TestR17PoorClockSlowsOnlyItsOwnReads/silent_leader", timing, []patch{
			{"clocks.Clocks.HasUsualError", `p.Survey().ClockError > 0 && `, ``},
		}},
		{"R17/leader_with_a_poor_clock_hands_over", "sim.TestR17PoorClockSlowsOnlyItsOwnReads/poor_leader", timing, []patch{
			{"clocks.Clocks.HasUsualError", ` && p.Survey().ClockError <= 2*typical+poorClock`, ``},
		}},
		{"R17/plan_for_the_typical_clock", "sim.TestR17PoorClockSlowsOnlyItsOwnReads/poor_follower", timing, []patch{
			{"clocks.Clocks.typicalError", `(len(errors)-1)/2`, `len(errors)-1`},
		}},
	}...)
}
