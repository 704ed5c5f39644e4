package mutants

// Horizons (R32).
func init() {
	const r32 = "sim.TestR32"
	const hidden = r32 + "AHiddenClockErrorHidesNoAcknowledgedWrite/"
	const stamped = r32 + "OneHiddenClockErrorHidesNoStampedWrite/"
	table = append(table, []mutant{
		// The node that releases.
		{"R32/timed_debts_need_receipts", r32 + "BothSidesNeedAMajority", wrongAnswer, []patch{
			{"release.Evidence.vouched", `report.OwesTimed`, `report.Owes`},
		}},
		{"R32/a_poor_clock_shows_no_late_log", r32 + "AHolderWithAPoorClockGoesPlain", timing, []patch{
			{"replica.planHorizons", `2*r.clocks.OwnError()`, `0`},
		}},
		{"R32/release_waits_for_the_horizon", r32 + "AHorizonCountsOnlyWithItsSlots", wrongAnswer, []patch{
			{"release.Evidence.untilLapsed", `untilPassed(h.Until,`, `untilPassed(0,`},
		}},
		{"R32/release_waits_for_the_bound", r32 + "AWriteOutwaitsTheHorizonOfAHolderThatIsCutOff", wrongAnswer, []patch{
			{"release.untilPassed", `max(bound, own)`, `0`},
		}},
		{"R5/a_kept_receipt_is_one_holders", "release.TestAReceiptStandsForOneHolderAndOneAdvance", unitTest, []patch{
			{"release.Evidence.receiptOf", ` || known.holder != holder`, ``},
		}},
		{"R5/a_kept_receipt_is_one_advances", "release.TestAReceiptStandsForOneHolderAndOneAdvance", unitTest, []patch{
			{"release.Evidence.receiptOf", `known.advance != m.advance || `, ``},
		}},
		{"R32/release_needs_a_majority", r32 + "BothSidesNeedAMajority", wrongAnswer, []patch{
			{"release.Evidence.untilMajority", `len(waits)/2`, `0`},
		}},
		{"R32/plain_debts_outlast_horizons", r32 + "APlainGrantOutlastsHorizons", wrongAnswer, []patch{
			{"release.Evidence.untilMajority", `with.vouchedPlain(voter, a, w.slot)`, `report.Highest`},
		}},
		{"R32/release_needs_a_trusted_clock", r32 + "AClockThatSteppedReleasesNothing", wrongAnswer, []patch{
			{"release.untilPassed", `own != 0`, `true`},
		}},
		{"R32/release_waits_for_the_stop_time_itself", r32 + "HorizonsDoNotStartTheLimitsOfR9", wrongAnswer, []patch{
			{"release.waiter.stopWait", `w.hasLapsed`, `false`},
		}},
		{"R32/release_needs_the_ballot", r32 + "AHorizonFromAnEarlierBallotReleasesNothing", wrongAnswer, []patch{
			{"release.waiter.holding", `w.Ballot`, `wire.Ballot{}`},
		}},

		// The voter.
		{"R32/a_horizon_never_falls", r32 + "AHorizonNeverFalls", wrongAnswer, []patch{
			{"horizon.Node.Advance", `max(n.until,`, `max(0,`},
		}},
		{"R32/a_holding_never_falls", r32 + "AHorizonAlsoNeedsWhatAnEarlierBallotLeft", wrongAnswer, []patch{
			{"horizon.marked.held", `m.holdings[0]`, `m.holdings[len(m.holdings)-1]`},
		}},
		{"R32/timed_grants_need_their_level", r32 + "NoTimedGrantBelowItsLevel", wrongAnswer, []patch{
			{"replica.Replica.onRenew", `hasHorizons(r)`, `true`},
		}},
		{"R32/a_voter_goes_on_after_a_step", r32 + "SmallStepsHoldNoRead/of_three_voters", timing, []patch{
			{"horizon.Node.Advance", `n.Clock.HasStarted()`, `n.Clock.isTrusted`},
		}},

		// The holder.
		{"R32/a_read_needs_the_horizon", r32 + "AHorizonCountsOnlyWithItsSlots", wrongAnswer, []patch{
			{"gate.Gate.Ticket", `!p.isSure(now)`, `false`},
		}},
		{"R32/an_outrun_holder_forwards", r32 + "AHolderWhoseLogIsLateLeavesItsReadsToANeighbour", timing, []patch{
			{"gate.Lease.yields", `l.Yields && !l.isSure(arrival)`, `false`},
		}},
		{"R32/a_slow_voter_is_shunned", "sim.TestARegionGetsRoundAVoterThatIsOftenLate", timing, []patch{
			{"feeding.Feeder.reviewVoter", `s.blame.time >= standingBlame`, `false`},
		}},
		{"R32/a_horizon_needs_its_slots", r32 + "AHorizonCountsOnlyWithItsSlots", wrongAnswer, []patch{
			{"horizon.marked.covers", `h.Through <= chosen`, `true`},
		}},
		{"R32/a_horizon_needs_their_ballot", r32 + "SlotsOfAnEarlierBallotDoNotCoverAHorizon", wrongAnswer, []patch{
			{"horizon.marked.covers", `own.Includes(h)`, `own.Through >= h.Through`},
		}},
		{"R32/a_read_needs_a_majority", r32 + "BothSidesNeedAMajority", wrongAnswer, []patch{
			{"horizon.Node.Lease", `paxos.Reached(ends, majority)`, `paxos.Reached(ends, 1)`},
		}},
		{"R32/a_horizon_needs_its_voters_grant", r32 + "AHorizonCountsOnlyWithItsVotersGrant", wrongAnswer, []patch{
			{"horizon.Node.Lease", `min(n.Clock.deadline(h.Until), granted)`, `max(n.Clock.deadline(h.Until), granted*0)`},
		}},
		{"R32/a_horizon_needs_a_wide_enough_bound", r32 + "AHolderCountsNoHorizonWithASmallerBound", wrongAnswer, []patch{
			{"horizon.Clock.Heeds", `c.trusted.Bound <= h.Bound`, `true`},
		}},
		{"R32/a_timed_grant_has_a_floor", r32 + "ATimedGrantHasAFloor", wrongAnswer, []patch{
			{"replica.Replica.onGrant", `Floor: g.TimedFloor`, `Floor: 0`},
		}},
		{"R32/timed_grants_are_handed_back", r32 + "TimedGrantsAreHandedBack", wrongAnswer, []patch{
			{"replica.handBack", `r.horizons.Holder.HandBack(r.now.Mono)`, ``},
		}},
		{"R32/a_sub-lease_ends_with_the_horizon", r32 + "ASubLeaseEndsWithTheHorizon", wrongAnswer, []patch{
			{"replica.Replica.updatePermit", `Permit(terms.Sure(),`, `Permit(terms.Until,`},
		}},
		{"R32/a_daemons_ceiling_ends_a_horizon", r32 + "WithTimeDaemons", wrongAnswer, []patch{
			{"horizon.Clock.deadline", `ceiling.At == 0`, `true`},
		}},
		{"R32/a_holders_clock_never_steps_back", r32 + "AHolderWhoseClockSteppedBackStopsOnTime", wrongAnswer, []patch{
			{"horizon.Clock.Tick", `ahead > 0 &&`, ``},
		}},
		{"R32/coasting_ends", r32 + "CoastingEndsBeforeAnyClockIsTrustedAgain", wrongAnswer, []patch{
			{"horizon.Clock.IsUsable", `c.isCoasting()`, `true`},
		}},
		{"R32/a_holder_coasts_after_a_step", r32 + "SmallStepsHoldNoRead/its_own", timing, []patch{
			{"horizon.Clock.IsUsable", `c.isCoasting()`, `false`},
		}},
		{"R32/a_clock_that_is_ahead_goes_plain", r32 + "ClocksThatAreSetBackSpendNoStamps", timing, []patch{
			{"horizon.Clock.IsSteady", `+maxAhead`, `+time.Hour`},
		}},
		{"R32/a_ticket_is_as_of_arrival", r32 + "AReadWaitsForTheHorizonsToPassItsArrival", timing, []patch{
			{"gate.Gate.retake", `g.Ticket(t.arrival,`, `g.Ticket(g.clock(),`},
		}},

		// The reply, if the clocks break their bound.
		{"R32/reply_waits_for_the_proof", hidden + "starved", wrongAnswer, []patch{
			{"replica.Replica.endLingering", `!r.tracker.IsProved(l.slot)`, `false`},
		}},
		{"R32/a_peers_release_is_no_proof", hidden + "on_a_peers_word", wrongAnswer, []patch{
			{"release.Tracker.advanceQueue", `w.needsProof = w.ByHorizons`, ``},
		}},
		{"R32/proof_goes_by_the_holders_clock", hidden + "cut_off", wrongAnswer, []patch{
			{"release.Evidence.untilProved", `e.Records(holder)`, `e.Records(a.Voters[0])`},
		}},
		{"R32/two_clocks_do_only_with_a_stop_time", r32 + "TwoHiddenClockErrorsHideNoWriteWithoutAStopTime", wrongAnswer, []patch{
			{"release.Evidence.untilProved", `w.StopTime != 0`, `true`},
		}},
		{"R32/a_second_clock_beside_the_holder", stamped + "slow_holder", wrongAnswer, []patch{
			{"horizon.Record.StopsBy", `return r.latest.second +`, `return r.latest.stated +`},
		}},
		{"R32/a_second_clock_beside_the_origin", stamped + "fast_origin", wrongAnswer, []patch{
			{"release.Evidence.untilAgreed", `t+max(bound, own)-second`, `0*second`},
		}},
		{"R32/two_clocks_allow_for_a_slew", stamped + "slewing_holder", wrongAnswer, []patch{
			{"horizon.mostWhile", ` + counted/10`, ``},
		}},
		{"R32/two_clocks_allow_for_what_is_measured", "release.TestWhenAnAbsentHolderIsProvedToHaveStopped", unitTest, []patch{
			{"release.Evidence.untilAgreed", `t-slowest`, `0*slowest`},
		}},
		{"R32/a_voter_asks_a_neighbour_for_the_time", r32 + "AFrozenHolderWithANeighbourCostsStampedWritesLittle", timing, []patch{
			{"replica.Replica.renewLease", `askSecondClock(r)`, ``},
		}},
		{"R32/proof_allows_for_slews", hidden + "as_clocks_slew_apart", wrongAnswer, []patch{
			{"horizon.Record.reaches", ` + left/5`, ``},
		}},
		{"R32/proof_covers_the_stop_time", r32 + "AReplyOutwaitsTheStopTimeOfAHolderWithoutAReceipt", wrongAnswer, []patch{
			{"release.Evidence.untilProved", `max(h.Until, w.StopTime)`, `h.Until`},
		}},
		{"R32/a_kept_reply_has_its_deadline", r32 + "AReplyWithoutAProofKeepsItsDeadline", failure{"late answer", `gave no answer within`}, []patch{
			{"replica.Replica.expireWrites", `l.expire(r.now.Mono)`, ``},
		}},
	}...)

	// Other guards back these up, or they need several faults of clocks at once.
	const clock, inDoubt = "horizon.TestAStatementHoldsForEveryDeadline", "gate.TestAReadInDoubt"
	for _, m := range []struct {
		name, test string
		patch      patch
	}{
		{"the_clock_goes_back_slowly", clock, patch{"horizon.Clock.Tick", `c.offset-elapsed/slowdown`, `0`}},
		{"a_statement_lags", clock, patch{"horizon.Clock.Statement", `min(c.older.offset, c.newer.offset)`, `c.offset`}},
		{"a_deadline_is_near", clock, patch{"horizon.Clock.Reaches", `min(t-c.Now(), Longest)`, `t - c.Now()`}},
		{"evidence_ends_coasting", "horizon.TestOnlyAnInterruptedClockCoasts", patch{"horizon.Clock.isCoasting", `c.wasInterrupted`, `true`}},
		{"coasting_follows_a_small_step", "horizon.TestACoastingClockFollowsASmallStep", patch{"horizon.Clock.Tick", `c.offset += ahead`, ``}},
		{"a_daemon_heeds_only_true_time", "horizon.TestAHorizonOfTheOtherKindIsNotHeeded", patch{"horizon.Clock.Heeds", `h.Bound == 0`, `true`}},
		{"every_set_of_voters", "horizon.TestHorizonsAreNeededInEverySetOfVoters", patch{"horizon.Node.Lease", `min(horizon, paxos`, `min(math.MaxInt64, paxos`}},
		{"stamps_keep_the_statements", "horizon.TestStampsKeepTheStatements", patch{"horizon.Node.Limit", `n.Clock.Reaches(stopTime)`, `stamp.From.Mono`}},
		{"no_timed_lease_under_other_stamps", "horizon.TestStampsKeepTheStatements", patch{"horizon.Node.Lease", `n.Clock.now.Mono < n.unlimited`, `false`}},
		{"a_second_clock_has_no_wider_bound", "horizon.TestASecondClockMustBeTrustedAndRecent", patch{"horizon.Node.Compare", `answer.ClockBound <= own.Bound`, `true`}},
		{"a_second_clock_is_trusted", "horizon.TestASecondClockMustBeTrustedAndRecent", patch{"horizon.Node.Compare", `answer.ClockBound > 0`, `true`}},
		{"a_second_clock_is_recent", "horizon.TestASecondClockMustBeTrustedAndRecent", patch{"horizon.Node.SecondClock", `n.Clock.now.Mono > n.second.at+maxSecondAge`, `false`}},
		{"proof_needs_a_statement", "release.TestAHolderThatHasStatedNoClockProvesNothing", patch{"release.Evidence.untilProved", `if !known {`, `if !known { continue }; if false {`}},
		{"receipts_start_the_limits_of_R9", "release.TestALateReceiptStartsTheLimitOfAStopTime", patch{"release.Tracker.Advance", `w.hasReceipts(evidence)`, `false`}},
		{"no_proof_overtakes_a_disks_slots", "release.TestNoSlotIsProvedBeforeThoseFromADisk", patch{"release.Tracker.IsProved", `!p.inDoubt`, `(slot > p.start || !p.inDoubt)`}},
		{"a_disk_proves_nothing", "release.TestSlotsFromADiskAreNotProvedAtOnce", patch{"release.NewTracker", `inDoubt: true`, `inDoubt: false`}},
		{"doubt_ends_with_the_lease", inDoubt + "IsRefusedWhenTheLeaseEnds", patch{"gate.permit.mustWait", `now < p.Until`, `true`}},
		{"a_new_ticket_has_the_new_marks", inDoubt + "WaitsForTheMarksThatComeMeanwhile", patch{"gate.Gate.retake", `return t`, `if t.slot != inDoubt { t.slot = 0 }; return t`}},
		{"a_new_ticket_has_the_new_closings", inDoubt + "HeedsAClosingThatComesMeanwhile", patch{"gate.Gate.retake", `return t`, `t.closings = &closingList{}; return t`}},
		{"a_horizon_ends_by_the_wall_clock_too", "gate.TestAHorizonEndsByEitherClock", patch{"gate.Lease.isSure", `&& !hasStepped`, `|| false && hasStepped`}},
	} {
		table = append(table, mutant{"R32/" + m.name, m.test, unitTest, []patch{m.patch}})
	}
}
