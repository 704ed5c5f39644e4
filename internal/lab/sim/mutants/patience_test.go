package mutants

// These are the guards for clients that time out, send slowly or vanish.
func init() {
	const atEdge = "edge.TestWritesThatPopsHaveHeldUpAreRefusedOnlyIfTheirClientTimesOut"
	const atNode = "server.TestWritesThatAPopHasHeldUpAreRefusedOnlyIfTheirClientTimesOut"
	table = append(table, []mutant{
		{"edge/pops_use_up_a_pipelines_time", atEdge, unitTest, []patch{
			{"edge.request.lastCall", `r.header != nil`, `true`},
			{"edge.conn.awaitRoom", `c.hurryTheRest()`, `_ = c`},
		}},
		{"server/pops_use_up_a_pipelines_time", atNode, unitTest, []patch{
			{"server.conn.awaitPop", `c.library.MayTimeOut()`, `false`},
		}},
		{"edge/a_pop_behind_a_write_keeps_its_deadline", "edge.TestAPopInDoubtDoesNotLetItsClientRepeatAnotherWrite", unitTest, []patch{
			{"relay.Command.awaitsOutcome", ` && !c.KeepsDeadline`, ``},
		}},
		{"patience/a_pop_has_its_clients_time", "edge.TestAPopThatHasWaitedHasNearlyAllOfItsClientsTime", unitTest, []patch{
			{"edge.conn.timeOuts", `c.parting.library.TimeOuts()`, `[]time.Duration{3 * time.Second}`},
		}},
		{"patience/no_pop_starts_near_a_time_out", "sequence.TestPopsBehindAWaitEndBeforeTheirClientsTimeOut", unitTest, []patch{
			{"sequence.delay.refusesWrites", ` || d.isNearTimeOut`, ``},
		}},
		{"patience/a_late_pop_waits_first", "edge.TestAPipelineWhosePopStartsLateIsAnsweredInTime", unitTest, []patch{
			{"edge.request.mustWaitFirst", `r.isTooLate(time.Now())`, `false`},
		}},
		{"patience/a_late_call_is_refused", "edge.TestAPopThatIsCalledTooLateTakesNothing", unitTest, []patch{
			{"edge.request.awaitTurn", `r.isTooLate(time.Now())`, `false`},
			{"relay.Relay.refuseIfTooLate", ` || c.KeepsDeadline`, ``}, // It would refuse the attempt too.
		}},
		{"patience/an_attempt_outlasts_a_takeover", "edge.TestEveryAttemptOutlastsATakeoverAndEndsBeforeItsClientsTimeOut", unitTest, []patch{
			{"edge.request.isTooLate", `relay.MinTakingTime`, `relay.MinTakingTime / 2`},
		}},
		{"patience/a_write_behind_a_pop_ends_in_time", "edge.TestAWriteBehindAWaitEndsBeforeItsClientsTimeOut", unitTest, []patch{
			{"edge.conn.awaitRoom", `c.hurryTheRest()`, `_ = c`},
		}},
		{"patience/a_reply_draws_on_the_reserve", "edge.TestAClientThatWouldRepeatItsWritesDoesNotWaitForMemory", unitTest, []patch{
			{"edge.lane.makeRoom", `in.drawOnReserve(maxReply)`, `false`},
		}},
		{"patience/commands_draw_on_the_reserve", "edge.TestAShortPipelineThatWouldBeRepeatedIsTakenAtOnce", unitTest, []patch{
			{"edge.conn.hasRoom", `c.mayUseReserve()`, `false`},
		}},
		{"patience/a_wait_for_memory_is_cut_off", "edge.TestAPipelineThatMustWaitForMemoryIsAnsweredBeforeItsClientRepeatsIt", unitTest, []patch{
			{"edge.conn.noteWaitForMemory", `c.lane.relay.CutOff(at)`, `_ = at`},
		}},
		{"patience/a_wait_for_room_is_cut_off", "edge.TestEveryWaitForMemoryCutsAPipelineOff", unitTest, []patch{
			{"edge.conn.awaitRoom", `c.mayUseReserve()`, `false`},
		}},
		{"patience/a_cut_off_outranks_renewals", "relay.TestACutOffEndsEvenTheCommandsWhoseTimeIsRenewed", unitTest, []patch{
			{"relay.Relay.CutOff", `r.cutOffs.firm = at`, `r.cutOffs.hurry = at`},
		}},
		{"patience/a_write_behind_a_read_ends_in_time", "edge.TestAWriteBehindAWaitEndsBeforeItsClientsTimeOut", unitTest, []patch{
			{"edge.request.Done", `r.conn.hurryTheRest()`, `_ = r`},
		}},
		{"patience/a_time_out_of_3_s_counts", "edge.TestEveryAttemptOutlastsATakeoverAndEndsBeforeItsClientsTimeOut", unitTest, []patch{
			{"edge.conn.timeOuts", `p.waited >= longWait`, `true`},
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
			{"sequence.Lull.Look", `s.Now-l.lastWrite < s.SendingTime`, `false`},
		}},
		{"edge/a_sender_gets_a_farewell", "edge.TestAStopThatCutsAPipelineKeepsGoRedisFromResendingIt", unitTest, []patch{
			{"edge.conn.lastWords", `c.parting.lull.IsSending()`, `false`},
		}},
		{"edge/a_vanished_clients_writes_are_awaited", "edge.TestAClientThatVanishesAbandonsNoSession", unitTest, []patch{
			{"edge.conn.killOnceSettled", `c.lane.relay.HasWrites()`, `func() bool { c.kill(); return false }()`},
		}},
		{"relay/a_vanished_client_starts_no_write", "relay.TestOnlyTheWritesThatANodeMayHaveOutliveTheirClient", unitTest, []patch{
			{"relay.Relay.RefuseUnsent", `!r.mayTakeEffect(i)`, `false`},
		}},
		{"resends/a_resend_does_not_run", "edge.TestAPipelineThatIsSentAgainAfterATimeOutDoesNotRun", unitTest, []patch{
			{"edge.conn.judgeSuspects", `isResend.Load()`, `false`},
		}},
		{"resends/only_a_hang_up_counts", "edge.TestAPipelineLikeOneWhoseClientIsPatientRuns", unitTest, []patch{
			{"edge.straggler.isAbandoned", `s.hasEnded.Load()`, `true`},
		}},
		{"resends/a_finished_pipeline_is_forgotten", "edge.TestAPipelineLikeOneWhoseClientIsPatientRuns", unitTest, []patch{
			{"edge.conn.leaveStraggler", `c.owesNothing()`, `false`},
		}},
		{"client/a_refused_pop_ends_with_its_context", "client.TestAPopThatNoNodeTakesEndsWithItsContext", unitTest, []patch{
			{"client.call.settle", ` && !k.isUnwanted()`, ``},
		}},
		{"edge/a_farewell_is_sent", "edge.TestAStopThatCutsAPipelineSendsItsFarewell", unitTest, []patch{
			{"edge.conn.run", `c.out.add([]byte(words))`, `_ = words`},
		}},
		{"edge/a_wait_for_a_tagged_client_counts", "edge.TestTheWaitForTheClientOfTaggedCommandsCountsTowardsTheirDeadline", unitTest, []patch{
			{"edge.conn.takeTagged", `c.arrivedAt.Before(c.taggingAt)`, `false`},
		}},
		{"patience/no_late_write_takes_anything", "edge.TestAPlainPopBehindAWaitIsNotSentWithTooLittleTime", unitTest, []patch{
			{"relay.Relay.send", `r.refuseIfTooLate(r.line.sent)`, `_ = r`},
		}},
		{"patience/no_late_lone_write_takes_anything", "relay.TestAWriteThatTakesIsRefusedNearACutOffEvenIfItWouldGoAlone", unitTest, []patch{
			{"relay.Relay.Add", `r.refuseIfTooLate(0)`, `_ = r`},
		}},
		{"resends/unsent_replies_are_owed", "edge.TestAPipelineWhoseRepliesAreUnsentIsNotForgotten", unitTest, []patch{
			{"edge.conn.lookForStraggler", `!c.owesNothing()`, `c.pending > 0`},
		}},
		{"resends/a_hang-up_may_be_hidden", "edge.TestAPipelineWaitsToLearnWhetherItsLikeHasHungUp", unitTest, []patch{
			{"edge.straggler.provesAlive", `s.replies.Load() == before`, `before < 0`},
		}},
		{"patience/a_pop_waits_for_scans_at_the_edge", "relay.TestAPopThatQueuesBehindScansIsNotStartedLate", unitTest, []patch{
			{"relay.Relay.mustWait", `wouldStartLate(c, onLine)`, `false`},
		}},
		{"patience/a_queued_pop_is_judged_when_sent", "relay.TestAPopThatQueuesBehindScansIsNotStartedLate", unitTest, []patch{
			{"relay.Relay.refuseIfTooLate", ` || c.KeepsDeadline`, ``},
		}},
		{"resends/a_nameless_client_may_resend", "edge.TestACopyIsKnownWithoutAGreetingAndByMoreThanItsScript", unitTest, []patch{
			{"edge.conn.noteHead", `MayReadLast()`, `MayTimeOut()`},
		}},
		{"resends/a_head_is_longer_than_a_script", "edge.TestACopyIsKnownWithoutAGreetingAndByMoreThanItsScript", unitTest, []patch{
			{"edge.conn.noteHead", `maxHead`, `2048`},
		}},
		{"patience/no_write_follows_a_pop_whose_client_left", "edge.TestNoWriteRunsBehindAPopInDoubtWhoseClientHasTimedOut", unitTest, []patch{
			{"edge.request.endIfGone", `r.conn.wouldRepeat()`, `false`},
		}},
		{"patience/an_outage_leaves_no_time", "edge.TestNothingBehindAWaitOutlastsATimeOutThatMayBePassing", unitTest, []patch{
			{"edge.conn.lastCallAfterWait", `now.Add(-doubt)`, `now`},
		}},
		{"resends/a_large_reply_makes_a_straggler", "edge.TestAShortPipelineWithALargeReplyIsKnownWhenItIsSentAgain", unitTest, []patch{
			{"edge.stragglers.suspects", ` && all.short.Load() == 0`, ``},
		}},
	}...)
}
