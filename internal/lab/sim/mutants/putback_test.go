package mutants

// These are the guards that return a pop's elements when nobody has got them, and never otherwise.
func init() {
	const (
		leaves    = "server.TestAPopWhoseClientLeavesInAnOutageLosesNothing"
		unknown   = "server.TestAPopThatGetsUnknownLosesNothing"
		goClient  = "server.TestAPopOfTheGoClientThatEndsInDoubtLosesNothing"
		halfOpen  = "server.TestAClientThatHasOnlyStoppedSendingGetsItsElements"
		delivered = "server.TestAnElementThatAClientHasGotIsNotPutBack"
		oldLevel  = "server.TestNothingIsPutBackBelowItsFeatureLevel"
		outages   = "cluster.TestEachJobComesExactlyOnceThroughOutages"
		cleared   = "kv.TestAPopIsPutBackUnlessItsKeyHasBeenClearedSince"
		deadline  = "kv.TestAnElementThatIsPutBackKeepsItsKeysDeadline"
		parcels   = "outbox.TestAParcelIsDeliveredOnlyIfTheSocketTakesItsLastByte"
	)
	for _, m := range []struct {
		name, test string
		patch      patch
	}{
		{"a_replica_passes_on_a_late_reply", outages, patch{"replica.proposal.Claim", `p.callers[command].late`, `nil`}},
		{"a_node_takes_a_late_reply", unknown + "/node_LPOP_jobs_2", patch{"server.conn.claimPop", `p.claim.Learn(reply)`, ``}},
		{"a_node_takes_a_reply_after_its_own_time-out", "server.TestAPopThatTheServerGivesUpLosesNothing", patch{"server.pending.doneOnce", `p.claim.Learn(reply)`, ``}},
		{"a_node_looks_for_a_hang-up", leaves + "/node_RPOP_jobs_2_closed", patch{"server.conn.sendElements", `!c.departure.IsSuspected(c.lender)`, `true`}},
		{"a_node_heeds_the_level", oldLevel, patch{"server.Server.putBack", `o.Machine.CheckPutBack() != nil`, `false`}},
		{"a_push_needs_the_level", oldLevel, patch{"server.request.cutPutBack", `r.putsBack = true`, ``}},
		{"an_edge_follows_a_pop_in_doubt", unknown + "/edge_LPOP_jobs_2", patch{"edge.request.endAttempt", `outcome.Of(reply) != outcome.Unknown`, `outcome.Of(reply) != outcome.Forfeited`}},
		{"an_edge_looks_for_a_hang-up", leaves + "/edge_RPOP_jobs_2_closed", patch{"edge.conn.sendElements", `c.departure.IsSuspected(c.lender)`, `false`}},
		{"an_edge_follows_the_pops_of_a_closed_connection", leaves + "/edge_RPOP_jobs_2_closed", patch{"edge.conn.release", `c.abandonTakings()`, ``}},
		{"an_edge_puts_back_what_never_left", "server.TestAPopWhoseReplyNeverLeavesItsEdgeIsPutBack", patch{"edge.conn.abandonTakings", `c.out.AbandonParcels()`, ``}},
		{"many_known_replies_go_at_once", "cluster.TestAnEdgeThatStopsPutsBackALongPipelineOfPops", patch{"client.Client.PutBack", `if reply == nil {`, `if reply != nil { c.putBacks.turnsInDoubt <- struct{}{}; defer func() { <-c.putBacks.turnsInDoubt }() }; if reply == nil {`}},
		{"a_stop_waits_while_pushes_end", "client.TestPutBacksAreAwaitedForAsLongAsTheyKeepEnding", patch{"client.Client.FinishPutBacks", `>= before`, `<= before`}},
		{"a_reply_leaves_with_its_last_byte", parcels, patch{"outbox.Outbox.noteWritten", `r.end <= from+taken`, `r.end <= from+taken+1`}},
		{"a_sealed_outbox_delivers_nothing", parcels, patch{"outbox.Outbox.noteWritten", ` || o.socket == io.Discard`, ``}},
		{"a_shortened_reply_moves_those_behind_it", parcels, patch{"outbox.Outbox.Shorten", `r.end -= saved`, ``}},
		{"an_edge_holds_the_floor", "server.TestAnEdgeCanStillAskAboutAPopAfterLaterWrites", patch{"edge.taking.abandon", `t.number.Abandon()`, ``}},
		{"the_Go_client_follows_a_pop_in_doubt", goClient, patch{"client.call.settle", `k.putBackIfInDoubt(err)`, ``}},
		{"the_Go_client_holds_the_floor", goClient, patch{"client.call.putBackIfInDoubt", `k.number.Abandon()`, ``}},
		{"a_hang-up_may_be_half", halfOpen, patch{"poll.AwaitReset", `lender.IsReset()`, `true`}},
		{"what_is_delivered_stays_delivered", delivered, patch{"putback.Claim.Deliver", `c.state, c.reply = closed, nil`, ``}},
		{"a_push_is_judged", cleared, patch{"kv.op.callOnce", `o.stopped || !mayRun`, `o.stopped && !mayRun`}},
		{"DEL_clears", cleared, patch{"kv.deleteKeys", `c.noteCleared(i)`, ``}},
		{"RENAME_clears", cleared, patch{"kv.call.move", `c.noteCleared(1)`, ``}},
		{"COPY_clears", cleared, patch{"kv.copyKey", `c.noteCleared(1)`, ``}},
		{"a_stored_result_clears", cleared, patch{"kv.call.storeResult", `c.noteCleared(0)`, ``}},
		{"a_past_deadline_clears", cleared, patch{"kv.call.storeUntil", `c.noteCleared(0)`, ``}},
		{"a_past_deadline_clears_an_emptied_key", cleared, patch{"kv.expire", `c.noteCleared(0)`, ``}},
		{"another_type_clears", cleared, patch{"kv.call.storeQuietly", `c.noteRetyped(i, v.kind)`, ``}},
		{"an_empty_trim_clears", cleared, patch{"kv.ltrim", `c.noteTrimmedAway()`, ``}},
		{"a_whole_range_clears", cleared, patch{"kv.zremRange", `c.noteRemovedAll(by)`, ``}},
		{"FLUSHALL_clears", cleared, patch{"kv.Machine.flushPops", `m.pops = putback.History{}`, ``}},
		{"FLUSHALL_clears_the_disk", cleared, patch{"kv.Machine.flushPops", `m.Level() < version.PutBack`, `version.PutBack > 0`}},
		{"expiry_clears", deadline, patch{"putback.History.Judge", `int64(e.value) <= now`, `false`}},
		{"the_deadline_is_restored", deadline, patch{"kv.op.judgePutBack", `o.restoredDeadline = verdict.Deadline`, ``}},
		{"a_node_names_each_pop", "server.TestALaterPopOfAnEqualElementDoesNotReviveAClearedQueue", patch{"server.conn.claimPop", `putback.NewNonce()`, `make([]byte, 8)`}},
		{"a_receipt_names_its_token", "kv.TestAPushHasNoEffectInALogThatLacksItsPop", patch{"putback.receiptOf", `xxh3.Hash(token)`, `0`}},
		{"other_transactions_stay_done", "server.TestATransactionThatDoesMoreThanPopIsNotUndone", patch{"putback.Transaction.Add", `!onlyReads`, `false`}},
		{"the_history_needs_the_level", "kv.TestNoPopIsRecordedBelowItsFeatureLevel", patch{"kv.op.settlePops", `m.Level() >= version.PutBack`, `true`}},
	} {
		table = append(table, mutant{"putback/" + m.name, m.test, unitTest, []patch{m.patch}})
	}
}
