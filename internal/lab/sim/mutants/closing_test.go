package mutants

// These are the guards of closed time.
func init() {
	const (
		slowNode  = "sim.TestASlowNodeShowsNoKeyThatAnotherHasHidden"
		marked    = "gate.TestAClosingInEffectHoldsTheKeysThatAreDueByItsTime"
		awaited   = "gate.TestAReadOfADueKeyWaitsForAClosingThatIsYetToCome"
		loans     = "lending.TestAClosingTakesBackTheLoansThatAreDue"
		absent    = "kv.TestAClosedKeyIsAbsentToEveryRead"
		revives   = "kv.TestNoLateWriteRevivesAClosedKey"
		setBack   = "kv.TestSettingTimeBackRevivesNoKey"
		quick     = "sim.TestAReadOfADueKeyWaitsNoLongerThanTheClockBound"
		mayBeDue  = "kv.TestACommandThatMeetsAKeyWhichMayBeDueComesAgain"
		jump      = "kv.TestAJumpOfTheClocksLeavesKeysToThePacedChore"
		byArrival = "server.TestQueuedReadsAndTimeGoByTheirArrival"

		slowReadings = "sim.TestSlowReadingsOfTheClocksShowNoKeyAfterItsTime"
		undeclared   = "kv.TestAScriptFindsNoUndeclaredKeyThatMayBeDue"
		lifetimes    = "cluster.TestALifetimeHasBegunByItsReply"
	)
	table = append(table, []mutant{
		{"R33/a_long_string_is_hidden_too", "kv.TestALongStringGoesStraightIntoItsReplyUnlessItIsClosed", unitTest, []patch{
			{"kv.call.replyInPlace", `|| c.unlessOverdue(0, record) == nil`, ``},
		}},
		{"read/a_long_string_may_leave_memory", "kv.TestPartsGiveTheRepliesOfWholeStrings", unitTest, []patch{
			{"kv.call.replyInPlace", `sizeNow != size`, `sizeNow < 0`},
		}},
		// Reads.
		{"R33/a_closing_marks_due_keys", slowNode, wrongAnswer, []patch{
			{"gate.Gate.isClosing", `k.deadline > t.closings.latest`, `true`},
		}},
		{"R33/a_closing_is_stamped_like_a_write", slowNode, wrongAnswer, []patch{
			{"replica.Replica.mark", `MarkClosing(e.Slot, closes, stamp)`, `MarkClosing(e.Slot, closes, gate.Stamp{From: wire.Time{Mono: 1 << 62, Wall: e.StopTime}})`},
		}},
		{"R33/a_closing_waits_for_every_responder", "sim.TestAClosingWaitsForEveryResponder", wrongAnswer, []patch{
			{"replica.commandNeeds", `view.AllResponders()`, `view.Nobody()`},
		}},
		{"R33/a_closing_is_exposed", marked, unitTest, []patch{
			{"gate.Gate.Expose", `g.MarkClosing(m.highest, m.closes, Stamp{})`, ``},
		}},
		{"R33/a_read_goes_by_the_marks_of_its_arrival", marked, unitTest, []patch{
			{"gate.Gate.isClosing", `k.deadline > t.closings.latest`, `func() bool { t.closings = g.closings.list.Load(); return false }()`},
		}},
		{"R33/a_read_waits_by_its_own_clock", "sim.TestAFarNodeShowsNoKeyAfterItsTime", wrongAnswer, []patch{
			{"gate.Gate.redeem", `sight.Deadline > sight.Now`, `true`},
		}},
		{"R33/a_look_ends_with_the_states_time", "kv.TestALookThatShowsOneKeyAndMissesItsTwinIsDue", unitTest, []patch{
			{"kv.call.readersNow", `c.scripts.clock.at(c.clock().Wall.Milliseconds())`, `c.clock().Wall.Milliseconds()`},
		}},
		{"R33/a_closing_wakes_its_reads", awaited, unitTest, []patch{
			{"gate.Gate.MarkClosing", `g.holds.take(unclosed)`, `[]*hold{}`},
		}},
		{"R33/an_overwritten_closing_ends_nothing", "gate.TestAnOverwrittenClosingHoldsNoReadOnceItsSlotIsApplied", unitTest, []patch{
			{"gate.dueKey.isClosedBy", `m.slot() > k.shown`, `true`},
		}},
		{"R33/a_series_has_all_its_deadlines", "server.TestASlowNodeShowsNoKeyOfASeriesThatAClosingCovers", unitTest, []patch{
			{"server.series.read", `sight.Join(reader.Sight())`, `reader.Sight()`},
		}},
		{"R33/a_responder_waits_too", "kv.TestAReadOfAnOverdueKeyGetsTheLogsWord", unitTest, []patch{
			{"kv.forwardedRead.Look", `c.sight()`, `gate.Sight{}`},
		}},
		{"R33/a_queued_time_is_its_tickets", byArrival, unitTest, []patch{
			{"sequence.Queue.TimeInTurn", `q.reads.ticketed > 0`, `false`},
		}},
		{"R33/so_is_a_held_transactions", byArrival, unitTest, []patch{
			{"server.conn.hold", `p.locals != nil`, `false`},
		}},

		// Caches.
		{"R33/a_closing_recalls_loans", "sim.TestASlowNodesCacheShowsNoKeyThatAnotherHasHidden", wrongAnswer, []patch{
			{"replica.Replica.mark", `r.cfg.Lender.ReceiveClosing(r.now.Mono, e.Slot, closes, stamp)`, ``},
		}},
		{"R33/its_receipt_waits_for_them", loans, unitTest, []patch{
			{"lending.Lender.ReceiveClosing", `l.withhold(now, slot, l.TakeBackClosed(now, closes, stamp))`, `l.TakeBackClosed(now, closes, stamp)`},
		}},
		{"R33/and_for_those_recalled_before", "lending.TestAClosingWaitsForALoanThatTheClockHasTakenBack", unitTest, []patch{
			{"lending.Account.recallDue", `l.until <= now`, `true`},
		}},
		{"R33/and_for_a_ring_that_is_gone", "lending.TestAClosingOfVeryManyLoansWaitsForAllCaches", unitTest, []patch{
			{"lending.Account.takeBackDue", `servedUntil = a.forgotten`, ``},
		}},
		{"R33/no_loan_behind_a_closing", "lending.TestNoKeyIsLentWhoseClosingHasCome", unitTest, []patch{
			{"lending.Account.EndLoan", `a.lender.gate.WillClose(deadline)`, `false`},
		}},

		// Notices.
		{"R33/a_notice_marks_due_keys", "sim.TestAClosingWaitsForEveryResponder/announced", wrongAnswer, []patch{
			{"announce.Board.Take", `b.gate.MarkClosingEarly(closes, stamp)`, `b.gate.MarkEarly(nil, stamp)`},
		}},
		{"R33/a_notice_recalls_loans", "sim.TestAnAnnouncedClosingTakesKeysBackFromCaches/announced", wrongAnswer, []patch{
			{"announce.Board.Take", `b.lender.TakeBackClosed(now, closes, stamp) > now`, `false`},
		}},
		{"R33/an_announced_closing_is_stamped", quick, timing, []patch{
			{"stamping.Turn.StampClosing", `t.stampAnnounced(v, e, now)`, ``},
		}},
		{"R33/or_it_is_dropped", "sim.TestAnAnnouncedClosingIsNotOrderedWithoutItsStopTime", wrongAnswer, []patch{
			{"stamping.Turn.NextHeld", `!t.clocks.Wall.Relies()`, `false`},
		}},
		{"R33/closings_are_announced", "sim.TestR30RegionalWritesDoNotWaitForGlobalOnes/keys_that_expire", unitTest, []patch{
			{"replica.Replica.closeAhead", `r.origin.held.isOn`, `false`},
		}},

		// The state.
		{"R33/a_closed_key_is_absent", absent, unitTest, []patch{
			{"kv.call.hides", `deadline <= c.scripts.clock.closed.Load()`, `false`},
		}},
		{"R33/closed_time_is_saved", absent, unitTest, []patch{
			{"kv.logClock.load", `c.closed.Store(c.saved.closed)`, `c.closed.Store(0)`},
		}},
		{"R33/closed_time_never_falls", revives, unitTest, []patch{
			{"kv.closing.Order", `max(c.clock.closed.Load(), c.time)`, `c.time`},
		}},
		{"R33/writes_run_at_the_closed_time", revives, unitTest, []patch{
			{"kv.closing.Order", `c.clock.newest.Store(max(c.clock.newest.Load(), c.time))`, ``},
		}},
		{"R33/a_watch_clears_its_closed_keys", "kv.TestAWatchBeginsAfterItsClosedKeyHasEnded", unitTest, []patch{
			{"kv.op.endOverdueKeys", `o.isDated`, `false`},
		}},
		{"R33/a_write_finds_no_key_that_may_be_due", mayBeDue, unitTest, []patch{
			{"kv.op.meetsKeyThatItMayNotEnd", `o.doubt > 0`, `false`},
		}},
		{"R33/nor_does_a_logged_read", mayBeDue, unitTest, []patch{
			{"kv.call.hides", `o.dueTime()`, `o.clock`},
		}},
		{"R33/nor_does_a_second_try", slowReadings, wrongAnswer, []patch{
			{"kv.op.meetsKeyThatItMayNotEnd", `o.doubt > 0`, `o.doubt > 0 && o.meter == formMetered`},
		}},
		{"R33/a_lone_read_waits_for_the_closing", slowReadings, wrongAnswer, []patch{
			{"kv.Machine.PrepareRead", ` && !m.awaitsClosing(read)`, ``},
		}},
		{"R33/a_script_finds_no_key_that_may_be_due", undeclared, unitTest, []patch{
			{"kv.op.guessedTime", `o.doubt > 0`, `false`},
		}},
		{"R33/nor_does_one_that_only_reads", undeclared, unitTest, []patch{
			{"kv.op.mayAskForEnding", `o.runsScripts`, `false`},
		}},
		{"R33/a_reply_waits_for_its_lifetime", lifetimes + "/SET", unitTest, []patch{
			{"server.pending.done", `wait > 0`, `false`},
		}},
		{"R33/a_script_may_give_one", lifetimes + "/script", unitTest, []patch{
			{"kv.Command.MayGiveLifetime", ` || c.RunsScript(args)`, ``},
		}},
		{"R33/a_repeat_waits_for_its_first_copy's", lifetimes + "/repeat", unitTest, []patch{
			{"server.pending.timeUntilLifetime", `p.once`, `false`},
		}},
		{"R33/only_closed_keys_are_cleared", setBack, unitTest, []patch{
			{"kv.reap", `c.op.isClear`, `false`},
		}},
		{"R33/clearing_moves_no_clock", setBack, unitTest, []patch{
			{"kv.op.marksKeys", ` && !o.isClear`, ``},
		}},
		{"R33/time_goes_back_only_once_cleared", setBack, unitTest, []patch{
			{"kv.logClock.chores", `closed < oldest`, `oldest != 0`},
		}},
		{"R33/and_no_lifetime_is_given_until_then", "kv.TestNoLifetimeIsGivenWhileTheClosedTimeIsFarAhead", unitTest, []patch{
			{"kv.Machine.isClosedFarBeyond", `date.Wall != 0`, `false`},
		}},
		{"R33/and_spares_a_later_closing", "kv.TestSettingTimeBackSparesALaterClosing", unitTest, []patch{
			{"kv.setClock.Order", `c.closed.Load() == s.cleared`, `true`},
		}},
		{"R33/and_stops_at_the_closed_time", "kv.TestSettingTimeBackSparesALaterClosing", unitTest, []patch{
			{"kv.setClock.Order", `max(s.to, c.closed.Load())`, `s.to`},
		}},
		{"R29/old_levels_get_no_closing", "kv.TestNoEarlierLevelIsSentAClosing", unitTest, []patch{
			{"kv.Machine.PlanClosings", `!m.scripts.closesTime()`, `false`},
		}},

		// The leader.
		{"R33/a_future_time_is_the_stop_time", quick, wrongAnswer, []patch{
			{"stamping.Turn.CloseAhead", `c.stop, c.due = stop, due`, `_ = due`},
		}},
		{"R33/time_is_closed_ahead", quick, timing, []patch{
			{"stamping.Turn.CloseAhead", `stop == 0`, `true`},
		}},
		{"R33/a_closing_comes_before_a_write", "sim.TestNoWriteIsOrderedBeforeTheClosingOfADeadlineThatHasPassed", wrongAnswer, []patch{
			{"replica.Replica.orderAll", `r.beginClosing(r.leader.stamping.ClosePassed(r.stampView()))`, ``},
		}},
		{"R33/no_closing_jumps", jump, unitTest, []patch{
			{"kv.Machine.Closing", `!m.scripts.clock.agenda.Allows(through, mono)`, `false`},
		}},
		{"R33/nor_follows_a_jump", "sim.TestAJumpOfAllClocksEndsKeysNoFasterThanTheChore", wrongAnswer, []patch{
			{"expiry.Agenda.Review", `hasJumped && `, `false && hasJumped && `},
		}},
		{"R33/the_chore_then_marks_its_keys", jump, unitTest, []patch{
			{"kv.Machine.reapChores", `!m.scripts.clock.expectsClosings()`, `false`},
		}},
		{"R33/the_leader_follows_a_clock_back", "sim.TestKeysAreClosedAgainOnceAllClocksAreSetBack", timing, []patch{
			{"stamping.closer.begin", `c.closed = 0`, ``},
		}},
		{"R33/clearing_is_paced", "kv.TestAMassExpiryIsClearedInSmallSteps", unitTest, []patch{
			{"kv.Machine.reapChores", `m.pace.Take(now.Mono)`, `1 << 30`},
		}},
		{"R33/the_pace_follows_the_writers", "expiry.TestThePaceFollowsTheNodesSlackAndTheWriters", unitTest, []patch{
			{"expiry.Pace.Take", `2*p.inflow`, `0`},
		}},
		{"R33/a_provably_wrong_clock_is_clamped", "sim.TestAClockThatIsProvablySlowEndsNoKeyEarly", wrongAnswer, []patch{
			{"calendar.TimeOfDay.Best", `t.Latest != 0`, `false`},
		}},
	}...)
}
