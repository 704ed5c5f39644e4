package mutants

// These are the guards that return a pop's elements when nobody has got them, and never otherwise.
func init() {
	const (
		nodeBegun = "server.TestANodePutsBackOnlyTheElementsThatItHasNotBegunToSend"
		leaves    = "server.TestAPopWhoseClientLeavesInAnOutageLosesNothing"
		unknown   = "server.TestAPopThatGetsUnknownLosesNothing"
		goClient  = "server.TestAPopOfTheGoClientThatEndsInDoubtLosesNothing"
		halfOpen  = "server.TestAClientThatHasOnlyStoppedSendingCountsAsGone"
		noLevel   = "server.TestAClientThatHasHungUpGetsItsElementsIfNoneCanBePutBack"
		overTLS   = "server.TestAHangUpThatOnlyTLSShowsLosesNothing"
		inDoubt   = "edge.TestALonePopInDoubtEndsByItsOwnTimeOutAndItsClients"
		stops     = "cluster.TestAStopOutwaitsAnOutageForItsPutBacks"
		held      = "kv.TestEveryKindOfHeldPopIsReturnedOnce"
		follows   = "kv.TestHeldElementsFollowTheirKey"
		whole     = "kv.TestHeldElementsEndOnlyWithWhatWouldHaveDeletedThem"
		endless   = "cluster.TestAStopGivesNoEndlessReadANull"
		reserve   = "kv.TestHoldersThatHaveDiedStopNoOthersPops"
		honest    = "kv.TestAReturnRestoresNoMoreThanItsUsersPopsHaveTaken"
		full      = "kv.TestAFullEscrowRefusesItsUsersPopsAndForgetsOnlyOldOnes"
		oldLevel  = "server.TestNothingIsPutBackBelowItsFeatureLevel"
		outages   = "cluster.TestEveryJobIsAccountedFor/2"
		cleared   = "kv.TestAPopIsPutBackUnlessItsKeyHasBeenClearedSince"
		deadline  = "kv.TestAnElementThatIsPutBackKeepsItsKeysDeadline"
		parcels   = "outbox.TestAParcelIsDeliveredOnlyIfTheSocketTakesItsLastByte"
	)
	for _, m := range []struct {
		name, test string
		patch      patch
	}{
		{"a_replica_passes_on_a_late_reply", outages, patch{"replica.proposal.Claim", `p.callers[command].late`, `nil`}},
		{"a_node_takes_a_late_reply", unknown + "/node_LPOP_jobs_2", patch{"server.conn.claimPop", `claim.Learn(reply)`, ``}},
		{"a_node_takes_a_reply_after_its_own_time-out", "server.TestAPopThatTheServerGivesUpLosesNothing", patch{"server.pending.doneByBackend", `p.noteAttempt(reply, err)`, `if !p.ended.Load() { p.noteAttempt(reply, err) }`}},
		{"a_node_looks_for_a_hang-up", halfOpen + "/node", patch{"server.conn.deliverElements", `!c.hungUp.Load() && !c.departure.HasHappened(c.lender)`, `true`}},
		{"a_node_heeds_the_level", noLevel + "/node", patch{"server.conn.claimPop", `m.CheckPutBack() != nil`, `false`}},
		{"a_push_needs_the_level", oldLevel, patch{"server.request.cutPutBack", `r.putsBack = true`, ``}},
		{"an_edge_follows_a_pop_in_doubt", unknown + "/edge_LPOP_jobs_2", patch{"edge.request.endAttempt", `o == outcome.Unknown,`, ``}},
		{"an_edge_looks_for_a_hang-up", halfOpen + "/edge", patch{"edge.conn.sendElements", `c.hasHungUp.Load() || c.departure.HasHappened(c.lender)`, `false`}},
		{"an_edge_follows_the_pops_of_a_closed_connection", leaves + "/edge_RPOP_jobs_2_closed", patch{"edge.conn.release", `c.abandonClaims()`, ``}},
		{"an_edge_puts_back_what_never_left", "server.TestAPopWhoseReplyNeverLeavesItsEdgeIsPutBack", patch{"edge.conn.abandonClaims", `c.out.AbandonParcels()`, ``}},
		{"a_reply_leaves_with_its_last_byte", parcels, patch{"outbox.Outbox.noteWritten", `min(r.end, from+taken)`, `min(r.end, from+taken+1)`}},
		{"a_begun_element_stays_gone", "server.TestAnEdgePutsBackOnlyTheElementsThatItHasNotBegunToSend", patch{"putback.Claim.AbandonAfter", `c.sent = bytes`, ``}},
		{"a_node_counts_what_has_left", nodeBegun, patch{"server.conn.write", `noteSent(sent)`, `noteSent(0 * sent)`}},
		{"a_node_counts_large_replies", nodeBegun, patch{"server.conn.deliver", `noteSent(sent)`, `noteSent(0 * sent)`}},
		{"a_node_counts_in_its_clients_spelling", nodeBegun, patch{"server.unsentPops.abandon", `r.claim.Respell(r.spelled())`, ``}},
		{"a_sealed_outbox_delivers_nothing", parcels, patch{"outbox.Outbox.noteWritten", ` || o.socket == io.Discard`, ``}},
		{"a_shortened_reply_moves_those_behind_it", parcels, patch{"outbox.Outbox.Shorten", `r.end -= saved`, ``}},
		{"an_edge_holds_the_floor", "server.TestAnEdgeCanStillAskAboutAPopAfterLaterWrites", patch{"edge.conn.doubt", `c.claims[claim].Abandon()`, ``}},
		{"the_Go_client_follows_a_pop_in_doubt", goClient, patch{"client.call.endClaim", `errors.Is(err, ErrUnknown)`, `errors.Is(err, ErrClosed)`}},
		{"the_Go_client_holds_the_floor", goClient, patch{"client.call.endClaim", `k.number.Abandon()`, ``}},
		{"what_is_delivered_stays_delivered", "putback.TestAClaimEitherDeliversOrPutsBack", patch{"putback.Claim.Deliver", `c.end(passed)`, ``}},
		{"a_push_is_judged", cleared, patch{"kv.op.callOnce", `o.stopped || !mayRun`, `o.stopped && !mayRun`}},
		{"DEL_clears", cleared, patch{"kv.deleteKeys", `c.noteCleared(i)`, ``}},
		{"RENAME_clears", cleared, patch{"kv.call.move", `c.noteWrittenWhole(1, overwrite)`, ``}},
		{"COPY_clears", cleared, patch{"kv.copyKey", `c.noteWrittenWhole(1, replaces)`, ``}},
		{"a_stored_result_clears", cleared, patch{"kv.call.storeResult", `c.noteWrittenWhole(0, !isKept)`, `_ = isKept`}},
		{"a_past_deadline_clears", cleared, patch{"kv.call.storeUntil", `c.noteCleared(0)`, ``}},
		{"a_past_deadline_clears_an_emptied_key", cleared, patch{"kv.expire", `c.noteClearedHash(0)`, ``}},
		{"another_type_clears", cleared, patch{"kv.call.storeQuietly", `c.noteRetyped(i, v.kind)`, ``}},
		{"an_empty_trim_clears", cleared, patch{"kv.ltrim", `c.noteTrimmedAway()`, ``}},
		{"a_whole_range_clears", cleared, patch{"kv.zremRange", `c.noteRemovedAll(by)`, ``}},
		{"FLUSHALL_clears", cleared, patch{"kv.Machine.flushPops", `m.pops = putback.History{}`, ``}},
		{"FLUSHALL_clears_the_disk", cleared, patch{"kv.Machine.flushPops", `m.Level() < version.PutBack`, `version.PutBack > 0`}},
		{"expiry_clears", deadline, patch{"putback.index.judge", `past > 0`, `past < 0`}},
		{"the_deadline_is_restored", deadline, patch{"kv.op.judgePutBack", `o.restoredDeadline = verdict.Deadline`, ``}},
		{"a_node_names_each_pop", "server.TestALaterPopOfAnEqualElementDoesNotReviveAClearedQueue", patch{"putback.Queue.OpenOwn", `NewNonce()`, `make([]byte, 8)`}},
		{"a_receipt_names_its_token", "kv.TestAPushHasNoEffectInALogThatLacksItsPop", patch{"putback.receiptOf", `xxh3.Hash(token)`, `0`}},
		{"other_transactions_stay_done", "server.TestATransactionThatDoesMoreThanPopIsNotUndone", patch{"putback.Transaction.Add", `!onlyReads`, `false`}},
		{"the_history_needs_the_level", "kv.TestNoPopIsRecordedBelowItsFeatureLevel", patch{"kv.op.settlePops", `m.Level() >= version.PutBack`, `true`}},
		{"a_node_heeds_the_end_of_TLS", overTLS + "/node", patch{"server.conn.deliverElements", `!c.hungUp.Load() &&`, ``}},
		{"an_edge_heeds_the_end_of_TLS", overTLS + "/edge", patch{"edge.conn.sendElements", `c.hasHungUp.Load() ||`, ``}},
		{"a_node_looks_behind_a_pop", overTLS + "/node_blocked", patch{"server.conn.lookForEnd", `c.blockedBy == nil`, `c.blockedBy != nil`}},
		{"an_edge_looks_behind_a_pop", overTLS + "/edge_blocked", patch{"edge.conn.sendElements", `c.lookForEnd()`, ``}},
		{"a_look_ahead_dates_nothing", "edge.TestATokenKeepsItsDateWhenTheEdgeLooksForTheEndOfTLS", patch{"edge.conn.lookForEnd", `c.knownBeforeInput(), true`, `0, false`}},
		{"an_edge_bounds_what_the_log_holds_for_a_client", "edge.TestAClientThatReadsNoPopsIsNotReadForEver", patch{"edge.conn.mayRunAhead", ` && c.out.Parcels() < maxUndelivered`, ``}},
		{"no_null_comes_early", "cluster.TestAStopGivesNoPopAnEarlyNull", patch{"redisconn.Pop.Woken", `case !p.IsDue(now):`, `case false:`}},
		{"no_endless_read_is_null_at_a_node", endless + "/node", patch{"server.pending.follow", `early := errCutShort`, `var early error`}},
		{"no_endless_read_is_null_at_an_edge", endless + "/edge", patch{"blocking.Read.Result", `r.isEndless`, `false`}},
		{"a_stated_time-out_bounds_reads", "relay.TestReadsGetMoreTimeOnlyWithinAStatedTimeOut", patch{"relay.Relay.timeIsUpAt", `r.Patience > 0`, `false`}},
		{"a_pop_in_doubt_ends_when_it_is_due", inDoubt, patch{"edge.request.attempt", `r.relayed.PopDue = r.pop.Deadline`, ``}},
		{"go-redis_resends_a_move", inDoubt, patch{"profile.Pipeline.LoneWaitTimeOut", ` && !client.Resender().IsGoRedis()`, ``}},
		{"a_move_allows_for_slow_writes", "server.TestALoneMoveIsNotGivenUpWhereWritesAreMerelySlow", patch{"profile.Pipeline.NoteAttempt", `2*took`, `0*took`}},
		{"an_edge_heeds_the_level", noLevel + "/edge", patch{"edge.levelTest.Handle", `t.hasFailed.Store(isTooLow)`, ``}},
		{"a_stopping_node_waits", stops + "/node", patch{"server.Server.Retire", `context.Background(), patience`, `context.Background(), 0`}},
		{"a_stopping_edge_waits", stops + "/edge", patch{"edge.upstreams.putBacksUntil", `clock.Sleep(patient, stopPatience)`, `clock.Sleep(patient, 0)`}},
		{"Close_fails_the_calls_first", "cluster.TestTheGoClientsClosePutsBackThePopsInFlight/node", patch{"client.Client.Close", `c.closed.Store(true)`, `c.closed.Store(true); c.stop()`}},
		{"full_disks_take_returns", "cluster.TestPopsArePutBackOnFullDisks/node", patch{"kv.quote.NeedsRoom", `q.op.undoesPops()`, `false`}},
		{"the_newest_goes_first", "cluster.TestPopsThatArePutBackRegainTheirOrder/node", patch{"putback.newestFirst", `b.place, a.place`, `a.place, b.place`}},
		{"a_held_pop_answers_late", held, patch{"kv.op.answerQuestion", `size == 0`, `size >= 0`}},
		{"a_part_returns_once", held, patch{"kv.op.settleEscrow", `m.escrow.Returned(&o.escrow.judgement, save)`, ``}},
		{"returns_keep_their_order", "kv.TestAReturnDoesNotPassTheOneBeforeIt", patch{"putback.Escrow.Judge", `fate != fateOwed`, `fate != 0`}},
		{"a_source_is_cleared", follows, patch{"putback.Escrow.fateOf", `src.isGone,`, ``}},
		{"a_source_expires", follows, patch{"putback.Escrow.fateOf", `, src.hasExpired(now)`, ``}},
		{"an_expired_source_is_not_renewed", follows, patch{"putback.Escrow.Stored", `oldDeadline == 0 &&`, `oldDeadline < 0 &&`}},
		{"a_source_follows_its_deadline", follows, patch{"kv.call.storeQuietly", `c.noteDeadline(key, old, v)`, ``}},
		{"an_emptied_source_is_renewed", follows, patch{"kv.expire", `c.noteAbsentDeadline(options, deadline, false)`, ``}},
		{"a_source_is_renamed", follows, patch{"kv.call.move", `c.noteRenamed()`, ``}},
		{"a_trim_has_a_type", whole, patch{"putback.Escrow.TrimmedAway", ` && s.kind == kind`, ``}},
		{"a_key_is_only_changed", whole, patch{"kv.call.noteWrittenWhole", `if replaces`, `if true`}},
		{"a_key_is_replaced", whole, patch{"kv.call.noteWrittenWhole", `if replaces`, `if false`}},
		{"a_joined_source_is_saved", whole, patch{"putback.Escrow.join", `save(lower.encode())`, ``}},
		{"an_expired_source_joins_none", whole, patch{"putback.Escrow.Renamed", `other.hasExpired(now)`, `false`}},
		{"a_renamed_source_is_followed_at_once", follows, patch{"kv.op.follows", ` || o.hasRenamedSource`, ``}},
		{"a_return_needs_the_right", follows, patch{"putback.round.noteReturn", `!r.queue.log.MayWrite(newKey)`, `false`}},
		{"a_return_writes_its_own_key", honest, patch{"putback.Escrow.fateOf", `src.key != string(key)`, `false`}},
		{"a_pop_is_its_users", honest, patch{"putback.appendName", `uint32(user)`, `0`}},
		{"a_return_is_no_larger_than_it_says", honest, patch{"putback.Escrow.Judge", `elementBytes(args[2:]) <= stated`, `stated >= 0`}},
		{"a_return_is_no_larger_than_its_pops", honest, patch{"putback.Escrow.Judge", `> 2*int(h.size)`, `< 0`}},
		{"a_full_escrow_refuses", full, patch{"kv.op.escrowRefusal", `isHeld && isPop`, `isHeld && !isPop`}},
		{"a_holder_has_a_part_of_the_reserve", reserve, patch{"putback.Escrow.HasReserveFor", `h.used < reserve/holdersPart`, `true`}},
		{"the_reserve_has_an_end", reserve, patch{"putback.Escrow.HasReserveFor", `e.used < l.Bytes+reserve`, `true`}},
		{"each_user_has_a_floor", reserve, patch{"putback.Escrow.HasRoom", `l.floor()`, `0`}},
		{"only_a_crowded_user_loses_pops_early", full, patch{"putback.Escrow.isCrowded", ` && a.used >= l.floor()/2`, ``}},
	} {
		table = append(table, mutant{"putback/" + m.name, m.test, unitTest, []patch{m.patch}})
	}
}
