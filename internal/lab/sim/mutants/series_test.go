package mutants

// Reads that pass the gate together.
func init() {
	const marked = "server.TestASeriesStopsAtAKeyThatIsBeingWritten"
	table = append(table, []mutant{
		{"R20/a_series_obeys_the_gate", marked, unitTest, []patch{
			{"server.conn.takeSeries", `c.order.Try(keys, s.look) != gate.Answered`, `c.order.Try(keys, s.look) == gate.Refused`},
		}},
		{"R20/a_series_shows_the_gate_all_its_keys", marked, unitTest, []patch{
			{"server.conn.takeSeries", `s.requests[i].keys`, `s.requests[i].keys[:1]`},
		}},
		{"series/each_read_is_authorized", "server.TestASeriesStopsAtAKeyThatItsUserMayNotRead", unitTest, []patch{
			{"server.conn.followers", `c.authorize(r) != nil`, `false`},
		}},
		{"series/a_cramped_read_is_no_answer", "server.TestASeriesLeavesUnusualReadsTheirOwnWay", unitTest, []patch{
			{"server.series.read", `reader.Cramped()`, `false`},
		}},
	}...)
}
