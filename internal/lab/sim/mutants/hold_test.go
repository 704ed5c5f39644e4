package mutants

// These are the guards of a hold on time (R41).
func init() {
	const (
		brief    = "sim.TestR41ABriefStepOfMostClocksEndsNoKey"
		unequal  = "sim.TestR41AFollowerWitnessesUnequalSteps/unseen"
		unaware  = "kv.TestNothingThatGoesByTheNewTimeEndsAKeyDuringAHold"
		goesBack = "kv.TestTheLogGivesNoLifetimeWhileItsTimeMustGoBack"
	)
	table = append(table, []mutant{
		{"R41/a_step_is_seen", brief + "/followers", wrongAnswer, []patch{{"calendar.Witness.seesStep", `w.steady != 0 && `, `false && `}}},
		{"R41/unequal_steps_are_seen", brief + "/differently", wrongAnswer, []patch{{"calendar.Witness.NotePassed", `w.steady != 0 && `, `false && `}}},
		{"R41/a_step_back_is_seen", "sim.TestR41NoKeyGetsItsDeadlineFromClocksThatHaveSteppedBack", wrongAnswer, []patch{
			{"calendar.Witness.seesStep", `.Abs()`, ``},
		}},
		{"R41/a_hold_is_saved", "sim.TestR41AHoldOutlastsARestartOfEveryNode/1", wrongAnswer, []patch{
			{"kv.motionOp.Settle", `record))`, `record))[:len(changes)]`},
		}},
		{"R41/a_newcomer_refutes_nothing", "calendar.TestOnlyANodeThatHasWatchedThroughoutRefutesAStep", unitTest, []patch{
			{"calendar.Witness.refutes", `beganByNewTime-step.Abs()`, `max(w.watchedSince, beganByNewTime)`},
		}},
		{"R41/newcomers_wait_for_a_witness", "clocks.TestANodeThatHasJustStartedWaitsForAVoterWhoseClockDiffers", unitTest, []patch{
			{"clocks.Clocks.awaitsWitnesses", `return !hasWaited && `, `return false && `},
		}},
		{"R41/the_wait_needs_a_running_log", "sim.TestR41AWitnessThatWasAwayComesFirst/unseen/4s", wrongAnswer, []patch{
			{"clocks.Clocks.awaitsWitnesses", `!log.IsRunning || time.`, `time.`},
		}},
		{"R41/a_saved_leader_does_not_count", "sim.TestR41AWitnessThatWasAwayComesFirst/unseen", wrongAnswer, []patch{
			{"replica.tellTime", ` && r.phase.JoinSlot() != 0`, ``},
		}},
		{"R41/a_returning_voter_is_read", "clocks.TestANewcomerWaitsForAnUnreadVoterUnlessTheLogRunsWithoutIt", unitTest, []patch{
			{"clocks.Clocks.awaitsWitnesses", ` || !p.IsSilent()`, ``},
		}},
		{"R41/a_lower_bound_waits_for_a_witness", unequal, wrongAnswer, []patch{{"clocks.Clocks.LowerBound", `c.newcomer.isWaiting`, `false`}}},
		{"R41/a_follower_is_a_witness", unequal, wrongAnswer, []patch{{"replica.tellTime", `isDue && `, `isDue && r.leader != nil && `}}},
		{"R41/a_step_back_is_refuted", "sim.TestR41TheVotersRefuteAReaderWhoseClockHasDrifted/fast", timing, []patch{
			{"calendar.Witness.refutes", `w.steady != 0 && `, `step > 0 && w.steady != 0 && `},
		}},
		{"R41/small_steps_add_up", "calendar.TestSlewingIsNoStepButManySmallStepsAre", unitTest, []patch{
			{"calendar.Witness.follow", `2 * maxSlew(now-w.steadyAt)`, `MaxStep`},
		}},
		{"R41/a_further_step_waits_anew", "calendar.TestAFurtherStepMustLastAsLong", unitTest, []patch{{"calendar.Hold.After", `h.Since = m.Old`, ``}}},
		{"R41/a_verdict_covers_one_step", "calendar.TestAVerdictCoversNoLaterStep", unitTest, []patch{
			{"calendar.Witness.isBelieved", `w.steadyAt > w.loggedAt+readingLife`, `false`},
		}},
		{"R33/closings_go_by_the_early_estimate", "sim.TestAFarLeadersFastWallClockClosesNoKeyEarly", wrongAnswer, []patch{
			{"stamping.Turn.dateOfStop", `now-t.clocks.Doubt()`, `math.MaxInt64/2`},
		}},
		{"R41/an_undone_time_is_not_taken", "calendar.TestANewcomerThatIsLastToSeeTheClocksGoBackDoesNotTakeTheirWrongTime", unitTest, []patch{
			{"calendar.Witness.lagsBehindUndoing", `w.wasHeld`, `false`},
		}},
		{"R41/the_old_time_gives_no_lifetime", "kv.TestNoLifetimeCountsFromTheOldTimeOnceTheNewIsBelieved", unitTest, []patch{
			{"kv.motionOp.Settle", `h.Verdict == calendar.Believed`, `false`},
		}},
		{"R41/a_start_weighs_the_gap", "sim.TestR41AStartWithWrongClocksAndNoWitnessEndsNoKey/all", wrongAnswer, []patch{
			{"clocks.Clocks.weighGap", `isWeighed || `, `true || isWeighed || `},
		}},
		{"R41/a_start_waits_for_its_hold", "sim.TestR41AStartWithWrongClocksAndNoWitnessEndsNoKey/a_sole_voter", wrongAnswer, []patch{
			{"clocks.Clocks.weighGap", `n.isWaiting || mayBeStep`, `n.isWaiting`},
		}},
		{"R41/a_tail_may_have_the_first_dates", "sim.TestR41AStartWithWrongClocksAndNoWitnessEndsNoKey/a_sole_voter", wrongAnswer, []patch{
			{"calendar.Gap.OldTime", `g.HasTail && `, `false && `},
		}},
		{"R41/a_tail_may_have_the_keys", "calendar.TestWhichGapsMayBeSteps", unitTest, []patch{{"calendar.Gap.hasLifetimeBeyond", `!g.IsWhole || `, ``}}},
		{"R41/one_clock_in_the_gap_counts", "sim.TestR41OneRightClockAtAStartSavesAShortLifetime", wrongAnswer, []patch{
			{"calendar.Gap.OldTime", `clock >= last-logLag`, `false`},
		}},
		{"R41/a_start_behind_the_log_is_a_step", "sim.TestR41NoKeyGetsItsDeadlineFromClocksThatStartBehindTheLog", wrongAnswer, []patch{
			{"calendar.Gap.OldTime", `isLong || slices`, `slices`},
		}},
		{"R41/the_old_time_is_not_confirmed", "sim.TestR41ConfirmingClocksThatWereMendedEndsNoKey", wrongAnswer, []patch{
			{"calendar.Witness.Confirmation", `w.logged.IsOn() && `, `false && `},
		}},
		{"R41/a_confirmation_reads_the_clocks_afresh", "sim.TestR41ConfirmingClocksJustAsTheyAreMendedEndsNoKey", wrongAnswer, []patch{
			{"clocks.Clocks.AnswerConfirmations", `IsVoter(), word.givenAt)`, `IsVoter(), 0)`},
		}},
		{"R41/a_long_gap_has_no_right_clock", "sim.TestR41SeedsOfClocksAndStarts", wrongAnswer, []patch{
			{"calendar.Gap.OldTime", `return last, g.hasLifetimeBeyond`, `return slices.Min(g.Clocks), g.hasLifetimeBeyond`},
		}},
		{"R41/a_key_need_not_be_due", "sim.TestR41AStartWithWrongClocksAndNoWitnessEndsNoKey/just_short", wrongAnswer, []patch{
			{"calendar.Gap.OldTime", `return last, g.hasLifetimeBeyond(limit)`, `return last, g.hasLifetimeBeyond(limit) && g.Found > last+30*longOutage`},
		}},
		{"R41/a_gap_waits_for_a_witness", "sim.TestR41AWitnessWithTheSameWrongClockComesFirst", wrongAnswer, []patch{
			{"clocks.Clocks.weighGap", `gap.IsWorthAWitness()`, `false`},
		}},
		{"R41/an_idle_log_is_dated", "sim.TestR41AQuietSpellIsNoGap", noProgress, []patch{{"kv.logClock.idleChores", `from == 0 || `, `true || `}}},
		{"R41/a_verdict_goes_by_the_clocks", "sim.TestR41AVerdictBelievesNoTimeThatTheClocksHaveLeft", wrongAnswer, []patch{
			{"calendar.Hold.After", `h.New = min(h.New, m.New)`, ``},
		}},
		{"R41/full_disks_hide_no_key_in_doubt", "kv.TestFullDisksHideNoKeyThatWouldReturnIfAStepWereTakenBack", unitTest, []patch{
			{"calendar.Hold.MayTakeBack", `h.Verdict == Believed`, `false`},
		}},
		{"R41/a_scan_heeds_a_refusal", "server.TestAScanLeavesOutNoKeyThatTheLogRefusesToEnd", unitTest, []patch{
			{"server.pending.scanKeys", `err == nil && `, `false && `},
		}},
		{"R33/time_is_not_before_a_scripts", "server.TestATimeThatTheLogFailsToAnswerIsNotBeforeThatOfAScriptAheadOfIt", unitTest, []patch{
			{"server.conn.sendReply", `c.tellsTime >= c.mostTold`, `true`},
		}},
		{"R41/a_late_motion_is_void", "calendar.TestAMotionThatHasMissedAVerdictChangesNothing", unitTest, []patch{
			{"calendar.Hold.After", `m.Serial != h.Serial, `, ``},
		}},
		{"R41/dates_are_guesses", unaware, unitTest, []patch{{"kv.single.carryOut", `m.scripts.clock.isHeld()`, `false`}}},
		{"R41/nothing_is_closed", unaware, unitTest, []patch{{"kv.closing.Order", `c.clock.isHeld()`, `false`}}},
		{"R41/chores_end_no_key_early", unaware, unitTest, []patch{{"kv.reap", `c.scripts.clock.isHeld()`, `false`}}},
		{"R41/a_quick_date_is_taken_back", unaware, unitTest, []patch{{"kv.motionOp.Settle", `newest = c.closed.Load()`, ``}}},
		{"R41/no_lifetime_before_time_goes_back", goesBack, unitTest, []patch{{"kv.op.timeRefusal", ` && o.clock-o.time <= maxClockLead`, ``}}},
	}...)
}
