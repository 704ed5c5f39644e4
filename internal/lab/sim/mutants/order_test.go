package mutants

// These are the guards that keep one connection's commands in order.
func init() {
	table = append(table, []mutant{
		{"R20/time_again_after_a_command_ends", "sim.TestR20ReadFollowsAForwardedRead", wrongAnswer, []patch{
			{"sequence.Queue.noteFinished", `q.ForgetTime()`, ``},
		}},
		{"R20/new_tickets_after_a_forwarded_read", "sim.TestR20ReadFollowsAForwardedRead", wrongAnswer, []patch{
			{"sequence.Queue.noteFinished", `q.reads.ticketed = 0`, ``},
		}},
		{"R20/new_tickets_after_a_costly_held_read", "server.TestAHeldReadThatIsSentElsewhereVoidsTheTicketsBehindIt", unitTest, []patch{
			{"sequence.Queue.Hold", `answered && hasReply()`, `answered`},
		}},
		{"R20/no_ticket_behind_a_write", "server.TestQueuedReadsTakeEffectInOrder", unitTest, []patch{
			{"sequence.Queue.issueTickets", `case Write, Barrier:`, `case Barrier:`},
			{"sequence.Queue.noteFinished", `!p.redeemed`, `!p.redeemed && p.Kind != Write`},
		}},
		{"R20/waits_overlap", "sim.TestR20WaitsOfOneConnectionOverlap", timing, []patch{
			{"sequence.Queue.Hold", `q.reads.holding = true`, `front.ticket = q.gate.Ticket(q.Now(), front.Keys)`},
		}},

		{"pipeline/writes_behind_a_refusal", "sim.TestARefusalCoversItsPipeline", wrongAnswer, []patch{
			{"sequence.Veto.Stands", `refused != 0 && `, `false && `},
		}},
		{"pipeline/until_a_pause", "sim.TestARefusalCoversItsPipeline", wrongAnswer, []patch{
			{"sequence.Queue.lookForPause", `paused := received == r.received`, `paused := true`},
		}},
		{"pipeline/outlasts_a_lost_packet", "sim.TestARefusalCoversItsPipeline", wrongAnswer, []patch{
			{"sequence.Queue.lookForPause", `r.intervals >= minIntervals`, `true`},
		}},
		{"pipeline/go-redis_does_not_resend", "server.TestGoRedisResendsNoPipelineHoweverLateItsPackets", unitTest, []patch{
			{"profile.Profile.RefusalCode", `p.Resender() == GoRedis`, `false`},
		}},
		{"pipeline/redis-py_does_not_resend", "server.TestOnlyATaggedWriteIsRefusedWithLoading", unitTest, []patch{
			{"server.pending.withCode", `p.tagged && `, ``},
		}},
		{"transaction/multi_is_held", "server.TestNoPartingComesBetweenAMultiAndItsExec/handover", unitTest, []patch{
			{"server.conn.follow", `c.isLoneMultiHeld()`, `false`},
		}},
		{"transaction/held_multi_never_fails", "server.TestAHeldMultiIsAnsweredWithOK", unitTest, []patch{
			{"server.pending.Reply", `p.failure = nil`, ``},
		}},
		{"order/a_write_that_was_given_up_keeps_its_pending", "server.TestTheLateReplyToAWriteThatWasGivenUpAnswersNoOther", unitTest, []patch{
			{"server.pending.recycle", `p.reply != nil && !p.hasTimer`, `true`},
		}},
		{"transaction/only_watched_exec", "server.TestAConnectionNamedOnlyWatchedRunsNothingUnwatched", unitTest, []patch{
			{"server.conn.exec", `r.unwatched = guard == redisconn.Unwatched`, `r.unwatched = guard == redisconn.Unwatched; defer func() { r.unwatched = false }()`},
		}},
		{"transaction/only_watched_step", "server.TestAConnectionNamedOnlyWatchedRunsNothingUnwatched", unitTest, []patch{
			{"server.conn.take", `r.unwatched = true`, ``},
		}},
		{"pipeline/scan_gives_way_to_a_write", "server.TestASlowReadKeepsNoWriteWaitingBeyondThePromise", unitTest, []patch{
			{"server.conn.limitBarrierRead", `r == nil`, `true`},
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
			{"server.conn.mustWait", `!c.order.Idle() && !c.order.WithholdsReply()`, `!c.order.Idle()`},
		}},
		{"pipeline/refusal_behind_a_failure", "server.TestACommandRefusedOnArrivalTakesItsPipelineEvenBehindAFailure", unitTest, []patch{
			{"sequence.Queue.start", ` && p.Kind != Local`, ``},
		}},
		{"pipeline/shared_connection_recovers", "sim.TestARefusalEndsOnABusyConnection", timing, []patch{
			{"sequence.Queue.lookForPause", `r.busy >= busyIntervals`, `false`},
		}},
	}...)
}
