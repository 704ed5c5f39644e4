package mutants

// These are the guards for clients that time out, send slowly or vanish.
func init() {
	table = append(table, []mutant{
		{"patience/a_reply_draws_on_the_reserve", "edge.TestAClientThatWouldRepeatItsWritesDoesNotWaitForMemory", unitTest, []patch{
			{"edge.lane.makeRoom", `in.drawOnReserve(maxReply)`, `false`},
		}},
		{"patience/commands_draw_on_the_reserve", "edge.TestAShortPipelineThatWouldBeRepeatedIsTakenAtOnce", unitTest, []patch{
			{"edge.conn.hasRoom", `c.mayUseReserve()`, `false`},
		}},
		{"edge/a_round_ends_with_its_pop", "edge.TestAFrozenNodeDoesNotMakeAPopOutlastItsTimeOut", unitTest, []patch{
			{"edge.request.awaitElements", `Await(r.pop.waiting,`, `Await(c.alive,`},
		}},
		{"edge/a_pop_in_line_is_refused", "edge.TestAPopInLineIsRefusedWithTheWriteBeforeIt", unitTest, []patch{
			{"edge.request.awaitEarlierCommands", `c.order.IsFirst(r)`, `c.pending-c.tagged == 1`},
		}},
		{"edge/a_writes_reply_waits_for_memory", "edge.TestRepliesToWritesAreNotDroppedForWantOfMemory", unitTest, []patch{
			{"edge.lane.makeRoom", `!isOfWrite`, `!isOfWrite || true`},
		}},
		{"edge/a_stop_waits_for_a_sender", "edge.TestAStopDoesNotCutAPipelineThatIsStillArriving", unitTest, []patch{
			{"drain.lull.look", `s.now-l.lastWrite < s.sendingTime`, `false`},
		}},
		{"edge/a_sender_gets_a_farewell", "edge.TestAStopThatCutsAPipelineKeepsGoRedisFromResendingIt", unitTest, []patch{
			{"edge.conn.mayBeInPipeline", `p.IsSending()`, `false`},
		}},
		{"edge/a_vanished_clients_writes_are_awaited", "edge.TestAClientThatVanishesAbandonsNoSession", unitTest, []patch{
			{"edge.conn.killOnceSettled", `c.lane.relay.HasWrites()`, `func() bool { c.kill(); return false }()`},
		}},
		{"relay/a_vanished_client_starts_no_write", "relay.TestOnlyTheWritesThatANodeMayHaveOutliveTheirClient", unitTest, []patch{
			{"relay.Relay.RefuseBacklog", `!r.mayTakeEffect(i)`, `false`},
		}},
		{"client/a_refused_pop_ends_with_its_context", "client.TestAPopThatNoNodeTakesEndsWithItsContext", unitTest, []patch{
			{"client.call.settle", ` && !k.isUnwanted()`, ``},
		}},
		{"edge/a_farewell_is_sent", "edge.TestAStopThatCutsAPipelineSendsItsFarewell", unitTest, []patch{
			{"edge.conn.run", `c.out.Add([]byte(words))`, `_ = words`},
		}},
		{"edge/a_wait_for_a_tagged_client_counts", "edge.TestTheWaitForTheClientOfTaggedCommandsCountsTowardsTheirDeadline", unitTest, []patch{
			{"edge.conn.takeTagged", `c.arrivedAt.Before(c.taggingAt)`, `false`},
		}},
		{"patience/no_late_lone_write_takes_anything", "relay.TestAWriteThatTakesIsRefusedNearACutOffEvenIfItWouldGoAlone", unitTest, []patch{
			{"relay.Relay.Add", `r.refuseIfTooLate(0)`, `_ = r`},
		}},
		{"patience/no_write_follows_a_pop_whose_client_left", "edge.TestNoWriteRunsBehindAPopInDoubtWhoseClientHasTimedOut", unitTest, []patch{
			{"edge.request.endIfGone", `r.conn.wouldRepeat()`, `false`},
		}},
	}...)
}
