package mutants

// These are the guards of a pipeline's deadline, and of slow readers.
func init() {
	const cases = "edge.TestAPipelineThatHasWrittenIsAnsweredBeforeItsClientsTimeOut/"
	const atNodes = "server.TestAnyPipelineThatHasWrittenIsAnsweredBeforeItsClientsTimeOut/"
	table = append(table, []mutant{
		{"pipeline_deadline/pops_use_up_its_time", "edge.TestWritesThatPopsHaveHeldUpAreRefusedOnlyIfTheirClientTimesOut", unitTest, []patch{
			{"edge.conn.limitPipeline", `c.lane.relay.CutOff(deadline)`, `_ = c`},
		}},
		{"pipeline_deadline/a_write_sets_it", cases + "a_pop_that_waits", unitTest, []patch{
			{"edge.conn.notePipelined", `c.pipeline.NoteWrite()`, `_ = c`},
		}},
		{"pipeline_deadline/it_ends_a_wait_for_elements", cases + "a_pop_that_ends_at_the_time-out", unitTest, []patch{
			{"edge.conn.lookAtPipeline", `c.pipeline.endWaits()`, `_ = c`},
		}},
		{"pipeline_deadline/it_ends_a_round_at_a_frozen_node", "edge.TestAFrozenNodeDoesNotMakeAPopOutlastItsTimeOut", unitTest, []patch{
			{"edge.request.awaitElements", `context.WithDeadline(r.pop.wanted,`, `context.WithDeadline(c.alive,`},
		}},
		{"pipeline_deadline/it_ends_a_pop_in_doubt", cases + "a_pop_in_doubt", unitTest, []patch{
			{"relay.Relay.deadlineOf", `r.cutOff.bound(r.host.Now().Add(Timeout))`, `r.host.Now().Add(Timeout)`},
		}},
		{"pipeline_deadline/it_outranks_renewals", "relay.TestACutOffEndsEvenTheCommandsWhoseTimeIsRenewed", unitTest, []patch{
			{"relay.cutOff.bound", `c.at.Before(deadline)`, `false`},
		}},
		{"pipeline_deadline/it_ends_a_write_behind_a_pop", cases + "a_write_in_doubt_behind_a_pop", unitTest, []patch{
			{"relay.cutOff.bound", `c.at.Before(deadline)`, `false`},
		}},
		{"pipeline_deadline/it_ends_a_write_behind_a_read", cases + "a_write_in_doubt_behind_a_read", unitTest, []patch{
			{"relay.cutOff.bound", `c.at.Before(deadline)`, `false`},
		}},
		{"pipeline_deadline/it_ends_a_wait_for_memory", "edge.TestAPipelineThatMustWaitForMemoryIsAnsweredBeforeItsClientRepeatsIt", unitTest, []patch{
			{"edge.conn.limitPipeline", `c.lane.relay.CutOff(deadline)`, `_ = c`},
		}},
		{"pipeline_deadline/a_pop_has_its_clients_time", cases + "a_pop_in_doubt_that_has_waited", unitTest, []patch{
			{"profile.Pipeline.Deadline", `client.TimeOut()-Margin`, `0`},
		}},
		{"pipeline_deadline/it_leaves_a_margin", cases + "a_pop_that_waits", unitTest, []patch{
			{"profile.Pipeline.Deadline", `-Margin`, ``},
		}},
		{"pipeline_deadline/a_pop_by_itself_has_none", cases + "a_pop_by_itself", unitTest, []patch{
			{"profile.Pipeline.WouldRepeat", ` && !p.isLoneWait`, ``},
		}},
		{"pipeline_deadline/a_pop_behind_a_read_has_one", cases + "a_pop_behind_a_read", unitTest, []patch{
			{"profile.Pipeline.NoteWait", `p.commands == 1 && `, ``},
		}},
		{"pipeline_deadline/a_pop_before_a_write_has_one", cases + "a_pop_before_a_write", unitTest, []patch{
			{"profile.Pipeline.NoteWait", ` && isLastInput`, ``},
		}},
		{"pipeline_deadline/a_pop_with_a_late_packet_has_one", cases + "a_pop_with_a_late_packet", unitTest, []patch{
			{"profile.Pipeline.NotePacket", `packet.At, false`, `packet.At, p.isLoneWait`},
		}},
		{"pipeline_deadline/the_rest_of_an_answered_pipeline_has_one", cases + "reads_that_follow_an_answer", unitTest, []patch{
			{"profile.Pipeline.WouldRepeat", ` || p.mayBeTheRest`, ``},
		}},
		{"pipeline_deadline/a_nameless_client_may_resend", cases + "go-redis_8", unitTest, []patch{
			{"profile.Profile.traits", `case p.writesInLowerCase`, `case false`},
		}},
		{"pipeline_deadline/a_client_may_state_its_time-out", cases + "a_shorter_one", unitTest, []patch{
			{"edge.conn.heedName", `c.parting.library.NoteName(c.hello.Name)`, `_ = c`},
		}},
		{"pipeline_deadline/a_stated_time-out_counts_for_short_pipelines", "relay.TestAClientThatHasStatedItsTimeOutGetsMoreTimeForEachReply", unitTest, []patch{
			{"relay.Relay.noteProgress", `r.IsPatient && !c.done`, `false`},
		}},
		{"pipeline_deadline/a_late_pop_waits_first", cases + "a_late_pop_of_an_empty_list", unitTest, []patch{
			{"edge.request.mustWaitFirst", `r.isTooLate()`, `false`},
		}},
		{"pipeline_deadline/a_late_call_is_refused", "edge.TestAPopThatIsCalledTooLateIsToldWhy", unitTest, []patch{
			{"edge.request.awaitTurn", `called || !r.pop.IsDue(now)`, `false`},
		}},
		{"pipeline_deadline/an_attempt_outlasts_a_takeover", cases + "a_pop_that_is_called_too_late", unitTest, []patch{
			{"profile.IsTooLate", `TakingTime`, `TakingTime-ReplyTime`},
		}},
		{"pipeline_deadline/no_late_write_starts", cases + "a_write_that_starts_too_late", unitTest, []patch{
			{"profile.IsTooLate", `left < WriteTime || `, ``},
		}},
		{"pipeline_deadline/no_late_write_takes_anything", cases + "a_move_behind_a_read", unitTest, []patch{
			{"relay.Relay.send", `r.refuseIfTooLate(r.line.sent)`, `_ = r`},
		}},
		{"pipeline_deadline/a_pop_waits_for_scans_at_the_edge", "relay.TestAPopThatQueuesBehindScansIsNotStartedLate", unitTest, []patch{
			{"relay.Relay.mustWait", `r.wouldTrapASlowRead(c), `, ``},
		}},
		{"pipeline_deadline/a_queued_pop_is_judged_when_sent", "relay.TestAPopThatQueuesBehindScansIsNotStartedLate", unitTest, []patch{
			{"relay.Command.takes", ` || c.IsPop`, ``},
		}},
		{"pipeline_deadline/a_line_has_no_more_than_it_can_finish", "relay.TestALongPipelineLeavesNoWriteInDoubtAtItsCutOff", unitTest, []patch{
			{"relay.Relay.wouldStartLate", `r.line.work`, `0`},
		}},
		{"pipeline_deadline/unread_commands_are_refused", "edge.TestEveryCommandOfAnEndlessPipelineIsAnsweredInTime", unitTest, []patch{
			{"edge.conn.lookAtPipeline", `c.UnreadBytes() >= allowance`, `false`},
		}},
		{"pipeline_deadline/input_that_was_held_up_is_awaited", "edge.TestTheRestOfAPipelineThatWasHeldUpIsNoNewOne", unitTest, []patch{
			{"edge.conn.notePacket", `p.MayBeHeldUp(client, c.now)`, `false`},
		}},
		{"pipeline_deadline/replies_do_not_pile_up_for_a_slow_reader", "edge.TestLargeRepliesDoNotMakeAPipelineLate", unitTest, []patch{
			{"edge.lane.pass", `c.awaitSlowReader()`, `_ = c`},
		}},
		{"pipeline_deadline/unsent_replies_are_shortened", "edge.TestAClientThatReadsLateGetsShortRepliesAtItsDeadline", unitTest, []patch{
			{"edge.conn.lookAtPipeline", `c.out.Shorten(relay.ReplyReadTooLate)`, `_ = c`},
		}},
		{"pipeline_deadline/a_shared_connection_moves_it", "edge.TestASharedConnectionHasNoDeadline", unitTest, []patch{
			{"profile.Pipeline.NotePacket", `p.noteCaller(packet.At, oldest)`, `_ = oldest`},
		}},
		{"pipeline_deadline/unread_input_does_not_move_it", "profile.TestOnlyAConnectionWhoseServerKeepsUpMovesItsDeadline", unitTest, []patch{
			{"profile.Pipeline.noteCaller", ` && now.Sub(p.backedUpAt) > ReplyTime`, ``},
		}},
		{"pipeline_deadline/a_slow_command_holds_it", "profile.TestOnlyAConnectionWhoseServerKeepsUpMovesItsDeadline", unitTest, []patch{
			{"profile.Pipeline.noteCaller", `oldest.Before(start)`, `false`},
		}},
		{"slow_reader/replies_are_shortened_before_an_eviction", "edge.TestASlowReaderLosesTheRepliesToItsReadsAndNotItsConnection", unitTest, []patch{
			{"edge.conn.shortenReplies", `c.out.Shorten(replyDropped)`, `false`},
		}},
		{"slow_reader/replies_are_shortened_before_a_close", "edge.TestAClientThatReadsNothingForLongStillGetsItsLastReplies", unitTest, []patch{
			{"edge.conn.killWhenOverdue", `c.shortenReplies()`, `_ = c`},
		}},
		{"slow_reader/the_kernel_takes_the_rest", "edge.TestAClientThatReadsNothingForLongStillGetsItsLastReplies", unitTest, []patch{
			{"slowreader.Reprieve.Begin", `tcp.LimitUnsent(socket, false)`, `_ = socket`},
		}},
		{"slow_reader/a_shared_error_is_no_buffer", "outbox.TestAnOutboxWritesOverNoBytesThatItWasGiven", unitTest, []patch{
			{"outbox.Outbox.write", `isOwn && `, ``},
		}},
		{"slow_reader/a_reprieve_ends", "edge.TestASlowReaderLosesTheRepliesToItsReadsAndNotItsConnection", unitTest, []patch{
			{"slowreader.Reprieve.Review", `socket.Unacknowledged() == 0`, `false`},
		}},
		{"slow_reader/new_input_ends_it_at_an_edge", "edge.TestAClientThatHasCaughtUpLosesNoMoreReplies", unitTest, []patch{
			{"edge.conn.arrived", `c.reprieve.Review(c.lender)`, `_ = c`},
		}},
		{"slow_reader/new_input_ends_it_at_a_node", "server.TestAClientThatHasCaughtUpLosesNoMoreReplies", unitTest, []patch{
			{"server.conn.arrived", `c.reprieve.Review(c.lender)`, `_ = c`},
		}},
		{"pipeline_deadline/pops_use_up_its_time_at_a_node", "server.TestWritesThatAPopHasHeldUpAreRefusedOnlyIfTheirClientTimesOut", unitTest, []patch{
			{"server.conn.launch", `p.isTooLate()`, `false`},
		}},
		{"pipeline_deadline/no_late_write_starts_at_a_node", "server.TestAPipelineWithAPopIsAnsweredBeforeItsClientsTimeOut/a_write_that_starts_too_late", unitTest, []patch{
			{"server.conn.launch", `p.isTooLate()`, `false`},
		}},
		{"pipeline_deadline/no_late_pop_starts_at_a_node", "server.TestAPipelineWithAPopIsAnsweredBeforeItsClientsTimeOut/a_pop_that_starts_too_late", unitTest, []patch{
			{"server.pending.isTooLate", `p.takesData`, `false`},
		}},
		{"pipeline_deadline/a_wait_that_is_cut_off_is_no_null", "server.TestAPipelineWithAPopIsAnsweredBeforeItsClientsTimeOut/a_pop_that_waits", unitTest, []patch{
			{"server.conn.startNextStage", `p.isTooLate()`, `false`},
		}},
		{"pipeline_deadline/it_ends_a_wait_at_a_node", "server.TestAPipelineWithAPopIsAnsweredBeforeItsClientsTimeOut/a_pop_that_waits", unitTest, []patch{
			{"server.conn.cutOff", `c.pipeline.endWait()`, `_ = c`},
		}},
		{"pipeline_deadline/a_pop_by_itself_has_none_at_a_node", "server.TestAPipelineWithAPopIsAnsweredBeforeItsClientsTimeOut/a_pop_by_itself", unitTest, []patch{
			{"server.conn.notePipelined", `p.blocks()`, `false`},
		}},
		{"pipeline_deadline/it_ends_a_write_in_doubt_at_a_node", "server.TestAWriteBehindAWaitIsGivenUpByItsClientsTimeOut", unitTest, []patch{
			{"server.conn.cutOff", `p.giveUp()`, `_ = p`},
		}},
		{"pipeline_deadline/a_write_sets_it_at_a_node", atNodes + "scans", unitTest, []patch{
			{"server.conn.notePipelined", `p.isResendable()`, `false`},
		}},
		{"pipeline_deadline/it_ends_a_blocked_read_at_a_node", atNodes + "a_read_that_waits", unitTest, []patch{
			{"server.conn.cutOff", `c.barrierRead != nil`, `false`},
		}},
		{"pipeline_deadline/it_ends_a_held_read_at_a_node", "server.TestAHeldReadBehindAWriteEndsAtTheDeadline", unitTest, []patch{
			{"server.conn.timeForRead", `c.wouldRepeat()`, `false`},
		}},
		{"pipeline_deadline/a_line_has_none", atNodes + "an_edge's_line", unitTest, []patch{
			{"server.conn.wouldRepeat", ` && !c.order.IsStrict()`, ``},
		}},
		{"pipeline_deadline/plain_words_have_none_at_a_node", atNodes + "plain_words", unitTest, []patch{
			{"server.conn.wouldRepeat", `!c.input.hasPlainWords`, `true`},
		}},
		{"pipeline_deadline/a_node_starts_no_more_than_it_can_finish", "server.TestALongPipelineLeavesNoScriptInDoubtAtItsDeadline", unitTest, []patch{
			{"server.conn.hasEnoughWork", `!c.wouldRepeat()`, `true`},
		}},
		{"pipeline_deadline/a_node_makes_no_late_large_reply", "server.TestLargeRepliesDoNotMakeAPipelineLate", unitTest, []patch{
			{"server.conn.readLarge", `c.isLate()`, `false`},
		}},
		{"pipeline_deadline/a_node_awaits_input_that_was_held_up", "server.TestTheRestOfAPipelineThatWasHeldUpIsNoNewOne", unitTest, []patch{
			{"server.conn.notePacket", `p.MayBeHeldUp(&c.library, now)`, `false`},
		}},
		{"pipeline_deadline/a_node_discards_an_endless_rest", "server.TestTheRestOfAnEndlessPipelineIsDiscardedInTime", unitTest, []patch{
			{"server.conn.notePacket", `c.UnreadBytes() >= allowance`, `false`},
		}},
		{"scans/a_barrier_serves_no_later_arrival", "server.TestNoReadOfARunShowsLessThanItMust/a_late_arrival", unitTest, []patch{
			{"server.conn.continueRun", ` && next.received <= p.run.received`, ``},
		}},
		{"scans/a_barrier_shows_less_than_a_scan", "server.TestNoReadOfARunShowsLessThanItMust/behind_a_scan", unitTest, []patch{
			{"server.pending.scanOnce", `p.run.isOvertaken = true`, `_ = p`},
		}},
		{"pipeline_deadline/distance_is_no_lack_of_throughput", "server.TestDistanceAloneDoesNotMakeALongPipelineLate", unitTest, []patch{
			{"server.conn.hasEnoughWork", `p.lap.Allows(p.workUnderWay, left)`, `false`},
		}},
		{"slow_reader/a_node_grants_a_reprieve", "server.TestASlowReaderLosesTheRepliesToItsReadsAndNotItsConnection", unitTest, []patch{
			{"server.outgoing.dropWorst", `c.wrote.Load()`, `false`},
		}},
		{"slow_reader/a_stopping_node_grants_one", "server.TestAStopLeavesASlowReaderTheRepliesToItsWrites", unitTest, []patch{
			{"server.conn.fillSpool", `c.reprieve.Begin(c.lender)`, `_ = c`},
		}},
		{"slow_reader/a_node_shortens_reads", "server.TestAStopLeavesASlowReaderTheRepliesToItsWrites", unitTest, []patch{
			{"server.conn.sendReply", `c.reprieve.Shortens(c.lender)`, `false`},
		}},
		{"slow_reader/a_steady_one_is_not_overdue", "server.TestAnEdgeWaitsForAWriterThatIsStillTakingItsLastReplies", unitTest, []patch{
			{"edge.conn.killWhenOverdue", `delivery.NoteWrite(c.out.LastWrite())`, `_ = c`},
		}},
		{"successor/the_old_edge_is_in_no_hurry", "edge.TestAnEdgeWithASuccessorLetsAPipelineArriveForNearlyAMinute", unitTest, []patch{
			{"edge.Edge.Serve", `e.finishConnections(ctx)`, `_ = e`},
		}},
		{"successor/the_old_edge_dates_its_input", "edge.TestAnEdgeWithASuccessorGoesOnDatingItsInput", unitTest, []patch{
			{"edge.Edge.accept", `_ = port.Close()`, `_ = listener.Close()`},
		}},
		{"slow_reader/a_node_shortens_local_reads", "server.TestAStopLeavesASlowReaderTheRepliesToItsWrites", unitTest, []patch{
			{"server.conn.readLarge", `c.reprieve.Shortens(c.lender)`, `false`},
		}},
		{"pipeline_deadline/a_stop_warns_a_patient_client", "edge.TestAStopKeepsAPatientClientFromResendingAPipelineOfReads", unitTest, []patch{
			{"edge.conn.mayBeInPipeline", `p.library.HasStatedTimeOut()`, `false`},
		}},
		{"pipeline_deadline/skipped_commands_are_answered", "edge.TestAPipelineThatIsLateIsAnsweredAlthoughAllThatRanHasBeen", unitTest, []patch{
			{"edge.conn.lookAtPipeline", `!c.overflow.isLate && (isOver`, `(isOver`},
		}},
		{"pipeline_deadline/unread_replies_continue_it", "edge.TestAClientThatHasUnreadRepliesBeginsNoNewPipeline", unitTest, []patch{
			{"profile.Pipeline.NotePacket", `p.hasUnreadReplies(c, client)`, `false`},
		}},
		{"pipeline_deadline/input_before_the_last_reply_continues_it", "edge.TestInputThatCameBeforeTheLastReplyBeginsNoNewPipeline", unitTest, []patch{
			{"profile.Pipeline.NoteLastReply", `c.UnreadBytes() > 0`, `false`},
		}},
		{"pipeline_deadline/refusals_move_no_line", "relay.TestRefusalsAtACutOffLeaveTheWritesBeforeThemOnTheirLine", unitTest, []patch{
			{"relay.Relay.shed", ` || !r.queue[first-1].done`, ``},
		}},
		{"pipeline_deadline/an_exec_with_own_steps_is_not_withheld", "edge.TestAPipelineThatChangesItsConnectionIsNotLeftUnanswered", unitTest, []patch{
			{"edge.conn.execWithOwnSteps", `c.order.Expect(true)`, `_ = c`},
		}},
		{"pipeline_deadline/a_login_waits_for_no_read_that_is_given_up", "edge.TestALoginDoesNotWaitForACommandThatWasGivenUp", unitTest, []patch{
			{"relay.Relay.HasRepliedToAll", `return !c.done`, `return !c.inDoubt`},
		}},
		{"pipeline_deadline/a_cut_pipeline_gets_last_words", "edge.TestAPipelineThatChangesItsConnectionIsNotLeftUnanswered", unitTest, []patch{
			{"edge.conn.run", `c.visit(c.noteCutPipeline)`, `_ = c`},
		}},
		{"pipeline_deadline/a_lone_move_in_doubt_is_given_up", "edge.TestALoneMoveIsNotInDoubtAtItsClientsTimeOut/in_an_outage", unitTest, []patch{
			{"edge.conn.limitLoneMove", `c.lane.relay.CutOff(time.Now())`, `_ = c`},
		}},
		{"pipeline_deadline/a_lone_move_outwaits_the_time-out", "edge.TestALoneMoveIsNotInDoubtAtItsClientsTimeOut/just_before_it", unitTest, []patch{
			{"edge.request.awaitTurn", `r.outwaitTimeOut()`, `_ = r`},
		}},
	}...)
}
