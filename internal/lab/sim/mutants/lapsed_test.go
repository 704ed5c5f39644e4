package mutants

// These are the guards of keys that fall due while a command waits.
func init() {
	const stopped = "sim.TestAKeyWhoseDeadlineHasStoppedATransactionIsNotShownAgain"
	table = append(table, []mutant{
		{"lapsed/a_read_goes_by_the_state", "server.TestTimeIsNotBehindAWriteThatHasEndedAKey", unitTest, []patch{
			{"kv.call.sight", `c.readersNow()`, `func() int64 { if c.op != nil { return c.op.time }; return c.clock().Wall.Milliseconds() }()`},
		}},
		{"lapsed/reads_go_together", "sim.TestReadsThatLapseInAQueueTravelTogether", timing, []patch{
			{"sequence.Queue.planRead", `q.lastToJoinLapsed()`, `0`},
		}},
		{"lapsed/the_server_tells_its_queue", "server.TestOnlySoManyLargeRepliesGoWithALapsedRead", unitTest, []patch{
			{"server.pending.Answer", `p.verdict == gate.Lapsed`, `p.verdict == gate.Refused`},
		}},
		{"lapsed/large_replies_are_bounded", "server.TestOnlySoManyLargeRepliesGoWithALapsedRead", unitTest, []patch{
			{"sequence.Queue.together", `large > 0 && large >= q.MaxLarge() || `, ``},
		}},
		{"lapsed/a_long_wait_fails_no_read", "server.TestTheReadsBehindALapsedOneGoWithIt", unitTest, []patch{
			{"server.conn.waitOf", `!c.order.GoesTogether(p)`, `true`},
		}},
		{"lapsed/a_scan_goes_by_its_moment", "sim.TestAScanShowsNoKeyBesideOneFromAfterItsDeadline", wrongAnswer, []patch{
			{"kv.Scan.collect", `max(s.now, clock.newest)`, `s.now`},
		}},
		{"lapsed/a_scan_starts_again_only_once", "server.TestAScansSecondTryShowsNoKeyBesideOneFromAfterItsDeadline", unitTest, []patch{
			{"kv.Scan.collect", `!isOverdue(record, clock.newest)`, `true`},
		}},
		{"lapsed/a_scan_hides_no_key_that_a_write_may_keep", "kv.TestAScanHidesNoKeyThatAWriteOnItsWayKeeps", unitTest, []patch{
			{"kv.Scan.collect", `!isOverdue(record, clock.newest)`, `false`},
		}},
		{"lapsed/a_stopped_transaction_ends_its_key", stopped, wrongAnswer, []patch{
			{"kv.guardedOp.sequel", `o.overdue == nil`, `true`},
		}},
		{"lapsed/its_reply_waits_for_that", stopped, wrongAnswer, []patch{
			{"replica.sendSequels", `func([]byte, error) { done(s.Reply, nil) }`, `func() func([]byte, error) { done(s.Reply, nil); return func([]byte, error) {} }()`},
		}},
	}...)
}
