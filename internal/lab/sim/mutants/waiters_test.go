package mutants

// These guard the line of waiters, and what waits behind a pop or a subscription.
func init() {
	const inTurn = "sim.TestR31WaitersAreServedInTurn"
	table = append(table, []mutant{
		{"R31/a_pop_in_line_looks_at_its_deadline", "redisconn.TestBlockingPops", unitTest, []patch{
			{"redisconn.Pop.Woken", ` || p.state == inLine && p.IsDue(now)`, ``},
		}},
		{"R31/a_newcomer_sees_the_line", inTurn, wrongAnswer, []patch{
			{"blocking.Room.HasLine", `r.IsEmpty()`, `true`},
		}},
		{"R31/the_oldest_waiter_is_called", inTurn, wrongAnswer, []patch{
			{"blocking.queue.Less", `.serial < `, `.serial > `},
		}},
		{"R31/an_empty_attempt_keeps_its_place", inTurn, wrongAnswer, []patch{
			{"blocking.Room.putBack", `w.passed = nil`, `r.serial++; w.passed, w.serial = nil, r.serial`},
		}},
		{"R31/one_element_calls_one_waiter", inTurn, failure{"a stampede", `s: (wrong answer|unbounded):`}, []patch{
			{"blocking.Room.serve", `l.turns < l.size`, `0 < l.size`},
		}},
		{"R31/a_waiter_that_leaves_passes_its_turn_on", inTurn, noProgress, []patch{
			{"blocking.Room.passTurn", `r.serve(l)`, ``},
		}},
		{"R31/the_applier_calls_only_a_stride", "blocking.TestTheApplierWaitsForNoCrowdAndCallsOnlyAFew", unitTest, []patch{
			{"blocking.Room.serve", `steps == stride`, `steps < 0`},
		}},
		{"R31/the_rest_are_called_later", "blocking.TestTheApplierWaitsForNoCrowdAndCallsOnlyAFew", unitTest, []patch{
			{"blocking.Room.serve", `r.postpone(l)`, ``},
		}},
		{"R31/a_wide_waiter_lets_the_applier_in", "blocking.TestTheApplierGetsInWhileAWideWaiterComesOrGoes", unitTest, []patch{
			{"blocking.Room.pace", `r.handled%stride == 0`, `r.handled < 0`},
		}},
		{"R31/a_dead_connection_leaves_the_room", "server.TestAConnectionThatDiesLeavesNoWaiter", unitTest, []patch{
			{"server.conn.leaveRoom", `pop.waiter != nil`, `false`},
		}},
		{"R31/a_wait_pays_for_its_places", "server.TestWaitsPayForEachDifferentKey", unitTest, []patch{
			{"server.conn.enterRoom", `enter(memory.add)`, `enter(nil)`},
		}},
		{"R31/a_repeated_key_has_one_place", "server.TestWaitsPayForEachDifferentKey", unitTest, []patch{
			{"server.conn.keepPop", `blocking.Distinct(pop.Keys)`, `pop.Keys`},
		}},
		{"R31/a_change_calls_waiters", inTurn, noProgress, []patch{
			{"kv.Machine.callWaiters", `m.waiters.IsEmpty()`, `true`},
		}},
		{"R31/a_queued_pop_judges_types_once", "server.TestAQueuedPopWaitsOnThroughAnotherType", unitTest, []patch{
			{"server.pending.awaitElements", `isCurrent = nil`, `<-checks`},
		}},
		{"R31/a_queued_pop_judges_types_in_its_turn", "server.TestAQueuedPopSeesTheTypeOfASlowWriteBeforeIt", unitTest, []patch{
			{"server.pending.awaitTurn", `pop.atFront != nil`, `false`},
		}},
		{"R31/an_edge_asks_for_the_line", "server.TestNoNewPopTakesAnElementThatIsKeptForAnotherClient", unitTest, []patch{
			{"server.pending.awaitKeys", `blocking.LineAhead`, `0`},
		}},
		{"R16/an_edge_states_its_voucher", "server.TestANewTokenBehindALongPopAtAnEdgeRuns", unitTest, []patch{
			{"edge.conn.appendAssumedTick", `c.vouchers.Tick(c.tokenScope(), token)`, `0`},
		}},
		{"R31/a_client_that_quits_has_not_gone", "server.TestAQuitRefusesNothingBehindABlockedRead", unitTest, []patch{
			{"server.conn.endIfGone", `c.hasQuit`, `false`},
		}},
		{"R20/a_refusal_outlasts_a_wait_of_its_host", "sequence.TestARefusalOutlastsAWaitOfItsHost", unitTest, []patch{
			{"sequence.Queue.lookForPause", `q.expects`, `false`},
		}},
		{"R16/a_voucher_keeps_a_token_young", "server.TestANewTokenBehindALongPopRuns", unitTest, []patch{
			{"server.conn.claimOnce", `tick != 0`, `false`},
		}},
		{"R16/a_late_look-up_vouches_for_nothing", "server.TestARetryBehindALongPopDoesNotRunAgain", unitTest, []patch{
			{"voucher.voucher.note", `rule.Admits(max(assumed, v.tick), now)`, `true`},
		}},
		{"R28/unsubscribing_outlasts_a_lag", "server.TestUnsubscribingWaitsForANodeThatLags", unitTest, []patch{
			{"server.Server.awaitBarrier", `outOfTouch`, `barrierPatience`},
		}},
		{"R28/a_broadcast_is_invalidated_whole", "server.TestANodeThatIsCutOffInvalidatesAllKeysOfABroadcast", unitTest, []patch{
			{"notify.Hub.invalidateAll", `len(l.interests[Prefix]) > 0`, `false`},
		}},
	}...)
}
