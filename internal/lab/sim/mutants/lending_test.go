package mutants

// These are the guards of sub-leases, at both ends.
func init() {
	const (
		cutOff = "sim.TestR25WritesWaitForAChildThatIsCutOff/"
		late   = "sim.TestR25ALateWriteIsNotExcusedByItsStopTime/"
		skips  = "sim.TestR25AParentSkipsTheWrite/"
		grant  = "lending.TestAGrantKeepsWithinThePermitAndAllowsForSlew"
		behind = "lending.TestAChildThatIsBehindGetsTagsBeforeAnyTime"
		users  = "lending.TestAUserLearnsNothingOfOtherKeys"
		raced  = "lending.TestAWriteComesInTheMiddleOfALoan"
		afresh = "sublease.TestLosingThePlaceInARingVoidsItsEntries"
	)
	table = append(table, []mutant{
		// Grants.
		{"R25/a_grant_ends_with_the_permit", "sim.TestR25ASubLeaseEndsWithItsParentsLease", wrongAnswer, []patch{
			{"lending.Account.Grant", `min(now+term, l.until)`, `now + term`},
		}},
		{"R25/a_grant_allows_for_slew", "sim.TestR25SubLeasesAllowForOppositeSlews", wrongAnswer, []patch{
			{"lending.usable", `wire.CountedAtLeast(wire.TrueAtLeast(length))`, `length`},
		}},
		{"R25/no_debt_is_shortened", grant, unitTest, []patch{
			{"lending.Account.Grant", `max(l.debt, end)`, `end`},
		}},
		{"R25/nor_that_of_a_user", grant, unitTest, []patch{
			{"lending.Account.Grant", `max(a.debt, end)`, `end`},
		}},
		{"R25/no_time_before_the_last_tag", behind, unitTest, []patch{
			{"lending.Account.Grant", `g.Next != r.head()`, `false`},
		}},
		{"R25/no_grant_under_a_stale_permit", "lending.TestOnlyANarrowerPermitEmptiesCaches", unitTest, []patch{
			{"lending.Lender.Restrict", `l.unsure = true`, ``},
		}},
		{"R25/the_lease_is_handed_back_after_the_debt", "sim.TestR25AParentThatLeavesKeepsItsLeaseForItsChildren", wrongAnswer, []patch{
			{"replica.Replica.renewFrom", `request.Disowned = 0`, ``},
		}},

		// Receipts.
		{"R25/a_write_lists_its_tag", cutOff + "set", wrongAnswer, []patch{
			{"lending.Account.recall", `r.add(tag)`, ``},
		}},
		{"R25/a_receipt_waits", cutOff + "set", wrongAnswer, []patch{
			{"release.Evidence.receipt", `report.Receipt(report.Received)`, `report.Received`},
		}},
		{"R25/so_does_one_at_an_old_ballot", "sim.TestR25ASlotSeenChosenIsNoReceipt", wrongAnswer, []patch{
			{"release.Evidence.receipt", `report.Receipt(report.Chosen)`, `report.Chosen`},
		}},
		{"R25/so_does_one_that_is_gathered", "sim.TestR25ASpeakerPassesOnNoWithheldReceipt", wrongAnswer, []patch{
			{"reports.Latest.Receipt", `l.report.Receipt(l.report.Received)`, `l.report.Received`},
		}},
		{"R25/a_speaker_lifts_only_what_it_vouches_for", "sim.TestR25ASpeakerPassesOnNoWithheldReceipt", wrongAnswer, []patch{
			{"reports.Latest.CreditReceipt", `max(l.report.Withheld, through+1)`, `0`},
		}},
		{"R25/a_flush_waits", cutOff + "flush", wrongAnswer, []patch{
			{"lending.Lender.Restrict", `l.withhold(now, slot, l.Debt())`, ``},
		}},
		{"R25/a_roster_change_waits", cutOff + "after_a_roster_change", wrongAnswer, []patch{
			{"lending.Lender.Restrict", `l.withhold(now, slot, l.Debt())`, ``},
		}},
		{"R25/a_late_stop_time_excuses_nothing", late + "bound", wrongAnswer, []patch{
			{"lending.Lender.TakeBack", `servedUntil <= takesEffect`, `takesEffect > 0`},
		}},
		{"R25/nor_one_in_true_time", late + "daemons", wrongAnswer, []patch{
			{"gate.Gate.TakesEffect", `s.TrueStop == 0`, `true`},
		}},
		{"R25/a_second_write_waits_too", "lending.TestASecondWriteWaitsLikeTheFirst", unitTest, []patch{
			{"lending.recalled.find", `!found`, `false`},
		}},
		{"R25/the_lowest_slot_is_withheld", "lending.TestTheLowestSlotThatWaitsIsWithheld", unitTest, []patch{
			{"lending.Lender.Withheld", `w.slot < first`, `false`},
		}},
		{"R25/a_dropped_ring_counts_until_its_debt_ends", cutOff + "after_a_revocation", wrongAnswer, []patch{
			{"lending.Account.dropRing", `a.forgotten = a.debt`, ``},
		}},
		{"R25/a_flush_starts_a_ring", cutOff + "flush", wrongAnswer, []patch{
			{"lending.Lender.Permit", `l.narrow(keys)`, ``},
		}},
		{"R25/a_loan_enters_the_extent", "sim.TestR25AKeyIsLentOnlyByItsResponders", wrongAnswer, []patch{
			{"lending.Account.Lend", `r.extent.add(key)`, ``},
		}},
		{"R25/an_extent_forgets_no_prefix", "lending.TestAnExtentHasEveryKeyThatWasAdded", unitTest, []patch{
			{"lending.extent.add", `p.with(p.bushiest())`, `p[1:]`},
		}},
		{"R25/a_narrower_roster_starts_a_ring", "sim.TestR25AKeyIsLentOnlyByItsResponders", wrongAnswer, []patch{
			{"lending.Lender.Permit", `!keys.Covers(l.keys)`, `len(keys) == 0`},
		}},
		{"R25/a_snapshot_starts_a_ring", skips + "by_a_snapshot", wrongAnswer, []patch{
			{"replica.Replica.restore", `r.cfg.Lender.Permit(0, nil)`, ``},
		}},
		{"R25/a_restart_starts_a_ring", skips + "by_a_restart", wrongAnswer, []patch{
			{"lending.Lender.newRing", `uint64(l.self)`, `0`},
		}},

		// Loans.
		{"R25/no_loan_beside_a_mark", "sim.TestR25AKeyWithAWriteInFlightIsNotLent", wrongAnswer, []patch{
			{"gate.Gate.IsQuiet", `newest(farAhead`, `newest(longAgo`},
		}},
		{"R25/no_loan_by_another_node", "lending.TestWhichKeysAreLent", unitTest, []patch{
			{"gate.Gate.IsQuiet", `!served.Contains(key)`, `!served.Contains(key) && false`},
		}},
		{"R25/no_loan_in_a_group", "sim.TestR25AScriptWritesAKeyThatItDoesNotName", wrongAnswer, []patch{
			{"lending.Account.isNeverLent", `roster.GroupOf(key) != nil`, `false`},
		}},
		{"R25/marks_are_checked_after_the_loan", raced, unitTest, []patch{
			{"lending.Account.Lend", `return loan, a.lender.gate.IsQuiet(keys)`, `return loan, true`},
		}},
		{"R25/the_head_is_taken_before_the_loan", raced, unitTest, []patch{
			{"lending.Account.Lend", `return loan, a.lender.gate.IsQuiet(keys)`, `return r.head(), a.lender.gate.IsQuiet(keys)`},
		}},
		{"R25/a_lifetime_is_not_lent", "server.TestOnlyWhatTheGateAnswersFromValuesIsLent", unitTest, []patch{
			{"server.conn.noteBorrower", `r.command.IsLendable()`, `true`},
		}},
		{"R25/no_loan_without_the_right", users, unitTest, []patch{
			{"lending.Account.isNeverLent", `!a.mayRead(key)`, `false`},
		}},
		{"R25/no_tag_without_the_right", users, unitTest, []patch{
			{"lending.Account.takeBack", `!a.mayRead(key)`, `false`},
		}},

		// Speed.
		{"R25/a_stop_time_excuses_the_wait", "sim.TestR25CachesDelayNoWrite/kestrel", timing, []patch{
			{"lending.Lender.TakeBack", `servedUntil <= takesEffect`, `false`},
		}},
		{"R25/grants_fit_the_room_at_once", "lending.TestGrantsShrinkAtOnceWhenWritesLeaveALittleTooLittleRoom", unitTest, []patch{
			{"lending.toll.term", `fitting >= cheapTerm`, `false`},
		}},
		{"R25/a_late_log_is_no_takeover", "sim.TestR25ANodeWhoseLogIsLateStopsLending", timing, []patch{
			{"lending.Lender.TakeBack", `l.terms.TakingOver`, `l.terms.Brief`},
			{"lending.Lender.LeavesRoom", `l.terms.TakingOver`, `l.terms.Brief`},
		}},
		{"R25/no_grant_without_stop_times", "sim.TestR25NothingIsLentWhereWritesWouldWait", timing, []patch{
			{"lending.Terms.term", `t.Refusal != ""`, `false`},
		}},

		// The child.
		{"R25/a_sublease_lapses", cutOff + "set", wrongAnswer, []patch{
			{"sublease.Read.IsCurrent", `now < r.until`, `r.until > 0`},
		}},
		{"R25/a_sublease_counts_from_its_request", "sim.TestR25AGrantCountsFromItsRequest", wrongAnswer, []patch{
			{"sublease.Child.Granted", `asked.sent+g.Length`, `asked.sent + g.Length + 80*time.Millisecond`},
		}},
		{"R25/tags_go_before_it_grows", "sublease.TestTagsAreDroppedBeforeTheSubLeaseGrows", unitTest, []patch{
			{"sublease.Child.Granted", `drop(tag, l.epoch)`, `l.until = asked.sent + g.Length; c.leases.Store(&leases); drop(tag, l.epoch)`},
		}},
		{"R25/a_late_grant_is_ignored", "sublease.TestALateGrantIsIgnored", unitTest, []patch{
			{"sublease.Child.Granted", `asked.Cursor != c.cursors[asked.parent]`, `false`},
		}},
		{"R25/another_ring_voids_the_cache", afresh, unitTest, []patch{
			{"sublease.Child.Granted", `g.Next.Ring != asked.Cursor.Ring`, `asked.Cursor.Ring == 0`},
		}},
		{"R25/missing_tags_void_the_cache", afresh, unitTest, []patch{
			{"sublease.Child.Granted", `g.Next.Count != asked.Cursor.Count+uint64(len(g.Tags))`, `false`},
		}},
		{"R25/and_the_sublease", afresh, unitTest, []patch{
			{"sublease.Child.Granted", `math.MinInt64`, `l.until`},
		}},
		{"R25/no_fill_from_another_ring", "sublease.TestWhichFillsAreKept", unitTest, []patch{
			{"sublease.Child.Keep", `loan.Ring != cursor.Ring`, `false`},
		}},
		{"R25/no_fill_that_was_overtaken", "sim.TestR25AFillThatItsTagOvertakesIsNotKept", wrongAnswer, []patch{
			{"sublease.Child.Keep", `cursor.Count > loan.Count`, `false`},
		}},
		{"R25/a_hit_waits_for_its_turn", "sim.TestR25AnEdgeTakesAHitOnlyInTurn", wrongAnswer, []patch{
			{"relay.Relay.foresee", `outlook = c.Cached.Foresee()`, `outlook = c.Cached.Foresee(); if hit := c.Cached.Recall(); hit != nil { c.finish(hit, false) }`},
		}},
		{"R25/each_entry_needs_its_own_parent", "sublease.TestEachEntryNeedsItsOwnParent", unitTest, []patch{
			{"sublease.Read.Uses", `min(r.until, r.leases[e.Parent()].until)`, `r.leases[e.Parent()].until`},
		}},
	}...)
}
