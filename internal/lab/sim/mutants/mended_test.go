package mutants

// These are the guards of commands that version.Mended has changed.
func init() {
	table = append(table, []mutant{
		{"R23/a_limit_undoes_all", "kv.TestALimitUndoesTheTransactionOrScriptAroundIt", unitTest, []patch{
			{"kv.call.isUndoneBy", `c.isMended()`, `false`},
		}},
		{"R29/old_limits_replay_as_they_ran", "kv.TestBelowTheMendedLevelALimitFailsOnlyItsStep", unitTest, []patch{
			{"kv.call.isUndoneBy", ` && c.isMended()`, ``},
		}},
		{"R29/old_copies_are_free", "kv.TestSplittingBesideAHugeMemberTakesLittleMemoryAtAnyLevel", unitTest, []patch{
			{"kv.call.newForest", `c.isMended()`, `true`},
		}},
		{"R31/copies_are_charged", "kv.TestEveryCommandPaysForWhatItAllocatesAndKeeps", unitTest, []patch{
			{"kv.call.newForest", `c.isMended()`, `false`},
		}},
		{"R23/an_undone_flush_leaves_the_scripts", "kv.TestACommandThatIsStoppedNeitherLoadsNorFlushesScripts", unitTest, []patch{
			{"kv.op.changeCache", `reply[0] == '-'`, `false`},
		}},

		// Overdue keys.
		{"expiry/a_read_is_given_up", "sim.TestNoReadSeesAKeyAfterItsTime", wrongAnswer, []patch{
			{"kv.call.sight", `c.firstDeadline == 0`, `true`},
		}},
		{"expiry/a_cache_is_told", "sim.TestNoReadSeesAKeyAfterItsTime", wrongAnswer, []patch{
			{"lending.Account.recallDue", `a.recall(r, now, first.tag)`, ``},
		}},
		{"expiry/no_loan_near_a_deadline", "server.TestAKeyIsNotLentBeyondItsDeadline", unitTest, []patch{
			{"lending.Account.EndLoan", ` || at <= a.debt`, ``},
		}},
		{"expiry/a_logged_read_is_wary", "sim.TestANodeThatLagsShowsNoKeyAfterItsTime", wrongAnswer, []patch{
			{"kv.Machine.PrepareRead", `read[0] = formWaryRead`, ``},
		}},
		{"expiry/a_read_that_ends_keys_marks_them", "kv.TestAReadBetweenWritesEndsItsOverdueKeyAtOnce", unitTest, []patch{
			{"kv.op.Footprint", `o.marksKeys()`, `o.command.Kind == Write`},
		}},
		{"expiry/a_write_ends_its_keys", "kv.TestAWriteEndsTheOverdueKeysThatItNames", unitTest, []patch{
			{"kv.op.endOverdueKeys", `!o.mayEndKeys() || o.isReap`, `true`},
		}},
		{"expiry/undeclared_keys_end", "kv.TestAScriptEndsAnOverdueKeyThatItDoesNotDeclare", unitTest, []patch{
			{"kv.call.hides", `deadline > o.clock`, `true`},
		}},
		{"expiry/every_node_ends_undeclared_keys", "kv.TestAReadOfAnOverdueKeyGetsTheLogsWord", unitTest, []patch{
			{"kv.op.runsEverywhere", `o.runsScripts`, `false`},
		}},
		{"expiry/a_watch_notices", "kv.TestAWatchedKeyThatFallsDueStopsItsTransaction", unitTest, []patch{
			{"kv.guardedOp.Run", ` || o.watchesAnOverdueKey()`, ``},
		}},
		{"expiry/a_scan_starts_again", "server.TestAScanShowsNoOverdueKey", unitTest, []patch{
			{"kv.Scan.EndKeysBy", `m.TimeAt(now)`, `0`},
		}},
		{"expiry/a_guess_ends_no_key", "kv.TestAKeyEndsOnlyByATimeThatItsOriginVouchesFor", unitTest, []patch{
			{"kv.op.earlyDate", `o.doubt == totalDoubt`, `false`},
		}},
		{"expiry/lifetimes_count_from_the_clock", "kv.TestScriptsAndKeysGoByOneClock", unitTest, []patch{
			{"kv.op.now", `max(o.time, o.clock)`, `o.time`},
		}},
		{"expiry/the_clock_is_set_back", "kv.TestTheClockRecoversWhenTheVotersAreSetBack", unitTest, []patch{
			{"kv.logClock.chores", `to <= 0`, `true`},
		}},

		{"work/a_wrong_estimate_is_covered", "kv.TestACommandMayPassAWrongEstimate", unitTest, []patch{
			{"kv.op.adjustAllowance", `o.allowance = maxWork`, ``},
		}},
		{"work/the_cover_is_bounded", "kv.TestWorkBeyondEstimatesIsBounded", unitTest, []patch{
			{"kv.op.adjustAllowance", `lead <= o.maxLead() && `, ``},
		}},
		{"stream/names_are_kept", "server.TestAnEntryKeepsTheNameOfAUserWhoIsRemoved", unitTest, []patch{
			{"kv.Machine.WithUserName", `!m.isMended()`, `true`},
		}},
	}...)
}
