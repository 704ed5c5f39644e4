package mutants

// These are the guards of keys that are overdue, and not yet ended.
func init() {
	const woken = "sim.TestAWokenNodeFindsNoOverdueKeyThatItHasNotApplied"
	table = append(table, []mutant{
		{"overdue/full_disks_answer", "sim.TestFullDisksAnswerReadsOfOverdueKeys", noProgress, []patch{
			{"kv.quote.canHide", `q.machine.isRevised()`, `false`},
		}},
		{"overdue/full_disks_hide", "sim.TestFullDisksAnswerReadsOfOverdueKeys", wrongAnswer, []patch{
			{"kv.call.hides", `deadline <= o.clock`, `false`},
		}},
		{"overdue/no_queued_read_shows_a_hidden_key", "kv.TestAKeyThatFullDisksHideStaysAbsent", unitTest, []patch{
			{"kv.op.orderTime", `o.marksKeys()`, `o.mayEndKeys()`},
		}},
		{"overdue/doubt_revives_no_key", "sim.TestWokenNodesOfLevel2FindNoKeyThatEndedMeanwhile", wrongAnswer, []patch{
			{"intake.ticket.estimate", `estimate.IsUndated`, `false`},
		}},
		{"overdue/a_write_takes_its_guess_along", woken + "/GETEX_k_PERSIST", wrongAnswer, []patch{
			{"kv.Machine.Doubt", `m.Level() >= version.Timed`, `false`},
		}},
		{"overdue/a_read_goes_by_its_guess", woken + "/GET_k", wrongAnswer, []patch{
			{"kv.op.call", `append(reply[:0], replyDeadlineInDoubt...)`, `reply[:]`},
		}},
		{"overdue/a_reads_date_may_be_its_guess", "kv.TestNoNodeAnswersAReadThatMeetsAKeyWhichSeemsOverdue", unitTest, []patch{
			{"kv.op.guessedTime", `o.doubt == totalDoubt`, `false`},
		}},
		{"overdue/a_guess_covers_undeclared_keys", "kv.TestTheLogRefusesAWriteThatMeetsAKeyWhichSeemsOverdue", unitTest, []patch{
			{"kv.call.hides", `deadline <= o.guessedTime()`, `false`},
		}},
		{"overdue/a_guess_covers_watched_keys", "kv.TestAWatchedKeyThatSeemsOverdueStopsItsTransaction", unitTest, []patch{
			{"kv.op.passedWatchedDeadline", `o.guessedTime()`, `0`},
		}},
		{"overdue/a_guess_ends_no_watched_key", "kv.TestAWatchedKeyThatSeemsOverdueStopsItsTransaction", unitTest, []patch{
			{"kv.guardedOp.sequel", ` || o.deadline > o.clock`, ``},
		}},
		{"R29/old_levels_get_no_guess", "kv.TestNoEarlierLevelIsSentAGuess", unitTest, []patch{
			{"kv.Machine.Doubt", `m.Level() >= version.Timed`, `true`},
		}},
		{"overdue/a_restore_keeps_no_later_token", "kv.TestARestoreKeepsNoTokenOfAScriptThatItLeavesOut", unitTest, []patch{
			{"kv.op.endHiddenKeys", `new(machine.Deferral)`, `nil`},
		}},
		{"overdue/keys_end_by_the_slowest_clock", "sim.TestKeysEndOnceBothClocksOfABareMajorityHavePassedThem", wrongAnswer, []patch{
			{"replica.Replica.doChores", `passed.Wall != 0`, `passed.Wall < 0`},
		}},
		{"overdue/a_bound_must_last", "sim.TestClocksThatGoWrongInTurnBesideADeadVoterEndNoBan", wrongAnswer, []patch{
			{"calendar.LowerBound.Note", `b.newer = min(b.newer, fresh.Earliest)`, `b.older, b.newer = fresh.Earliest, fresh.Earliest`},
		}},
		{"overdue/no_date_sets_the_clock_back", "kv.TestALateWriteDoesNotSetTheClockBack", unitTest, []patch{
			{"kv.logClock.raise", `c.isSteady.Load()`, `false`},
		}},
	}...)
}
