package mutants

// These guards keep the table and the window within a node's memory, with the same results.
func init() {
	const same = "window.TestNoResultDependsOnTheRoom"
	table = append(table, []mutant{
		{"memory/pieces_take_no_steps", "table.TestNoReadsKeepATableOverItsLimit", unitTest, []patch{{"table.shard.slabFor", `h.has(flagPiece)`, `false`}}},
		{"memory/an_overfull_table_spares_nothing", "table.TestATableOverItsLimitSparesNothingAmongPins", unitTest, []patch{{"table.Table.chances", `t.excess() > t.slack()`, `false`}}},
		{"memory/a_loaded_window_spills", "kv.TestARestartWithLessMemoryKnowsAllOfTheWindow", unitTest, []patch{{"window.Window.loadHalf", `defer h.fit(w.Room)`, ``}}},
		{"memory/a_growing_window_spills", same, unitTest, []patch{{"window.Window.Seal", `w.newer.fit(w.Room)`, ``}}},
		{"memory/only_last_entries_spill", same, unitTest, []patch{{"window.half.lastEntries", `== (i+1)<<blockBits|at`, `!= (i+1)<<blockBits|at`}}},
		{"memory/spilled_marks_count", same, unitTest, []patch{{"window.half.hasMark", `h.spill.hasMark(mark)`, `false`}}},
		{"memory/spilled_records_count_once", same, unitTest, []patch{{"window.half.setBulky", `h.bulkyOf(key)`, `h.bulky[name]`}}},
		{"memory/a_failed_spill_drops_nothing", same, unitTest, []patch{{"window.spill.take", `err != nil || `, ``}}},
		{"memory/a_spill_leaves_the_headroom", "window.TestASpillTakesOnlyWhatTheDiskCanSpare", unitTest, []patch{{"window.half.fit", `room.CanSpare != nil && `, `false && `}}},
		{"memory/a_spill_is_checked", "window.TestADamagedSpillStopsTheNode", unitTest, []patch{{"window.mustMatch", `!= sum`, `!= sum && false`}}},
	}...)
}
