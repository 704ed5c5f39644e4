package mutants

func init() {
	table = append(table, []mutant{
		{"apply/a_lagging_node_steps_aside", "sim.TestANodeWhoseApplierAloneLagsStepsAside", timing, []patch{
			{"health.Lag.Review", `lag > hopelessLag`, `false`},
		}},
		{"apply/shared_lag_takes_no_lease", "sim.TestAppliersThatAllLagKeepTheirLeases", timing, []patch{
			{"health.Lag.Review", `now >= l.sharedUntil`, `true`},
		}},
		{"apply/a_snapshot_drains_it", "sim.TestASnapshotOvertakesTheAppliersBacklog", crash, []patch{
			{"replica.Replica.restore", `r.applier.Drain()`, ``},
		}},
		{"apply/waits_count_as_they_pass", "sim.TestWritesDoNotPileUpBehindASlotThatIsHeldUp", unbounded, []patch{
			{"apply.Applier.TakeWaits", `m.isRunning`, `false`},
		}},
		{"apply/changes_wait_for_the_loop", "apply.TestChangesDoNotPileUp", unitTest, []patch{
			{"apply.Applier.mayRun", `a.untakenWork.Load() < maxUntakenWork`, `true`},
		}},
		{"apply/a_halt_stops_it", "apply.TestNothingRunsAfterADrainOrAHalt", unitTest, []patch{
			{"apply.Applier.mayRun", `!a.halted.Load()`, `true`},
		}},
		{"apply/only_saved_buffers_are_reused", "kv.TestABufferLastsUntilItsSlotIsSaved", unitTest, []patch{
			{"kv.spare.nextBlock", `s.saved()`, `s.saved()+1`},
		}},
		{"expiry/busy_rounds_repeat_no_chore", "kv.TestARoundRepeatsManyChoresOnlyIfTheyAreStuck", unitTest, []patch{
			{"kv.deadlines.review", `d.found >= manyKeys`, `false`},
		}},
		{"expiry/a_search_goes_back_for_a_new_key", "kv.TestAKeyThatGetsADeadlineBehindTheSearchStillEnds", unitTest, []patch{
			{"kv.deadlines.settle", `deadline <= d.from`, `deadline < d.from`},
			{"kv.deadlines.review", `deadline < unsaved`, `deadline <= unsaved`},
		}},
		{"expiry/lost_chores_are_repeated", "kv.TestARoundRepeatsManyChoresOnlyIfTheyAreStuck", unitTest, []patch{
			{"kv.deadlines.review", `bytes.Compare(oldest, d.oldest) > 0`, `true`},
		}},
	}...)
}
