package mutants

// These are the guards that keep TIME in step with the commands around it.
func init() {
	const script = "kv.TestALocalScriptShowsNoKeyPastItsOwnTime"
	table = append(table, []mutant{
		{"told/time_between_writes_is_the_logs", "server.TestAQueuedWriteGoesByTheTimeThatItsConnectionWasTold", unitTest, []patch{
			{"server.pending.timeToTell", `!p.isTime()`, `true`},
		}},
		{"told/a_transaction_tells_its_date", "server.TestATransactionShowsNoKeyPastItsOwnTime", unitTest, []patch{
			{"server.Options.redate", ` || p.locals != nil`, ``},
		}},
		{"told/a_transaction_of_reads_tells_its_date", "server.TestATransactionOfReadsShowsNoKeyPastItsOwnTime", unitTest, []patch{
			{"server.Options.redate", `p.locals != nil`, `p.locals != nil && p.is(kv.Write)`},
		}},
		{"told/a_read_under_once_is_dated_again", "server.TestAReadUnderOnceGoesByTheTimeThatItsConnectionWasTold", unitTest, []patch{
			{"server.Options.readElsewhere", `o.redate(p, p.meter(p.encoded), now)`, `p.meter(p.encoded)`},
		}},
		{"told/a_write_is_dated_at_its_turn", "server.TestAWriteThatHasWaitedForItsTurnIsDatedAgain", unitTest, []patch{
			{"server.Options.redate", `now == p.date.at`, `true`},
		}},
		{"told/commands_wait_until_a_time_is_vouched_for", "server.TestTimeIsTheClockByWhichKeysEndWhereTheVotersAreFar", unitTest, []patch{
			{"server.conn.awaitVouching", `deadline <= p.date.vouched`, `true`},
		}},
		{"told/time_is_never_before_its_call", "server.TestTimeNeverFallsBehindAtANodeThatIsCutOff", unitTest, []patch{
			{"server.Options.timeToTell", `o.date(now)`, `o.Backend.Status().Suspect(now)`},
		}},
		{"told/an_unsent_time_tells_its_arrival", "server.TestATimeThatHasNoDateIsNotFromAfterTheCommandsBehindIt", unitTest, []patch{
			{"server.conn.keep", `r.isTime()`, `false`},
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
			{"kv.call.sight", `c.readersNow()`, `c.readersNow() - 1`},
		}},
		{"told/a_look_up_has_no_date", "server.TestATokensLookUpDoesNotMoveTheLogsClock", unitTest, []patch{
			{"server.conn.renewVouchers", `wire.Time{}`, `o.date(o.Backend.Now())`},
		}},
	}...)
}
