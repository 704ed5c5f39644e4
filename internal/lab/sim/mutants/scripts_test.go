package mutants

// These are the guards of scripts.
func init() {
	table = append(table, []mutant{
		// Keys that a script does not declare.
		{"R23/a_group_is_one_key_for_marks", "sim.TestR23AScriptHoldsTheReadsOfKeysThatItDoesNotName", wrongAnswer, []patch{
			{"gate.Gate.id", `roster.Unit(key)`, `key[:]`},
		}},
		{"R23/a_write_waits_for_the_whole_group", "sim.TestR23AScriptWaitsForTheRespondersOfAllItsGroup", wrongAnswer, []patch{
			{"roster.View.Audience", `IsWholeGroup(key)`, `false`},
		}},
		{"R23/a_reader_responds_for_the_whole_group", "sim.TestR23OnlyAResponderOfAllItsGroupRunsAScript", wrongAnswer, []patch{
			{"roster.Keys.Contains", `IsWholeGroup(key)`, `false`},
		}},
		{"R23/no_other_key", "kv.TestAScriptThatIsStoppedHasNoEffect", unitTest, []patch{
			{"kv.scriptHost.admit", `!known && !hasKey(`, `false && !hasKey(`},
		}},
		{"R23/undeclared_changes_are_kept", "sim.TestScriptSeeds", wrongAnswer, []patch{
			{"kv.call.stage", `c.ranScript`, `false`},
		}},
		{"R23/rights", "kv.TestAScriptThatIsStoppedHasNoEffect", unitTest, []patch{
			{"kv.scriptHost.checkRight", `!user.May(right, key)`, `false`},
		}},
		{"R23/one_value_of_a_lone_key", "kv.TestALocalScriptSeesOneValueOfItsOnlyKey", unitTest, []patch{
			{"kv.scriptHost.run", `len(h.declared) == 1`, `false`},
		}},
		{"R23/no_keys_need_a_lease", "gate.TestAReadOfNoKeysNeedsAPermit", unitTest, []patch{
			{"gate.permit.allowsAll", `len(keys) == 0`, `false`},
		}},

		// What a script may call, and when it is undone.
		{"R23/only_keyed_commands", "kv.TestAScriptCallsOnlyWhatDependsOnItsKeys", unitTest, []patch{
			{"kv.Command.isCallable", ` && c.Name != "XADD"`, ``},
		}},
		{"R23/reads_do_not_write", "kv.TestAScriptCallsOnlyWhatDependsOnItsKeys", unitTest, []patch{
			{"kv.scriptHost.resolve", ` && h.readOnly`, ` && false`},
		}},
		{"R23/undone_with_its_transaction", "kv.TestAScriptThatIsStoppedHasNoEffect", unitTest, []patch{
			{"kv.runSteps", `c.isUndoneBy(err)`, `false`},
		}},
		{"R23/no_time_in_doubt", "kv.TestAScriptThatIsStoppedHasNoEffect", unitTest, []patch{
			{"kv.scriptHost.setTime", `c.op.time == 0`, `false`},
		}},
		{"R23/no_time_spends_no_token", "kv.TestAScriptThatNeedsTheTimeCanBeSentAgainOnceTheClocksAgree", unitTest, []patch{
			{"kv.op.outgrown", ` || o.lackedTime`, ``},
		}},
		{"R23/no_key_ends_early", "kv.TestAScriptsTimeIsItsEntrys", unitTest, []patch{
			{"kv.scriptHost.setTime", `c.scriptTime = now.early`, `c.scriptTime = now.late`},
		}},
		{"R23/time_does_not_go_back", "kv.TestTheTimeOfScriptsDoesNotGoBack", unitTest, []patch{
			{"kv.logClock.raise", `date < newest`, `false`},
		}},
		{"R23/time_is_saved", "kv.TestOneLogHasOneResult", unitTest, []patch{
			{"kv.logClock.load", `c.newest.Store(c.saved.newest)`, `c.newest.Store(0)`},
		}},
		{"R23/chance_comes_from_the_entry", "kv.TestOneLogHasOneResult", unitTest, []patch{
			{"kv.call.seed", `!c.isLogged()`, `true`},
		}},

		// The cache.
		{"R23/only_the_log_lacks_a_script", "sim.TestR23OnlyTheLogSaysThatAScriptIsMissing", wrongAnswer, []patch{
			{"kv.call.eval", `c.cramped = true`, `c.cramped = false`},
		}},
		{"R23/responder_refuses", "sim.TestR23AResponderThatLacksAScriptLeavesItToTheLog", wrongAnswer, []patch{
			{"forward.Responder.judge", `rd.reply != nil`, `true`},
		}},
		{"R23/flush_is_total", "sim.TestR23NoNodeRunsAScriptThatHasBeenFlushed", wrongAnswer, []patch{
			{"kv.op.Footprint", `o.flushesScripts`, `false`},
		}},
		{"R23/cache_is_saved", "sim.TestR23ScriptsOutlastRestartsAndSnapshots", fork, []patch{
			{"kv.scriptCache.load", `range saved`, `range saved[:0]`},
		}},
		{"R23/cache_changes_in_order", "kv.TestOneLogHasOneResult", unitTest, []patch{
			{"kv.call.findScript", `c.isLogged()`, `c.isLogged() && !command.takesSHA()`},
		}},
		{"R23/cache_is_ordered_after_a_restart", "kv.TestARestartDoesNotChangeWhichScriptsGo", unitTest, []patch{
			{"kv.scriptCache.load", `cmp.Compare(a.stamp, b.stamp)`, `cmp.Compare(a.source, b.source)`},
		}},

		// Work.
		{"R23/allowance", "kv.TestAScriptDeepInAPipelineIsAllowedLittle", unitTest, []patch{
			{"kv.quote.Commit", `scriptLeeway*q.work+scriptSpare*maxWork/inFlight`, `maxWork`},
		}},
		{"R23/compiling_is_bounded", "kv.TestATransactionCompilesOnlySoMuch", unitTest, []patch{
			{"kv.call.mayCompile", `c.sourcesWork <= maxCompileWork`, `true`},
		}},
		{"R23/undeclared_keys_are_charged", "kv.TestAScriptTouchesOnlySoManyUndeclaredKeys", unitTest, []patch{
			{"kv.scriptHost.addUndeclared", `h.afford(workPerUndeclaredKey)`, `true`},
		}},
	}...)
}
