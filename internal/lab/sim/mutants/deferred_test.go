package mutants

// These are the guards of commands that the log defers.
func init() {
	table = append(table, []mutant{
		{"deferred/a_read_shows_no_overdue_key", "sim.TestAReadBetweenWritesShowsNoKeyAfterItsTime", wrongAnswer, []patch{
			{"kv.op.deferralBeforeRun", `!o.meetsKeyThatItMayNotEnd()`, `true`},
		}},
		{"deferred/nothing_passes_in_the_log", "sim.TestAReadBetweenWritesShowsNoKeyAfterItsTime", wrongAnswer, []patch{
			{"kv.Machine.suspend", `d.Follows`, `true`},
		}},
		{"deferred/nothing_passes_at_the_origin", "sim.TestAReadBetweenWritesShowsNoKeyAfterItsTime", wrongAnswer, []patch{
			{"intake.Intake.PutBack", `s != nil`, `false`},
		}},
		{"deferred/waiting_commands_stay_behind", "sim.TestAWaitingWriteStaysBehindADeferredOne", wrongAnswer, []patch{
			{"intake.Intake.Suspend", `moveConnection(connection, old, q)`, ``},
		}},
		{"deferred/nothing_passes_a_lost_write", "sim.TestNothingPassesADeferredWriteWhoseTimeIsUp", wrongAnswer, []patch{
			{"intake.Intake.MayRerun", `in.Break(v, q)`, ``},
		}},
		{"deferred/nothing_passes_a_refused_write", "sim.TestNothingPassesADeferredWriteThatIsRefused", wrongAnswer, []patch{
			{"intake.Intake.refuseReturned", `in.Break(v, q)`, ``},
		}},
		{"deferred/nothing_passes_an_unseen_write", "sim.TestAConnectionGoesOnAfterASnapshotHasHiddenItsSuspension", wrongAnswer, []patch{
			{"replica.Replica.takeBackDeferred", `d.Follows`, `false`},
		}},
		{"deferred/a_wrong_estimate_fails_nothing", "sim.TestAWrongEstimateOnlyDelaysAPipeline", wrongAnswer, []patch{
			{"kv.op.call", `o.deferOverdraft(granted)`, ``},
		}},
		{"deferred/a_watch_ends_overdue_keys", "sim.TestAWatchOfAnOverdueKeyLetsItsTransactionRun", wrongAnswer, []patch{
			{"kv.Machine.DateWatch", `!m.isRevised()`, `true`},
		}},
		{"deferred/the_token_stays_unused", "kv.TestADeferredTransactionKeepsItsWatchAndItsToken", unitTest, []patch{
			{"kv.op.callOnce", `o.deferral != nil`, `false`},
		}},
		{"R29/level_2_is_frozen", "kv.TestReleasedLevelsKeepTheirResults", unitTest, []patch{
			{"kv.op.deferralBeforeRun", `!follows && !lacksInputs`, `!lacksInputs`},
		}},
		{"R29/old_levels_defer_nothing", "kv.TestReleasedLevelsKeepTheirResults", unitTest, []patch{
			{"kv.op.mayBeDeferred", `isRevised`, `isMended`},
		}},
	}...)
}
