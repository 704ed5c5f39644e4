package mutants

// These are the guards of the link between nodes, and of the reads that it carries.
func init() {
	const otherLog = "link.TestOnlyAPeerOfTheSameLogIsHeard"
	table = append(table, []mutant{
		{"R36/a_stream_looks_in_order", "sim.TestR36AResponderKeepsTheOrderOfAStream", wrongAnswer, []patch{
			{"link.Call.request", `call.Order != nil`, `false`},
			{"link.Caller.onReply", `!call.isFirst()`, `false`},
			{"link.Caller.onReply", `call.Order.removeFirst()`, `if o := call.Order; o != nil { o.calls = slices.DeleteFunc(o.calls, func(c *Call) bool { return c == call }) }`},
		}},
		{"R36/a_responder_keeps_the_order", "sim.TestR36AResponderKeepsTheOrderOfAStream", timing, []patch{
			{"forward.Responder.resume", `r.streams[rd.Stream][0] != rd`, `false`},
		}},
		{"R36/a_move_voids_replies", "sim.TestR36RepliesFromBeforeAMoveAreVoid", wrongAnswer, []patch{
			{"link.Caller.send", ` || call.Order != nil`, ``},
		}},
		{"R36/replies_come_in_order", "link.TestAReplyOutOfOrderIsNotTaken", unitTest, []patch{
			{"link.Caller.onReply", `!call.isFirst()`, `false`},
		}},
		{"R36/a_failure_returns_the_rest", "link.TestAllBehindAFailedCallAreReturned", unitTest, []patch{
			{"link.Caller.fail", `c.breakOrder(call.Order, 0, status)`, `call.Order.removeFirst(); call.Order.isBroken = true; c.end(call, status, nil)`},
		}},
		{"R36/and_those_that_come_later", "link.TestAllBehindAFailedCallAreReturned", unitTest, []patch{
			{"link.Caller.joinOrder", `case o.isBroken:`, ``},
		}},
		{"R36/one_connection", "link.TestAStreamKeepsToOneConnection", unitTest, []patch{
			{"link.Caller.Connect", `c.disconnect(p)`, ``},
		}},
		{"R36/an_earlier_release_ends_a_tunnel", "transport.TestATunnelEndsIfItsPeerComesBackWithoutTheLink", unitTest, []patch{
			{"transport.peer.noteVerdict", `v.Requests`, `true`},
		}},
		{"R36/a_gap_ends_a_tunnel", "transport.TestRequestsToAnotherRegionGoAsDatagramsAndOutlastAGap", unitTest, []patch{
			{"transport.peer.tunnelOf", ` && s.Number == t.received`, ``},
		}},
		{"R36/cluster", otherLog, unitTest, []patch{{"link.View.Agrees", `s.Cluster != v.Cluster`, `false`}}},
		{"R36/era", otherLog, unitTest, []patch{{"link.View.Agrees", `s.Era != v.Era`, `false`}}},
		{"R36/digest", otherLog, unitTest, []patch{{"link.View.Agrees", `own == s.Digest`, `true`}}},
		{"R36/a_stamp_that_can_be_judged", otherLog, unitTest, []patch{
			{"link.Session.Take", `min(s.host.Applied(), s.last.Slot)`, `s.host.Applied()`},
		}},
		{"R36/removed_names", "link.TestASessionServesOnlyItsOwnCluster", unitTest, []patch{
			{"link.Session.serveNext", ` && !view.shutsOut(s.from)`, ``},
		}},
		{"R36/a_freeze_is_noticed", "sim.TestR36AReadLeavesANeighbourThatFreezesWhileItWaits", timing, []patch{
			{"link.Line.tick", `l.peer.open > 0`, `false`},
		}},
		{"R36/a_run_ends_with_the_lapse", "sim.TestR36ReadsAreLocalAgainOnceTheLeaseIsBack", timing, []patch{
			{"sequence.Queue.joinsForwarded", `q.isRefused(next)`, `true`},
		}},
	}...)
}
