package mutants

// These guard an edge's stop against clients that go on writing.
func init() {
	table = append(table, []mutant{
		{"edge/a_stop_outlasts_a_steady_writer", "edge.TestAWriterThatResumesLateInAStopDoesNotHoldItUp", unitTest, []patch{
			{"drain.Drain.Look", `wasHolding && !d.IsHolding()`, `wasHolding && false`},
		}},
		{"edge/a_stop_starts_no_write_that_may_be_resent", "edge.TestAStopStartsNoWriteOfAClientThatPipelines", unitTest, []patch{
			{"drain.Drain.NoteHabits", `d.pipelines = true`, ``},
		}},
	}...)
}
