package mutants

// These are the guards that keep one connection's commands in order.
func init() {
	table = append(table, []mutant{
		{"R20/time_again_after_a_write_is_revealed", "server.TestReadsOfOnePacketTakeEffectInOrder", unitTest, []patch{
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
			{"server.conn.wording", `c.mayBeGoRedis`, `false`},
		}},
		{"pipeline/redis-py_does_not_resend", "server.TestOnlyATaggedWriteIsRefusedWithLoading", unitTest, []patch{
			{"server.request.refusalCode", ` && r.tagged`, ``},
		}},
		{"transaction/multi_is_held", "server.TestNoPartingComesBetweenAMultiAndItsExec/handover", unitTest, []patch{
			{"server.conn.control", `c.isLoneMultiHeld()`, `false`},
		}},
		{"transaction/held_multi_never_fails", "server.TestAHeldMultiIsAnsweredWithOK", unitTest, []patch{
			{"server.pending.Reply", `p.failure = nil`, ``},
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
