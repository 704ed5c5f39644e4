package mutants

// These are the guards that keep TIME in step with the commands around it.
func init() {
	const script = "kv.TestALocalScriptShowsNoKeyPastItsOwnTime"
	table = append(table, []mutant{
		{"told/time_between_writes_is_the_logs", "server.TestAQueuedWriteGoesByTheTimeThatItsConnectionWasTold", unitTest, []patch{
			{"server.pending.timeToTell", `!p.isTime()`, `true`},
		}},
		{"told/a_transaction_tells_its_date", "server.TestATransactionShowsNoKeyPastItsOwnTime", unitTest, []patch{
			{"server.conn.redate", ` || p.locals != nil`, ``},
		}},
		{"told/a_transaction_of_reads_tells_its_date", "server.TestATransactionOfReadsShowsNoKeyPastItsOwnTime", unitTest, []patch{
			{"server.conn.redateRead", `p.locals != nil`, `false`},
		}},
		{"told/a_read_under_once_is_dated_again", "server.TestAReadUnderOnceGoesByTheTimeThatItsConnectionWasTold", unitTest, []patch{
			{"server.conn.redateRead", `!p.is(kv.Read)`, `!p.is(kv.Read) || p.once`},
		}},
		{"told/a_write_is_dated_at_its_turn", "server.TestAWriteThatHasWaitedForItsTurnIsDatedAgain", unitTest, []patch{
			{"server.conn.redate", `now == p.date.at`, `true`},
		}},
		{"told/time_is_what_the_node_vouches_for", "server.TestTimeIsTheClockByWhichKeysEndWhereTheVotersAreFar", unitTest, []patch{
			{"server.Options.timeToTell", `o.Backend.Status().Suspect(now)`, `o.date(now)`},
		}},
		{"told/commands_wait_until_a_time_is_vouched_for", "server.TestTimeIsTheClockByWhichKeysEndWhereTheVotersAreFar", unitTest, []patch{
			{"server.conn.noteTimeAsked", `c.isAheadOfVouched()`, `false`},
		}},
		{"told/so_do_those_behind_a_queued_script", "server.TestTheCommandsBehindAQueuedScriptWaitForItsTime", unitTest, []patch{
			{"server.conn.noteScriptsTime", `!c.isAheadOfVouched()`, `true`},
		}},
		{"told/time_is_never_before_its_call", "server.TestTimeNeverFallsBehindAtANodeThatIsCutOff", unitTest, []patch{
			{"server.conn.answer", `max(c.lastTold, r.askedAt)`, `0`},
		}},
		{"told/a_queued_script_tells_no_later_time", "server.TestQueuedScriptsWaitForTheirTimeTogether", unitTest, []patch{
			{"server.Options.dateFor", `r.askedAt != 0`, `false`},
		}},
		{"told/an_unsent_time_tells_its_arrival", "server.TestATimeThatHasNoDateIsNotFromAfterTheCommandsBehindIt", unitTest, []patch{
			{"server.pending.timeToTell", `p.askedAt`, `0`},
		}},
		{"told/and_those_behind_a_forwarded_one", "server.TestTheCommandsBehindAForwardedScriptWaitForItsTime", unitTest, []patch{
			{"server.conn.noteToldTime", `p.reply != nil`, `false`},
		}},
		{"told/time_is_not_behind_the_state", "server.TestTimeIsNotBehindAWriteThatHasEndedAKey", unitTest, []patch{
			{"server.Options.timeToTell", `o.Machine.TimeAt(date)`, `0`},
		}},
		{"told/the_log_keeps_a_transactions_time", "server.TestARepeatedTransactionTellsTheFirstCopysTime", unitTest, []patch{
			{"server.conn.exec", `m.locals.hasTime`, `false`},
		}},
		{"told/and_that_of_kept_reads", "server.TestAKeptTransactionOfReadsTellsTheFirstCopysTime", unitTest, []patch{
			{"server.conn.exec", `c.keepsRead(r.command, once)`, `false`},
		}},
		{"told/no_date_keeps_the_guess", "server.TestATransactionWithoutADateTellsTheNodesOwnTime", unitTest, []patch{
			{"kv.runTimeStep", `o.guessedTime()`, `0`},
		}},
		{"R29/old_levels_keep_no_time", "server.TestNoEarlierLevelIsSentATimeStep", unitTest, []patch{
			{"kv.Machine.KeepTime", `m.Level() < version.Timed`, `false`},
		}},
		{"told/an_edge_repeats_no_time", "edge.TestATimeIsNotToldAgainBehindALaterWrite", unitTest, []patch{
			{"edge.conn.describe", `w.is("TIME")`, `false`},
		}},
		{"told/a_scripts_time_ends_keys", script, unitTest, []patch{
			{"kv.call.needsTheLogsWord", `deadline <= c.localTime`, `false`},
		}},
		{"told/a_scripts_time_ends_keys_already_met", script, unitTest, []patch{
			{"kv.call.toldTime", `c.firstDeadline != 0`, `false`},
		}},
		{"told/a_look_up_has_no_date", "server.TestATokensLookUpDoesNotMoveTheLogsClock", unitTest, []patch{
			{"server.conn.renewVouchers", `wire.Time{}`, `o.date(o.Backend.Now())`},
		}},
	}...)
}
