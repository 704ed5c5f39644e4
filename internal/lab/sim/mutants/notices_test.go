package mutants

// These guards let a notice stand in for a receipt (R30).
func init() {
	const (
		standsIn = "sim.TestR30ANoticeStandsInForAReceipt"
		lost     = "sim.TestR30ALostNoticeIsNotReported"
		order    = "sim.TestR30AConnectionKeepsItsOrder/"
		stamp    = "announce.TestANoticeCountsOnlyUnderAStampThatOutlastsIt"
		ballots  = "announce.TestOnlyALaterBallotsSlotEndsAMark"
		loans    = "announce.TestANoticeEndsTheLoansOfItsKeys"
		clears   = "release.TestANoticeClearsOnlyWhatAReceiptWould"
		follows  = "gate.TestATicketFollowsItsWritesIntoTheirSlots"
		soonest  = "gate.TestAnEarlyMarkIsIgnoredUntilItsStopTime"
	)
	table = append(table, []mutant{
		{"R30/keys_are_marked", standsIn, wrongAnswer, []patch{
			{"announce.Board.Take", `MarkEarly(a.Keys`, `MarkEarly(nil`},
		}},
		{"R30/tickets_name_early_marks", standsIn, wrongAnswer, []patch{
			{"gate.Gate.Ticket", `g.earlyInEffect(now, keys)`, `g.earlyInEffect(now, nil)`},
		}},
		{"R30/a_gap_ends_a_run", lost, wrongAnswer, []patch{
			{"announce.Board.extendRun", `n.number == b.runs[i].Through+1`, `true`},
		}},
		{"R30/a_run_has_a_start", lost, wrongAnswer, []patch{
			{"wire.Report.HasNoticed", `run.From <= number && `, ``},
		}},
		{"R30/a_run_has_an_end", clears, unitTest, []patch{
			{"wire.Report.HasNoticed", ` && number <= run.Through`, ``},
		}},
		{"R30/only_the_holders_process_counts", clears, unitTest, []patch{
			{"release.Evidence.hasNoticed", `process == holder.Incarnation`, `process != 0`},
		}},
		{"R30/swept_notices_do_not_count", "sim.TestR30ASweptNoticeDoesNotCount", wrongAnswer, []patch{
			{"announce.Board.MayCount", `b.sweptAt, `, ``},
		}},
		{"R30/a_snapshot_counts_as_a_sweep", "sim.TestR30ASnapshotMayHideASweep", wrongAnswer, []patch{
			{"announce.Board.MayCount", `, b.countsFrom`, ``},
		}},
		{"R30/a_sweep_spares_later_notices", "sim.TestR30ASweepSparesLaterNotices", wrongAnswer, []patch{
			{"announce.Board.Chosen", `p.after < e.Slot`, `true`},
		}},
		{"R30/only_its_ballots_slot_counts", "sim.TestR30ANoticeDoesNotCountUnderALaterBallot", wrongAnswer, []patch{
			{"announce.isPlaced", ` && e.Notice.Author == e.Author`, ``},
		}},
		{"R30/no_recovered_slot_counts", "announce.TestANoticeDoesNotCountForARecoveredSlot", unitTest, []patch{
			{"announce.Board.MayCount", `e.Author != lineage.AuthorOf(ballot)`, `false`},
		}},
		{"R30/no_second_copy_counts", "announce.TestANoticeDoesNotCountForASecondCopy", unitTest, []patch{
			{"announce.Board.Chosen", `isPlaced(e) && !inSequence`, `false`},
		}},
		{"R30/an_earlier_ballot_ends_no_mark", ballots, unitTest, []patch{
			{"announce.Board.Chosen", ` && e.Author == lineage.AuthorOf(ballot)`, ``},
		}},
		{"R30/a_ballot_spares_its_own_marks", ballots, unitTest, []patch{
			{"announce.Board.Chosen", `p.author != e.Author`, `true`},
		}},
		{"R30/taken_only_at_its_ballot", "announce.TestANoticeOfAnotherBallotIsNotReported", unitTest, []patch{
			{"announce.Board.Take", `a.Author != lineage.AuthorOf(ballot)`, `false`},
		}},
		{"R30/the_slots_stop_time_is_no_earlier", stamp, unitTest, []patch{
			{"announce.outlasts", `e.StopTime >= n.StopTime && `, ``},
		}},
		{"R30/the_slots_bound_is_no_smaller", stamp, unitTest, []patch{
			{"announce.outlasts", ` && e.ClockBound >= n.ClockBound`, ``},
		}},
		{"R30/the_stamps_are_of_one_kind", stamp, unitTest, []patch{
			{"announce.outlasts", `e.TrueTime != n.TrueTime`, `false`},
		}},
		{"R30/the_longest_stop_counts_from_the_notice", "announce.TestASlotIsNotIgnoredForLongerThanItsNoticeCouldBe", unitTest, []patch{
			{"announce.Board.Limit", `!isPlaced(e)`, `true`},
		}},
		{"R30/a_write_to_all_keys_has_no_notice", "sim.TestR30AWriteToAllKeysHasNoNotice", wrongAnswer, []patch{
			{"replica.canAnnounce", ` && !f.Total && len(f.Keys) > 0`, ``},
			{"stamping.Turn.Stamp", `len(f.Keys) == 0`, `len(f.Keys) == 0 && e.Notice == nil`},
		}},
		{"R30/no_cache_outlasts_a_reported_notice", "announce.TestANoticeIsNotReportedIfACacheMayOutlastIt", unitTest, []patch{
			{"announce.Board.Take", `a.Keys, stamp) > now`, `a.Keys, stamp) < 0`},
		}},
		{"R30/a_notice_ends_loans", loans, unitTest, []patch{
			{"announce.Board.Take", `TakeBack(now, a.Keys`, `TakeBack(now, nil`},
		}},
		{"R30/announced_keys_are_not_lent", loans, unitTest, []patch{
			{"gate.Gate.IsQuiet", `g.earlyInEffect(farAhead, keys) != nil`, `false`},
		}},
		{"R30/a_ticket_names_every_early_mark", follows, unitTest, []patch{
			{"gate.Gate.searchEarly", `&earlyList{link.mark, found}`, `&earlyList{g.early.marks[len(g.early.marks)-1], nil}`},
		}},
		{"R30/held_reads_move_to_the_slot", follows, unitTest, []patch{
			{"gate.Gate.Place", `g.park(h, true)`, `_ = h`},
		}},
		{"R30/a_new_mark_hides_no_sooner_one", soonest, unitTest, []patch{
			{"gate.Gate.MarkEarly", `soonest != nil`, `soonest != nil && false`},
		}},
		{"R30/tidying_hides_no_mark", soonest, unitTest, []patch{
			{"gate.Gate.TidyEarly", `soonest = earliest(soonest, m.stamp)`, `_ = m`},
		}},
		{"R30/a_connection_keeps_its_order", order + "in_two_rounds", wrongAnswer, []patch{
			{"announce.Line.Book", `connection == 0`, `true`},
		}},
		{"R30/batches_due_together_keep_their_order", order + "in_two_batches", wrongAnswer, []patch{
			{"announce.Line.Add", `.until > until`, `.until >= until`},
		}},
		{"R30/a_lone_write_follows_the_batch", order + "alone_in_a_slot", wrongAnswer, []patch{
			{"replica.origin.holdAlone", `h.seal()`, ``},
		}},
		{"R30/held_writes_go_when_notices_end", order + "as_notices_end", wrongAnswer, []patch{
			{"replica.sendNotices", `h.line.Drain(`, `h.line.Submit(r.now.Mono, `},
		}},
		{"R30/orphans_are_swept", "sim.TestR30ACrashedOriginHoldsReadsBriefly", timing, []patch{
			{"replica.sweepOrphans", `r.current() && `, `false && `},
		}},
	}...)
}
