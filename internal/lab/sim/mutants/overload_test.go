package mutants

// The guards that keep promise 5 in an overload.
func init() {
	table = append(table, []mutant{
		{"overload/distance_shortens_the_excuse", "sim.TestANodePausesInAnOverload/far/leader", timing, []patch{
			{"monitor.Monitor.OverloadExcuse", ` - 2*m.peers.Farthest()`, ``},
		}},
		{"overload/hiccups_lengthen_the_excuse", "sim.TestAnOverloadExcusesTheHiccupsThatAreUsual", timing, []patch{
			{"monitor.Monitor.OverloadExcuse", `m.freezes.hiccups.Longest(now)-peers.Beat`, `0`},
		}},
		{"overload/grants_end_in_time", "sim.TestANodePausesInAnOverload/far/responder", timing, []patch{
			{"replica.limitStretch", `min(length, limit)`, `length`},
		}},
		{"overload/a_leaders_lease_is_short", "sim.TestTheLeaderPausesWhileAppliersAreSaturated", timing, []patch{
			{"replica.Replica.weighPressure", `r.leader != nil`, `false`},
		}},
		{"overload/prompt_goes_by_answers", "pressure.TestALumpOfLateWritesDoesNotReopenTheWindow", unitTest, []patch{
			{"pressure.Gauge.Weigh", `max(delays.Oldest, g.took)`, `delays.Oldest`},
		}},
	}...)
}
