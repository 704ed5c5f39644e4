package mutants

// These are the guards of keys that fall due while a command waits.
func init() {
	const stopped = "sim.TestAKeyWhoseDeadlineHasStoppedATransactionIsNotShownAgain"
	table = append(table, []mutant{
		{"lapsed/a_queued_read_goes_by_the_state", "sim.TestAQueuedReadShowsNoKeyBesideAValueFromAfterItsDeadline", wrongAnswer, []patch{
			{"kv.call.needsTheLogsWord", `max(c.arrivalTime, c.scripts.clock.newest.Load())`, `c.arrivalTime`},
		}},
		{"lapsed/reads_go_together", "sim.TestReadsThatLapseInAQueueTravelTogether", timing, []patch{
			{"sequence.Queue.planRead", `q.lastToJoinLapsed()`, `0`},
		}},
		{"lapsed/the_server_tells_its_queue", "server.TestOnlySoManyLargeRepliesGoWithALapsedRead", unitTest, []patch{
			{"server.pending.Answer", `p.metLapsedKey`, `false`},
		}},
		{"lapsed/large_replies_are_bounded", "server.TestOnlySoManyLargeRepliesGoWithALapsedRead", unitTest, []patch{
			{"sequence.Queue.lastToJoinLapsed", ` || large == maxTogether`, ``},
		}},
		{"lapsed/a_long_wait_fails_no_read", "server.TestTheReadsBehindALapsedOneGoWithIt", unitTest, []patch{
			{"server.conn.waitOf", `!c.order.JoinsLapsed(p)`, `true`},
		}},
		{"lapsed/a_scan_goes_by_its_moment", "sim.TestAScanShowsNoKeyBesideOneFromAfterItsDeadline", wrongAnswer, []patch{
			{"kv.Scan.collect", `max(s.now, clock)`, `min(s.now, s.now+clock)`},
		}},
		{"lapsed/a_scan_starts_again_only_once", "server.TestAScanAmongKeysThatKeepFallingDueTriesTwice", unitTest, []patch{
			{"kv.Scan.collect", `s.ended == nil`, `true`},
		}},
		{"lapsed/a_stopped_transaction_ends_its_key", stopped, wrongAnswer, []patch{
			{"kv.guardedOp.sequel", `o.overdue == nil`, `true`},
		}},
		{"lapsed/its_reply_waits_for_that", stopped, wrongAnswer, []patch{
			{"replica.sendSequels", `func([]byte, error) { done(s.Reply, nil) }`, `func() func([]byte, error) { done(s.Reply, nil); return func([]byte, error) {} }()`},
		}},
	}...)
}
