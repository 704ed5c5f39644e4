package mutants

// These are the guards that keep an edge from taking elements for a client that has gone.
func init() {
	const test = "edge.TestWritesBehindABlockedCommandEndWithTheirClient"
	table = append(table, []mutant{
		{"edgegone/no_more_is_taken", test, unitTest, []patch{
			{"edge.request.endIfGone", `r.conn.ending = true`, ``},
			{"redisconn.Pop.Woken", `case !p.IsDue(now):`, `case false:`}, // A refusal, too, stops the writes behind it.
		}},
		{"edgegone/waiting_writes_are_refused", test, unitTest, []patch{
			{"edge.request.endIfGone", `r.lane.relay.ClientGone(&r.relayed)`, ``},
		}},
	}...)
}
