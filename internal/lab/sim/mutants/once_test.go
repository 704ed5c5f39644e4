package mutants

func init() { table = append(table, onceMutants...) }

const shortSeeds = "sim.TestSeedsWithShortTicks"

// R16, and the memory for tokens. The first three are the faults of the first release, and
// random seeds alone must find them.
var onceMutants = []mutant{
	{"R16/old_write_has_no_effect", shortSeeds, wrongAnswer, []patch{
		{"kv.op.admitOnce", `!m.Once.Admits(tick, now)`, `false`},
	}},
	{"R16/never_restamped", shortSeeds, wrongAnswer, []patch{
		{"kv.Machine.tickOf", `m.Once.Assume(r.tick)`, `m.Once.Assume(m.ticks.now)`},
	}},
	{"R16/tick_from_before_arrival", shortSeeds, wrongAnswer, []patch{
		{"once.Arrivals.KnownBefore", `s.arrived <= offset`, `true`},
	}},
	{"R16/stated_tick_is_kept", "sim.TestStatedTickHasNoTimeLimit/seen", wrongAnswer, []patch{
		{"kv.SetKnownTick", `command[0] == formOnceAssumed`, `(command[0] == formOnceAssumed || command[0] == formOnceStated)`},
	}},
	{"R16/future_write_has_no_effect", "sim.TestStatedTickHasNoTimeLimit/future", wrongAnswer, []patch{
		{"once.Rule.Admits", `return false`, `return true`},
	}},
	{"R16/thirty_is_too_old", "sim.TestStatedTickHasNoTimeLimit/seen", wrongAnswer, []patch{
		{"once.Rule.Admits", `< r.Lifetime`, `<= r.Lifetime`},
	}},
	{"R16/token_lasts_thirty_ticks", "sim.TestStatedTickHasNoTimeLimit/seen", wrongAnswer, []patch{
		{"kv.ticks.advance", `return t.slots[0]`, `return t.slots[1]`},
	}},
	{"R16/too_old_is_unknown", "sim.TestStatedTickHasNoTimeLimit/seen", wrongAnswer, []patch{
		{"kv.replyTooOld", `"UNKNOWN too old`, `"TRYAGAIN too old`},
	}},
	{"R16/origin_backdates", "sim.TestStockRepeatsAtTheEndOfTheirWindow", wrongAnswer, []patch{
		{"once.Rule.Assume", ` - min(known, r.Backdate)`, ``},
	}},
	{"R16/ticks_are_an_interval_apart", "sim.TestStockRepeatsAtTheEndOfTheirWindow", wrongAnswer, []patch{
		{"kv.ticks.nextIsDue", `>= interval`, `>= interval/2`},
	}},
	{"R16/origin_allows_for_a_slew", "kv.TestOnceKeepsItsTwoMinutesUnderALeaderThatIsSlewedFast", unitTest, []patch{
		{"once.Rule.Understate", ` - min(known, r.ForSlew)`, ``},
	}},
	{"R16/server_allows_for_a_slew", "server.TestOnceWriteIsBackdatedForASlew", unitTest, []patch{
		{"server.conn.claimOnce", `rule.Understate(`, `(0*rule.ForSlew + `},
	}},
	// It would take a takeover for each tick to gain enough.
	{"R16/wait_begins_anew_after_a_start", "kv.TestTicksAreAnIntervalApart", unitTest, []patch{
		{"kv.Machine.loadTicks", `return limits`, `m.ticks.seen = m.ticks.now; return limits`},
	}},
	{"R16/refused_copy_advances_no_fence", "kv.TestARefusedCopyAdvancesNoFence", unitTest, []patch{
		{"kv.op.callOnce", `return refusal`, `o.call(); return refusal`},
	}},
	{"R16/ticks_apply_in_sequence", "sim.TestResentTicksCountOnce", wrongAnswer, []patch{
		{"kv.tick.Settle", `t.number != m.ticks.now+1`, `false`},
	}},
	{"R16/healed_node_takes_writes", "sim.TestOnceOutlivesALongCut", noProgress, []patch{
		{"once.Arrivals.Note", `known <= a.sightings[n-1].known`, `known >= a.sightings[n-1].known`},
	}},
	{"R16/idle_connection", "server.TestIdleAndNewConnectionsTakeOnceWrites", unitTest, []patch{
		{"poll.dated.watch", `known != noted`, `known < noted`},
	}},
	{"R16/unread_input_counts", "poll.TestInputKeepsTheTickFromBeforeItArrived", unitTest, []patch{
		{"poll.socket.Arrived", `uint64(unread)`, `uint64(unread*0)`},
	}},
	{"R16/listen_queue", "poll.TestQueuedConnectionKeepsTheTickFromBeforeItArrived", unitTest, []patch{
		{"poll.dated.lookAtQueue", `d.QueueIsEmpty()`, `true`},
	}},
	{"R16/long_freeze_closes_connections", "poll.TestLongFreezeClosesEveryConnection", unitTest, []patch{
		{"poll.dated.watch", `c.ShutDown()`, `_ = c`},
	}},
	{"R16/long_freeze_closes_the_queue", "poll.TestLongFreezeClosesEveryConnection", unitTest, []patch{
		{"poll.dated.Accept", `d.isDraining()`, `false`},
	}},
	{"R16/ticks_are_saved", "sim.TestRestartedNodeForgetsTokensWithTheOthers", fork, []patch{
		{"kv.Machine.loadTicks", `return limits`, `m.ticks.slots = nil; return limits`},
	}},
	{"tokens/charges_are_saved", "sim.TestRestartedNodeForgetsTokensWithTheOthers", fork, []patch{
		{"dedup.Store.replay", `s.quotas.charge(r.Owner, r.charges, s.tick)`, ``},
	}},
	{"tokens/limit_is_the_smallest_nodes", "sim.TestTokensFitTheSmallestNode", unbounded, []patch{
		{"peers.Bounds.Update", `min(tokenMemory,`, `max(tokenMemory,`},
	}},
	{"tokens/room_is_left_for_others", "kv.TestOneUserCannotFillTheMemoryForTokens", unitTest, []patch{
		{"dedup.quota.allows", `owner == 0`, `true`},
	}},
	{"tokens/long_replies", "kv.TestLongRepliesAreBounded", unitTest, []patch{
		{"dedup.Store.CanKeep", `replySize <= w.ShortReply`, `true`},
	}},
}
