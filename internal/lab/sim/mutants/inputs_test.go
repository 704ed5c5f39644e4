package mutants

// These are the guards of R34.
func init() {
	const (
		differs = "kv.TestInputsChangeNoResult"
		forked  = "kv.TestTheInputsOfAnotherLogAreVoid"
		watched = "kv.TestAWatchedKeyExpiresWithoutAnInput"
		chores  = "kv.TestAChorePassesOverTheKeysThatItLacks"
		large   = "kv.TestAWriteBringsLargeInputsInSeveralTries"
		rewrite = "kv.TestRewritingALargeValueDoesNotTurnTheWindowOver"
		secret  = "kv.TestOnlyACommandThatReadsAValuePutsItInTheLog"
		silent  = "sim.TestASilentKeeperHoldsUpOnlyTheConnectionsThatNeedIt"
		lost    = "cluster.TestALostShareStopsNoOther"
		full    = "cluster.TestAFullShareRefusesOnlyItsOwnWrites"
		setBack = "kv.TestTimeIsNotSetBackWhileALostShareHasAClosedKey"
		absent  = "sim.TestWithoutAKeeperARepeatIsAnsweredAndANewWriteRefused"
	)
	for _, m := range []struct {
		name, test string
		failure    failure
		patch      patch
	}{
		// The window.
		{"the_window_comes_first", "sim.TestInputSeeds", wrongAnswer, patch{"kv.Machine.findSpread", `hash); isKnown {`, `hash); isKnown && m.inputs.find(key) == nil {`}},
		{"every_change_joins", differs, unitTest, patch{"kv.Machine.show", `m.isSpread(ch.key)`, `m.isSpread(ch.key) && ch.record != nil`}},
		{"the_older_half_counts", "kv.TestAnInputIsIgnoredOnceItsKeyHasChanged", unitTest, patch{"window.Window.Find", `hash); !isKnown {`, `hash); !isKnown && hash == 0 {`}},
		{"whole_keys_are_compared", differs, unitTest, patch{"window.half.placeOf", `!bytes.Equal(h.keyAt(place), key)`, `false`}},
		{"twins_are_kept", differs, unitTest, patch{"window.half.add", `old != 0 && `, `old < 0 && `}},
		{"a_flush_empties_it", differs, unitTest, patch{"kv.flushAll", `o.machine.window.Flush(o.machine.batch.slot)`, ``}},
		{"it_is_whole_only_until_a_half_is_dropped", differs, unitTest, patch{"window.Window.Flush", `w.Number + 1`, `w.Number + 2`}},
		{"its_entries_are_saved", differs, unitTest, patch{"window.Window.saveSlot", `w.digest), w.open...)`, `w.digest), w.open[:0]...)`}},
		{"its_bulky_records_are_saved", differs, unitTest, patch{"window.Window.saveSlot", `slices.Compact(w.openBulky)`, `w.openBulky[:0]`}},
		{"its_digest_is_saved", differs, unitTest, patch{"window.Window.loadHalf", `w.digest = binary.BigEndian.Uint64(value)`, ``}},
		{"its_room_is_saved", "kv.TestTheWindowFollowsTheSmallestMembersMemory", unitTest, patch{"kv.Machine.loadTicks", `m.ticks.memory = limits.Memory`, ``}},
		{"dropped_halves_leave_the_disk", "kv.TestTheWindowFollowsTheSmallestMembersMemory", unitTest, patch{"window.Window.saveHeader", `w.dropsFrom != 0`, `false`}},
		{"a_rewrite_takes_no_more_room", rewrite, unitTest, patch{"window.half.setBulky", ` - len(old)`, ` - 0*len(old)`}},

		// The applier.
		{"an_old_mark_is_void", "sim.TestInputSeeds", wrongAnswer, patch{"kv.Machine.takeInputs", `!m.window.Covers(o.envelope.mark)`, `false`}},
		{"another_logs_mark_is_void", forked, unitTest, patch{"window.half.hasMark", `h.marks[h.lastFound] == mark`, `h.marks[h.lastFound].Slot == mark.Slot`}},
		{"the_digest_covers_the_past", forked, unitTest, patch{"window.Window.Seal", `w.digest^uint64(slot)`, `uint64(slot)`}},
		{"the_digest_covers_what_came_before_the_switch", forked, unitTest, patch{"kv.spreadOp.Settle", `m.StreamHash()`, `0`}},
		{"a_lack_defers", "kv.TestAKeyThatCannotBeReadIsNotTakenForAbsent", unitTest, patch{"kv.op.deferralBeforeRun", `!follows && o.lacksInputs()`, `false`}},
		{"a_repeat_is_answered", "kv.TestARepeatNeedsNoInput", unitTest, patch{"kv.op.lacksInputs", ` && !o.isRepeat()`, ``}},
		{"new_keys_need_a_head", "kv.TestAPlainSetNeedsMoreOnceNewKeysRaiseEvents", unitTest, patch{"kv.op.namesUnknownKey", `it.depth != depthOverwritten`, `true`}},
		{"a_head_is_no_value", large, unitTest, patch{"kv.call.getSpread", ` && limit <= maxRecordHeader+summarySize`, ``}},
		{"the_state_is_not_read", differs, unitTest, patch{"kv.Machine.passedDeadline", `m.isSpread(key)`, `false`}},
		{"an_evicted_key_is_not_absent", "kv.TestAReadInTheLogIsRefusedIfItsKeyHasLeftMemory", unitTest, patch{"kv.call.get", `c.cramped = true`, `c.cramped = c.op == nil`}},
		{"a_watch_notes_deadlines", watched, unitTest, patch{"kv.watchOp.Settle", `o.machine.window.IsOn()`, `false`}},
		{"the_switch_notes_watched_deadlines", watched, unitTest, patch{"kv.spreadOp.Settle", `!m.window.IsOn()`, `false`}},
		{"watched_deadlines_are_saved", watched, unitTest, patch{"kv.loadWatchTable", `deadlines[slot]`, `deadlines[0]`}},
		{"expiry_passes_over_a_lack", chores, unitTest, patch{"kv.reap", ` || !c.knowsHead(key, c.hashes[i])`, ``}},
		{"an_unknown_owner_keeps_its_pages", chores, unitTest, patch{"kv.call.orphaned", `!c.knowsHead(owner, hash)`, `false`}},
		{"the_patrol_passes_on_an_unknown_owner", chores, unitTest, patch{"kv.orphanSearch.appendPatrolled", ` || !isKnown`, ` || !isKnown && false`}},
		{"the_switch_needs_its_level", "kv.TestSpreadingNeedsItsFeatureLevelAndKeepsItsSeed", unitTest, patch{"kv.spreadOp.Settle", `m.Level() < version.Shares`, `false`}},
		{"the_seed_never_changes", "kv.TestSpreadingNeedsItsFeatureLevelAndKeepsItsSeed", unitTest, patch{"window.Window.Open", `!w.IsOn()`, `true`}},

		// The origin.
		{"the_mark_is_read_first", "kv.TestInputsAreNoYoungerThanTheirMark", unitTest, patch{"kv.Machine.gather", `in.Command, in.Size =`, `g.view = m.window.View(); in.Command, in.Size =`}},
		{"an_unread_key_has_no_input", "kv.TestAKeyThatCannotBeReadIsNotTakenForAbsent", unitTest, patch{"kv.gathering.wrap", `w := &g.wants[i]`, `w := &g.wants[i]; w.isDone = true`}},
		{"a_plain_SET_brings_a_deadline", differs, unitTest, patch{"kv.gathering.fill", ` && !m.deadlines.keys.mayHave(w.hash)`, ``}},
		{"a_repeated_key_gets_its_deepest_need", differs, unitTest, patch{"kv.gathering.begin", `max(g.wants[i].depth, need)`, `min(g.wants[i].depth, depthWhole)`}},
		{"a_head_has_no_payload", secret, unitTest, patch{"kv.headOf", `record[:len(record)-len(v.payload)]`, `record`}},
		{"a_read_brings_no_value", secret, unitTest, patch{"kv.op.depthNeeded", `!o.runsEverywhere(), `, ``}},
		{"what_the_window_holds_is_left_out", rewrite, unitTest, patch{"window.View.Holds", `cell != 0 &&`, `false &&`}},
		{"large_inputs_join_the_window", large, unitTest, patch{"kv.Machine.dropInputs", `it.depth == depthWhole &&`, `false &&`}},
		{"only_the_origin_loads", "sim.TestAConditionalWriteToAColdKeyReadsOneDisk", timing, patch{"kv.withoutSupplied", `load.Supplied > 0`, `false`}},
		{"a_silent_keeper_has_a_lane", silent, timing, patch{"intake.Intake.laneOf", `return t.inputs.lane`, `return 0`}},
		{"a_lane_keeps_a_connections_order", silent, wrongAnswer, patch{"intake.Intake.stepAside", `t.Connection != 0`, `false`}},
		{"large_inputs_go_ahead", "sim.TestLargeInputsDoNotHoldUpTheLog", timing, patch{"intake.ticket.ship", `command == nil`, `command == nil || true`}},
		{"a_large_input_goes_once", "sim.TestLargeInputsDoNotHoldUpTheLog", timing, patch{"kv.Machine.expectsInWindow", `size > 0`, `size < 0`}},
		{"a_repeat_goes_without_inputs", absent, wrongAnswer, patch{"intake.ticket.goesWithoutInputs", `t.inputs.hasToken &&`, `false &&`}},
		{"large_results_are_paced", "sim.TestOneUsersLargeResultsVoidNobodysInputs", timing, patch{"intake.Intake.crowdsWindow", `in.windowRoom > 0`, `false`}},
		{"a_quick_turnover_is_slowed", "sim.TestHeavyWritersDoNotTurnTheWindowOverBeforeAFarWriteArrives", timing, patch{"intake.Intake.outrunsWindow", `t.start == 0`, `true`}},
		{"a_chore_waits_for_its_inputs", "sim.TestKeysExpireThoughTheLeaderBorrowsThem", noProgress, patch{"replica.choreLine.advance", ` && !c.hasLooked {`, ` && false {`}},
		{"a_write_behind_a_deferral_is_refused", "sim.TestAWriteBehindADeferredOneIsRefusedWhenItsTimeIsUp", wrongAnswer, patch{"replica.origin.failure", `err != nil &&`, `false &&`}},
		{"a_write_behind_a_resumption_may_run", "sim.TestAWriteBehindALateResumptionIsNotRefused", wrongAnswer, patch{"replica.origin.suspend", `deferred.write.Seq < o.resumedBy`, `false`}},
		{"a_suspension_outlasts_a_cut", "kv.TestAConnectionStaysSuspendedUntilVeryManyOthersHaveBeenLeftSo", unitTest, patch{"kv.Machine.sweepSuspensions", `m.Level() >= version.Shares`, `m.Level() < version.Shares`}},
		{"a_lost_shares_write_is_refused_at_once", lost, unitTest, patch{"kv.Machine.gather", `m.LostBins().Have(view.Seed, key)`, `false`}},
		{"a_lost_shares_keys_are_passed_over", lost, unitTest, patch{"kv.passedOver.takes", `!p.bins.Have(p.seed, entry[numberSize:])`, `true`}},
		{"a_lost_shares_owners_are_passed_over", lost, unitTest, patch{"kv.Machine.hasLostOwner", `lost == nil`, `true`}},
		{"passed_keys_are_gone_back_for", setBack, unitTest, patch{"kv.deadlines.passOver", `d.passed.earliest != noDeadline`, `false`}},
		{"a_passed_key_holds_the_closed_time", setBack, unitTest, patch{"kv.Machine.Chores", `m.deadlines.earliest()`, `m.deadlines.from`}},
		{"a_full_share_takes_no_write", full, unitTest, patch{"kv.quote.KeepsClearOf", ` || bins.Have(spreading.Seed, key)`, ``}},
		{"a_low_disk_stops_every_share", full, unitTest, patch{"intake.Intake.hasRoomFor", `in.room.level == machine.Scarce && `, ``}},
		{"any_ticket_may_be_the_oldest", "intake.TestACommandThatCameBackLateIsRefusedByItsOwnDeadline", unitTest, patch{"intake.Intake.expire", `q.tickets[1:]`, `q.tickets[:1]`}},
	} {
		table = append(table, mutant{"R34/" + m.name, m.test, m.failure, []patch{m.patch}})
	}
}
