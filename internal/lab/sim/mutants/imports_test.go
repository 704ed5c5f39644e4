package mutants

// The guards of watches and imports.
func init() {
	table = append(table, []mutant{
		{"import/writes_are_fenced", "sim.TestAnImportIsNotUndoneByALateWrite/killed", wrongAnswer, []patch{
			{"bulk.Import.begin", `im.loader.fence = &im.fence`, ``},
		}},
		{"import/fence_is_advanced_first", "sim.TestImportSeeds", wrongAnswer, []patch{
			{"bulk.Import.begin", `im.fence.advance(ctx)`, `ctx.Err()`},
		}},
		{"import/fence_is_advanced_last", "sim.TestAnImportThatDozedThroughAnotherWritesNothing", wrongAnswer, []patch{
			{"bulk.Import.finish", `im.fence.advance(ctx)`, `ctx.Err()`},
		}},
		{"import/fence_takes_a_random_step", "sim.TestAnImportFromBeforeALossyRecoveryCannotWriteIntoTheNext", wrongAnswer, []patch{
			{"bulk.fence.advance", `int64(f.link.Random())`, `int64(0)`},
		}},
		{"import/place_holds_only_under_its_fence", "sim.TestAnImportDistrustsAPlaceThatAnotherRunHasPassed", wrongAnswer, []patch{
			{"bulk.Import.reread", `saved.Fence != im.fence.number`, `false`},
		}},
		{"import/place_covers_all_that_was_sent", "sim.TestAnImportDistrustsAPlaceBeforeLinesThatHaveChanged", wrongAnswer, []patch{
			{"bulk.Import.send", `im.enter(ctx, st)`, `ctx.Err()`},
		}},
		{"import/one_key_at_a_time", "sim.TestAnImportIsNotUndoneByALateWrite/waits", wrongAnswer, []patch{
			{"bulk.Loader.add", `b.behind = append(b.behind, earlier)`, ``},
		}},
		{"import/place_is_acknowledged", "sim.TestAnImportSavesNoPlaceBeyondAWriteThatIsLost", wrongAnswer, []patch{
			{"bulk.Import.advance", ` && im.noted[0].sets <= im.loader.Done()`, ``},
		}},
		{"import/place_holds_only_in_its_log", "bulk.TestImportKeepsToOneLog", unitTest, []patch{
			{"bulk.Import.reread", `saved.LogID != im.logID`, `false`},
		}},
		{"import/run_keeps_to_one_log", "bulk.TestImportKeepsToOneLog", unitTest, []patch{
			{"bulk.checkLog", `logID != first`, `logID != logID`},
		}},
		{"import/fence_is_saved", "kv.TestFences", unitTest, []patch{
			{"kv.Machine.Reload", `loadFences(m.state)`, `fences{}`},
		}},

		{"watch/changes_are_noticed", "kv.TestWatch", unitTest, []patch{
			{"kv.watchTable.noteChange", `k.changed = slot`, ``},
		}},
		{"watch/expired_list_is_not_begun_again", "kv.TestWatch", unitTest, []patch{
			{"kv.watchTable.unchanged", `held != keys`, `held < 0`},
		}},
		{"watch/refused_watch_stops_exec", "server.TestAWatchRefusedOnArrivalStopsItsTransaction", unitTest, []patch{
			{"kv.WatchList.Guard", `l.unconfirmed > 0`, `false`},
		}},
		{"watch/repeat_is_never_unwatched", "server.TestAWatchedExecThatIsSentAgainNeverRunsUnwatched", unitTest, []patch{
			{"redisconn.guardOf", `return Resent, nil`, `return Unwatched, nil`},
		}},
	}...)
}
