package mutants

// The guards of a relay that real replicas show.
func init() {
	const (
		seeds   = "sim.TestSeedsWithAnEdge"
		between = "sim.TestAReadBetweenTwoWritesOutlivesItsNode"
		ended   = "sim.TestAFloorCutsNoPipelineOfAConnectionThatHasEnded"
	)
	table = append(table, []mutant{
		{"relay/a_read_between_writes_is_kept", between, noProgress, []patch{
			{"relay.Relay.keepIfBetween", `!r.host.Keep(c)`, `true`},
		}},
		{"relay/the_log_keeps_such_a_read", between, wrongAnswer, []patch{
			{"kv.op.isKeptRead", `o.retry.final`, `false`},
		}},
		{"relay/no_other_read_touches_a_session", "server.TestOnlyAStrictConnectionsNumberedReadsAreKept", unitTest, []patch{
			{"kv.op.isKeptRead", `o.retry.final && `, ``},
		}},
		{"relay/a_line_is_strict", seeds, wrongAnswer, []patch{
			{"sequence.Queue.MakeStrict", `true`, `false`},
		}},
		{"R27/an_ended_connection_releases_no_number", ended, wrongAnswer, []patch{
			{"relay.Relay.abandonSessions", `Abandon`, `Release`},
		}},
		{"R27/an_ended_connection_holds_no_floor_down", ended, unbounded, []patch{
			{"relay.Relay.abandonSessions", `c.Number.Abandon()`, `_ = c`},
		}},
	}...)
}
