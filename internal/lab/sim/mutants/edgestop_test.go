package mutants

// These guard an edge's stop against clients that go on writing.
func init() {
	table = append(table, []mutant{
		{"edge/a_stop_outlasts_a_steady_writer", "edge.TestASteadyWriterDoesNotHoldUpAStop", unitTest, []patch{
			{"edge.conn.lookForLull", `sight.Waiting && len(p.held) == 0`, `false`},
		}},
		{"edge/a_stop_starts_no_write_that_may_be_resent", "edge.TestAStopStartsNoWriteOfAClientThatPipelines", unitTest, []patch{
			{"edge.conn.notePipelining", `c.parting.pipelines = true`, ``},
		}},
	}...)
}
