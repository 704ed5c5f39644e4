package mutants

// The guards that keep promise 5 in an overload.
func init() {
	table = append(table, []mutant{
		{"overload/distance_shortens_the_excuse", "sim.TestANodePausesInAnOverload/far/leader", timing, []patch{
			{"monitor.overloadExcuse", `maxOverloadExcuse-farthest`, `maxOverloadExcuse`},
		}},
		{"overload/hiccups_lengthen_the_excuse", "sim.TestAnOverloadExcusesTheHiccupsThatAreUsual", timing, []patch{
			{"monitor.overloadExcuse", `longestHiccup-peers.Beat`, `0`},
		}},
		{"overload/grants_end_in_time", "sim.TestANodePausesInAnOverload/far/responder", timing, []patch{
			{"replica.limitStretch", `min(length, limit)`, `length`},
		}},
	}...)
}
