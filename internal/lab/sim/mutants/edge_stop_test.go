package mutants

func init() {
	table = append(table, []mutant{
		{"edge/a_stop_runs_the_last_write", "edge.TestAStopWaitsForTheRestOfAPipeline", unitTest, []patch{
			{"edge.conn.unhold", `Unhold`, `RefuseHeld`},
		}},
		{"edge/a_stop_waits_for_a_whole_command", "edge.TestAStopOutwaitsAStallInsideACommand", unitTest, []patch{
			{"edge.conn.lookForLull", `_, v.HasMore = c.Input()`, ``},
		}},
	}...)
}
