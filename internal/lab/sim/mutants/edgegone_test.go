package mutants

// These are the guards that keep an edge from taking elements for a client that has gone.
func init() {
	const test = "edge.TestWritesBehindABlockedCommandEndWithTheirClient"
	table = append(table, []mutant{
		{"edgegone/no_more_is_taken", test, unitTest, []patch{
			{"edge.request.endIfGone", `r.conn.ending = true`, ``},
		}},
		{"edgegone/waiting_writes_are_refused", test, unitTest, []patch{
			{"edge.request.endIfGone", `r.lane.relay.ClientGone(&r.relayed)`, ``},
		}},
	}...)
}
