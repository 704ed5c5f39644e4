package mutants

// These are the guards that keep one connection's commands in order.
func init() {
	table = append(table, []mutant{
		{"R20/time_again_after_a_write_is_revealed", "server.TestReadsOfOnePacketTakeEffectInOrder", unitTest, []patch{
			{"sequence.Queue.Try", `q.gate.Revealed() != q.reads.revealed`, `false`},
		}},
		{"R20/time_again_after_a_read_that_slept", "sim.TestR20ReadFollowsAReadThatSlept", wrongAnswer, []patch{
			{"sequence.Queue.Try", `q.gate.Revealed() != q.reads.revealed`, `false`},
		}},
		{"R20/time_again_after_a_command_ends", "sim.TestR20ReadFollowsAForwardedRead", wrongAnswer, []patch{
			{"sequence.Queue.noteFinished", `q.ForgetTime()`, ``},
		}},
		{"R20/new_tickets_after_a_forwarded_read", "sim.TestR20ReadFollowsAForwardedRead", wrongAnswer, []patch{
			{"sequence.Queue.noteFinished", `q.reads.ticketed = 0`, ``},
		}},
		{"R20/new_tickets_after_a_costly_held_read", "server.TestAHeldReadThatIsSentElsewhereVoidsTheTicketsBehindIt", unitTest, []patch{
			{"sequence.Queue.Hold", `answered && replied`, `answered && (replied || true)`},
		}},
		{"R20/no_ticket_behind_a_write", "server.TestQueuedReadsTakeEffectInOrder", unitTest, []patch{
			{"sequence.Queue.issueTickets", `case Write, Barrier:`, `case Barrier:`},
			{"sequence.Queue.noteFinished", `p.outcome == Answered && p.held != nil {`, `p.Kind == Write {} else if p.outcome == Answered && p.held != nil {`},
		}},
		{"R20/waits_for_its_ticket", "server.TestQueuedReadsTakeEffectInOrder", unitTest, []patch{
			{"gate.Gate.tryWithTicket", `g.mustWait(r)`, `false`},
		}},
		{"R20/passes_only_what_follows", "server.TestQueuedReadsTakeEffectInOrder", unitTest, []patch{
			{"gate.Gate.mayPass", `r.Cursor.precedes(busy, chain, r.Ticket)`, `true`},
		}},
		{"R20/cursor_of_a_held_read", "server.TestQueuedReadsTakeEffectInOrder", unitTest, []patch{
			{"sequence.Queue.noteFinished", `q.reads.cursor = p.held.Cursor`, ``},
		}},
		{"R20/cursor_of_a_queued_read", "server.TestQueuedReadsTakeEffectInOrder", unitTest, []patch{
			{"sequence.Queue.tryWithTicket", `q.reads.cursor = read.Cursor`, ``},
		}},
		{"R20/looks_again_after_its_wait", "gate.TestReadsInTurn", unitTest, []patch{
			{"gate.Gate.resumeFreed", `h.Cursor.shownSince(h.Ticket)`, `false`},
		}},
		{"R20/lease_at_its_ticket", "gate.TestNoTicketWithoutALease", unitTest, []patch{
			{"gate.Gate.Ticket", `!p.allowsAll(now, keys)`, `false`},
		}},
		{"R20/not_half_of_a_write", "gate.TestAReadInTurnWaitsForAWriteThatIsBeingCarriedOut", unitTest, []patch{
			{"gate.Gate.mustWait", `m.running.Load()`, `false`},
		}},
		{"R20/keys_stand_still", "gate.TestAReadInTurnIsValidatedAfterItsLook", unitTest, []patch{
			{"gate.Gate.Reveal", `k.bucket.touch()`, ``},
		}},
		{"R20/waits_overlap", "sim.TestR20WaitsOfOneConnectionOverlap", timing, []patch{
			{"sequence.Queue.Hold", `q.reads.holding = front`, ``},
		}},

		{"pipeline/writes_behind_a_refusal", "sim.TestARefusalCoversItsPipeline", wrongAnswer, []patch{
			{"sequence.Place.Vetoed", `refused != 0 && `, `false && `},
		}},
		{"pipeline/until_a_pause", "sim.TestARefusalCoversItsPipeline", wrongAnswer, []patch{
			{"sequence.Queue.lookForPause", `paused := received == r.received`, `paused := true`},
		}},
		{"pipeline/outlasts_a_lost_packet", "sim.TestARefusalCoversItsPipeline", wrongAnswer, []patch{
			{"sequence.Queue.lookForPause", `r.intervals >= minIntervals`, `true`},
		}},
		{"pipeline/go-redis_does_not_resend", "server.TestGoRedisResendsNoPipelineHoweverLateItsPackets", unitTest, []patch{
			{"server.conn.wording", `c.uses(goRedis)`, `false`},
		}},
		{"pipeline/redis-py_does_not_resend", "server.TestOnlyATaggedWriteIsRefusedWithLoading", unitTest, []patch{
			{"server.request.refusalCode", ` && r.tagged`, ``},
		}},
		{"pipeline/not_held_once_begun", "server.TestNoPartingCutsAPipelineWithALatePacket/handover", unitTest, []patch{
			{"server.conn.isStopped", `!p.pipeline.begun`, `true`},
		}},
		{"pipeline/closed_in_a_lull", "server.TestNoPartingCutsAPipelineWithALatePacket/stray", unitTest, []patch{
			{"server.conn.leave", `!c.seekLull(urgent)`, `true`},
		}},
		{"pipeline/replies_wait_for_the_lull", "server.TestNoPartingCutsAPipelineWithALatePacket/handover", unitTest, []patch{
			{"server.conn.flush", `c.withholdsReplies()`, `false`},
		}},
		{"pipeline/no_lull_inside_a_stream", "server.TestNoPartingCutsALongPipeline", unitTest, []patch{
			{"sequence.Lull.Look", `case more:`, `case false:`},
		}},
		{"pipeline/idle_for_longer", "server.TestAHandoverCutsNoPipelineThatStallsForLong", unitTest, []patch{
			{"sequence.Lull.Look", `silence := idleLooks`, `silence := silentLooks`},
		}},
		{"pipeline/farewell", "server.TestGoRedisResendsNoPipelineThatAStopCuts", unitTest, []patch{
			{"server.conn.bidFarewell", `words == ""`, `true`},
		}},
		{"pipeline/farewell_for_go-redis_8", "server.TestAPipelineWhoseEndNeverArrivesEndsInAFarewell", unitTest, []patch{
			{"server.conn.noteSpelling", `c.spellsAsOldGoRedis(name)`, `false`},
		}},
		{"pipeline/farewell_spares_other_libraries", "server.TestAClientThatOnlyLooksLikeGoRedisGetsNoReplyThatItDidNotAskFor", unitTest, []patch{
			{"server.conn.farewellWords", `return unfinishedFarewell`, `return goRedisFarewell`},
		}},
		{"pipeline/farewell_spares_an_idle_client", "server.TestAFarewellFailsNoReadOfAnIdleGoRedisOverTLS", unitTest, []patch{
			{"server.conn.farewellWords", `return goRedisFarewell`, `return farewellReason`},
		}},
		{"pipeline/farewell_refuses_only_once", "server.TestAFarewellLeavesNoRefusalOnAWriteThatARetryRan", unitTest, []patch{
			{"server.conn.farewellWords", `return goRedisFarewell`, `return strings.Repeat(farewellRefusal, farewellErrors) + farewellReason`},
		}},
		{"pipeline/farewell_keeps_the_promise", "server.TestAFarewellKeepsNoWriteWaitingBeyondThePromise", unitTest, []patch{
			{"server.conn.withholdsReplies", `c.pending == 0`, `true`},
		}},
		{"pipeline/farewell_awaits_a_client_at_work", "server.TestAPartingWaitsForAClientThatStallsBetweenCommands", unitTest, []patch{
			{"server.conn.awaitSettling", ` && !f.atWork.Load()`, ``},
		}},
		{"pipeline/farewell_is_acknowledged", "server.TestAHandoverWaitsUntilTheFarewellIsAcknowledged", unitTest, []patch{
			{"server.conn.awaitSettling", `c.lender.Unacknowledged() == 0`, `true`},
		}},
		{"handover/unnamed_go-redis_is_barred", "sentinel.TestGoRedisWithoutANameThatIsSlowToFollowHasNoWriteRun", unitTest, []patch{
			{"server.conn.park", `c.isBarred()`, `false`},
		}},
		{"handover/news_waits_for_late_answers", "sentinel.TestGoRedisHearsOfANewMasterOnlyAfterALostAnswerHasArrived", unitTest, []patch{
			{"sentinel.session.awaitLateAnswers", `!s.goRedis`, `true`},
		}},
		{"handover/removed_node_names_no_master", "sentinel.TestARemovedNodeNamesNoMaster", unitTest, []patch{
			{"sentinel.Sentinel.look", `status.Outsider`, `false`},
		}},
		{"handover/removed_node_drops_its_guess", "sentinel.TestANodeThatHearsLateOfItsRemovalStopsNamingItself", unitTest, []patch{
			{"sentinel.session.inquire", `s.sentinel.disowned.Load()`, `false`},
		}},
		{"handover/removed_node_answers_during_its_handover", "sentinel.TestANodeThatHearsLateOfItsRemovalStopsNamingItself", unitTest, []patch{
			{"sentinel.Sentinel.noteRemoval", `!s.fitness.served`, `true`},
		}},
		{"handover/silence_in_a_cut_moves_no_master", "sentinel.TestASentinelThatIsCutOffMovesNoOtherRegionsMaster", unitTest, []patch{
			{"sentinel.peer.observe", `!cutOff || p.silentFor < replicaPatience`, `true`},
		}},
		{"handover/a_cut_revives_no_master", "sentinel.TestASentinelThatIsCutOffRevivesNoMasterThatHadFailedBefore", unitTest, []patch{
			{"sentinel.peer.observe", `p.missedFor >= replicaPatience`, `false`},
		}},
		{"handover/refusal_in_a_cut_moves_no_master", "sentinel.TestASentinelThatIsCutOffMovesNoOtherRegionsMaster", unitTest, []patch{
			{"sentinel.peer.observe", `p.silentFor >= cutSpread && !cutOff`, `p.silentFor >= cutSpread`},
		}},
		{"handover/refusal_as_a_cut_begins_moves_no_master", "sentinel.TestASentinelThatIsCutOffMovesNoOtherRegionsMaster", unitTest, []patch{
			{"sentinel.peer.observe", `p.silentFor >= cutSpread`, `status.Silent`},
		}},
		{"handover/old_go-redis_waits_for_late_answers", "sentinel.TestOldGoRedisIsSentToANewMasterOnlyAfterALostAnswerHasArrived", unitTest, []patch{
			{"sentinel.session.awaitLateAnswers", ` && !s.oldGoRedis`, ``},
		}},
		{"handover/old_go-redis_is_held", "sentinel.TestOldGoRedisThatALateAnswerBringsBackHasNoWriteRun", unitTest, []patch{
			{"sentinel.Sentinel.handOver", `c.Opened.After(gone.Add(-namedHold))`, `false`},
		}},
		{"handover/old_go-redis_is_held_within_its_time", "sentinel.TestAHeldWriteInLowerCaseIsAnsweredAfterALongDrain", unitTest, []patch{
			{"sentinel.Sentinel.handOver", `min(time.Until(gone), namedHold-time.Since(began))`, `time.Until(gone)`},
		}},
		{"handover/old_go-redis_is_held_at_its_watch", "sentinel.TestAWatchInLowerCaseWaitsOutTheLongerHold", unitTest, []patch{
			{"server.conn.postpone", ` || p.is(kv.Watch)`, ``},
		}},
		{"handover/mute_master_starts_no_write", "sentinel.TestAMuteMasterStartsNoWriteThatOutlastsItsPeersPatience", unitTest, []patch{
			{"sentinel.Sentinel.mayLeaveUnannounced", `d.mute`, `false`},
		}},
		{"handover/no_write_without_a_claim", "sentinel.TestANodeThatIsNamedOnAGuessStartsNoWrite", unitTest, []patch{
			{"server.conn.park", `c.isRefused()`, `false`},
		}},
		{"handover/a_freeze_ends_steadiness", "sentinel.TestANodeThatIsNamedOnAGuessStartsNoWrite", unitTest, []patch{
			{"sentinel.Sentinel.mayLeaveUnannounced", `time.Now().After(d.steadyUntil)`, `d.steadyUntil.IsZero()`},
		}},
		{"handover/claims_take_time_to_be_heard", "sentinel.TestANodeThatIsNamedOnAGuessStartsNoWrite", unitTest, []patch{
			{"sentinel.Sentinel.look", `s.fitness.servingFor >= claimTime`, `s.fitness.serving`},
		}},
		{"handover/a_doubtful_claim_waits", "sentinel.TestAClaimWithoutALeaseStartsNoWriteUntilGoRedisHasHeardTheNews", unitTest, []patch{
			{"sentinel.Sentinel.firmClaims", `!c.doubtful`, `c != nil`},
		}},
		{"handover/guess_no_write_at_a_return", "sentinel.TestAGuessedNodeStartsNoWriteAsTheSentinelReturns", unitTest, []patch{
			{"sentinel.Sentinel.mayLeaveUnannounced", `d.rejoined`, `false`},
		}},
		{"handover/guess_none_after_a_clean_stop", "sentinel.TestAGuessedNodeStartsNoWriteAsTheSentinelReturns", unitTest, []patch{
			{"sentinel.link.observe", `!status.Listing.Stopping`, `true`},
		}},
		{"handover/guess_is_kept", "sentinel.TestAHealedSentinelKeepsItsGuessUntilThatNodeHasAnsweredItsWrites", unitTest, []patch{
			{"sentinel.newDirectory", `v.blind && master.absent`, `false`},
		}},
		{"handover/guess_waits_to_be_heard", "sentinel.TestAHealedSentinelKeepsItsGuessUntilThatNodeHasAnsweredItsWrites", unitTest, []patch{
			{"sentinel.link.observe", `!status.Report.Hears(self)`, `false`},
		}},
		{"handover/guess_outlasts_a_short_heal", "sentinel.TestASentinelKeepsItsGuessIfTheCutHealsOnlyForAMoment", unitTest, []patch{
			{"sentinel.newDirectory", `v.blind && guess.silentFor > 0`, `false`},
		}},
		{"handover/guess_is_not_kept_for_ever", "sentinel.TestAHealedSentinelKeepsNoGuessInVain", unitTest, []patch{
			{"sentinel.newDirectory", `now.Sub(since) < masterPatience`, `true`},
		}},
		{"handover/guess_ends_at_a_claim", "sentinel.TestAHealedSentinelKeepsNoGuessInVain", unitTest, []patch{
			{"sentinel.newDirectory", `!master.claims(region)`, `true`},
		}},
		{"handover/latecomers_are_dismissed", "sentinel.TestAGoRedisConnectionThatOpensJustAfterAHandoverIsEndedOnce", unitTest, []patch{
			{"sentinel.Sentinel.dismissStrays", `s.isLatecomer(c, now)`, `false`},
		}},
		{"transaction/lull_awaits_the_exec", "server.TestNoPartingComesBetweenAWatchAndItsExec", unitTest, []patch{
			{"server.conn.lookForLull", `!c.isInTransaction(c.lull.Urgent)`, `true`},
		}},
		{"transaction/replies_flow_meanwhile", "server.TestNoPartingComesBetweenAWatchAndItsExec", unitTest, []patch{
			{"server.conn.withholdsReplies", `!c.isInTransaction(c.lull.Urgent)`, `true`},
		}},
		{"transaction/watch_begins_a_pipeline", "server.TestNoPartingComesBetweenAWatchAndItsExec/handover", unitTest, []patch{
			{"server.conn.endRunningWatch", `c.isWatchRunning()`, `false`},
		}},
		{"transaction/watch_is_held", "server.TestNoPartingComesBetweenAWatchAndItsExec/handover", unitTest, []patch{
			{"server.conn.park", `p.opensTransaction()`, `false`},
		}},
		{"transaction/drain_awaits_a_running_watch", "server.TestAHandoverAnswersAnExecThatIsQueuedBehindItsWatch", unitTest, []patch{
			{"server.conn.isDrained", `!c.isWatchRunning()`, `true`},
		}},
		{"transaction/close_awaits_a_running_watch", "server.TestNoPartingComesBetweenAWatchAndItsExec/stray", unitTest, []patch{
			{"server.conn.leave", `c.isWatchRunning()`, `false`},
		}},
		{"transaction/multi_begins_a_pipeline", "server.TestNoPartingComesBetweenAMultiAndItsExec", unitTest, []patch{
			{"server.conn.keepMulti", `c.multi.open`, `false`},
		}},
		{"transaction/multi_is_held", "server.TestNoPartingComesBetweenAMultiAndItsExec/handover", unitTest, []patch{
			{"server.conn.control", `c.isLoneMultiHeld()`, `false`},
		}},
		{"transaction/held_multi_never_fails", "server.TestAHeldMultiIsAnsweredWithOK", unitTest, []patch{
			{"server.pending.Reply", `p.failure = nil`, ``},
		}},
		{"transaction/stray_waits_without_limit", "server.TestAStrayIsNeverClosedInsideATransaction", unitTest, []patch{
			{"server.conn.lookForLull", `c.isInTransaction(c.lull.Urgent)`, `c.isInTransaction(true)`},
		}},
		{"transaction/last_watch", "server.TestAHandoverEndsAlthoughAWatchDoesNot", unitTest, []patch{
			{"server.conn.joinPipeline", `c.hasUrgedFor(lastWatch)`, `false`},
		}},
		{"transaction/late_exec_is_null", "server.TestAWatchedExecThatMissesAHandoverRepliesNullAtOnce", unitTest, []patch{
			{"server.conn.park", `p.watches != nil`, `false`},
		}},
		{"transaction/late_watch_fails", "server.TestAWatchThatIsQueuedWhenItsConnectionIsClosedFails", unitTest, []patch{
			{"server.conn.park", `c.leaving && c.ending`, `false`},
		}},
		{"transaction/queued_watch_is_dropped", "server.TestAQueuedWatchIsDroppedIfItsClientHangsUpInAHold", unitTest, []patch{
			{"server.conn.unpark", `len(c.watcher.unreleased) > 0`, `false`},
		}},
		{"transaction/only_watched_exec", "server.TestAConnectionNamedOnlyWatchedRunsNothingUnwatched", unitTest, []patch{
			{"server.conn.exec", `c.mustWatch`, `false`},
		}},
		{"transaction/only_watched_step", "server.TestAConnectionNamedOnlyWatchedRunsNothingUnwatched", unitTest, []patch{
			{"server.conn.take", `c.mustWatch`, `false`},
		}},
		{"pipeline/scan_gives_way_to_a_write", "server.TestASlowReadKeepsNoWriteWaitingBeyondThePromise", unitTest, []patch{
			{"server.conn.limitBarrierRead", `r == nil`, `true`},
		}},
		{"pipeline/lull_keeps_the_promise", "server.TestALullKeepsNoWriteWaitingBeyondThePromise", unitTest, []patch{
			{"server.conn.lookForLull", `c.repliesDue != 0`, `false`},
		}},
		{"pipeline/hold_keeps_the_promise", "server.TestAHoldKeepsNoWriteWaitingBeyondThePromise", unitTest, []patch{
			{"server.conn.park", `len(c.parked) == 1`, `false`},
		}},
		{"pipeline/not_inside_a_command", "sim.TestARefusalCoversItsPipeline", wrongAnswer, []patch{
			{"sequence.Queue.lookForPause", `!more &&`, `(more || true) &&`},
		}},
		{"pipeline/next_one_is_taken", "sim.TestARefusalCoversItsPipeline", noProgress, []patch{
			{"sequence.Queue.WithholdsReply", `q.refusal.standing`, `false`},
		}},
		{"pipeline/while_it_is_not_read", "sequence.TestARefusalOutlastsCommandsThatKeepItsConnectionUnread", unitTest, []patch{
			{"sequence.Queue.lookForPause", `len(q.commands) <= 1`, `true`},
		}},
		{"pipeline/withheld_reply_makes_way", "server.TestAWithheldReplyDoesNotHoldUpTheRestOfItsPipeline", unitTest, []patch{
			{"server.conn.mustWait", `c.order.WithholdsReply()`, `false`},
		}},
		{"pipeline/refusal_behind_a_failure", "server.TestACommandRefusedOnArrivalTakesItsPipelineEvenBehindAFailure", unitTest, []patch{
			{"sequence.Queue.start", ` && p.Kind != Local`, ``},
		}},
		{"pipeline/shared_connection_recovers", "sim.TestARefusalEndsOnABusyConnection", timing, []patch{
			{"sequence.Queue.lookForPause", `r.busy >= busyIntervals`, `false`},
		}},
	}...)
}
