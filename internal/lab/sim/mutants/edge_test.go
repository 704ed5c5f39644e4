package mutants

// These are the guards that keep a write from applying twice by way of the edge.
func init() {
	table = append(table, []mutant{
		{"R16/the_edge_dates_a_token_by_its_arrival", "edge.TestATokenWithoutATickIsDatedByItsArrival", unitTest, []patch{
			{"edge.conn.assumedTick", `min(c.`, `max(c.`},
		}},
		{"R16/the_edge_backdates_a_token", "edge.TestEveryWriteGoesUnderOnceWithATick", unitTest, []patch{
			{"edge.conn.assumedTick", `once.Standard.Assume(`, `(`},
		}},
		{"edge/a_stop_waits_for_a_pause", "edge.TestAStopWaitsForTheRestOfAPipeline", unitTest, []patch{
			{"drain.Drain.start", `d.lull.start(e.Number, v.Now)`, ``},
		}},
		{"edge/a_stop_waits_for_a_transaction", "edge.TestAStopWaitsForTheRestOfAPipeline", unitTest, []patch{
			{"edge.conn.lookForLull", `c.multi.IsOpen() || `, ``},
		}},
		{"R27/a_stalled_client_holds_no_floor_down", "relay.TestASlowClientHoldsNoFloorDown", unitTest, []patch{
			{"relay.Relay.look", `r.abandonSessions()`, ``},
		}},
		{"edge/a_feed_takes_a_new_password", "edge.TestAFeedTakesItsConnectionsNewPassword", unitTest, []patch{
			{"edge.feed.logIn", `f.login = l`, `_ = l`},
		}},
		{"edge/a_flood_of_clients_silences_no_node", "poll.TestAServerIsHeardWhileClientsWaitAheadOfIt", unitTest, []patch{
			{"poll.poller.workShift", `p.serveUrgent(r, room[:places])`, ``},
		}},
		{"edge/a_turn_ends_with_its_reply", "edge.TestAnInboxGivesItsTurnBackHoweverItsReplyEnds", unitTest, []patch{
			{"edge.inbox.use", `in.endOverdraft()`, ``},
		}},
		{"edge/a_turn_ends_with_its_inbox", "edge.TestAnInboxGivesItsTurnBackHoweverItsReplyEnds", unitTest, []patch{
			{"edge.inbox.release", `in.endOverdraft()`, ``},
		}},
		{"edge/its_own_watch_needs_no_rights", "compat.TestAnEdgeAnswersAUserOfAFewPrefixesAsANodeDoes", unitTest, []patch{
			{"server.conn.authorize", `c.isFailedWatchOfEdge(r)`, `false`},
		}},
		{"R16/counting_back_allows_for_a_fast_clock", "once.TestCountingBackNeverGivesATickThatCameLater", unitTest, []patch{
			{"once.Rule.CountBack", `*12/11`, ``},
		}},
		{"edge/time_holds_at_every_node", "cluster.TestNoNodeFindsAKeyThatIsDueByTheTimeThatAnEdgeWasTold", unitTest, []patch{
			{"server.conn.timeToOutwait", `!r.tagged && !c.order.IsStrict()`, `true`},
		}},
		{"edge/time_holds_without_a_bound", "cluster.TestNoNodeFindsAKeyThatIsDueByTheTimeThatAnEdgeWasTold/with_none", unitTest, []patch{
			{"clocks.Clocks.measureLead", `lead <= mostLead`, `false`},
		}},
		{"edge/a_script_cannot_forge_a_denial", "cluster.TestAScriptsOwnErrorPassesForNoOutcomeOfANode", unitTest, []patch{
			{"kv.call.withoutReservedError", `slices.ContainsFunc(reservedOutcomes, begins)`, `false`},
		}},
		{"edge/large_kept_reads_take_turns", "cluster.TestLargeReadsBetweenAPipelinesWritesAreAnswered", unitTest, []patch{
			{"server.conn.hasEnoughWork", `c.hasEnoughLargeReplies()`, `false`},
		}},
		{"edge/a_lone_move_in_doubt_is_given_up_at_a_node", "server.TestALoneMoveIsNotInDoubtAtItsClientsTimeOut/in_an_outage", unitTest, []patch{
			{"server.conn.notePipelined", `c.limitLoneMove(p)`, `_ = p`},
		}},
		{"edge/a_lone_move_outwaits_the_time-out_at_a_node", "server.TestALoneMoveIsNotInDoubtAtItsClientsTimeOut/just_before_it", unitTest, []patch{
			{"server.conn.startWait", `wait > 0`, `false`},
		}},
		{"edge/large_kept_reads_slow_no_others", "cluster.TestAFewLargeReadsDoNotSlowTheOthers", unitTest, []patch{
			{"server.largeReplies.count", `guess == unmeasured`, `guess >= smallReply`},
		}},
		{"edge/a_step_keeps_its_bytes", "edge.TestAnotherNodeGetsTheStepsThatTheFirstHadAnswered", unitTest, []patch{
			{"edge.request.recycle", ` || kind == relay.Step`, ``},
		}},
	}...)
	const reuse = "edge.TestARequestIsUsedAgainOnlyIfNothingKeepsIt/"
	for test, p := range map[string]patch{
		"an_overdue_write": {"relay.Command.IsOver", `c.isAnswered && `, ``},
		"a_fetched_read":   {"relay.Command.IsOver", ` && !c.isFetching`, ``},
		"a_pop":            {"edge.conn.addInOrder", ` && r.undo == nil`, ``},
		"a_blocking_move":  {"edge.conn.addInOrder", ` && r.pop == nil`, ``},
		"an_own_step":      {"edge.conn.addInOrder", `!r.isHeld && `, ``},
	} {
		table = append(table, mutant{"edge/no_reuse_of_" + test, reuse + test, failure{"failed assertion or crash", `used again: true|nil pointer`}, []patch{p}})
	}
}
