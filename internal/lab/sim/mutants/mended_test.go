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
	}...)
}
