package mutants

// The rules by which the log finds its way to each node, and by which noise that all nodes share is forgiven.
func init() {
	const (
		frozenVoter   = "sim.TestReadersOfAFrozenVoterFindTheLogInOneRoundTrip"
		sharedHiccups = "sim.TestHiccupsThatAllShareCostNoLeaseAndNoLeader"
		cutVoter      = "sim.TestAVoterThatIsCutFromTheLeaderFindsTheLogInOneRoundTrip"
	)
	table = append(table, []mutant{
		{"feeds/quiet_upstream_is_deserted", frozenVoter, stall, []patch{
			{"feeding.Feeder.ChooseUpstream", `stalled == next`, `false`},
		}},
		{"feeds/old_upstream_overlaps", frozenVoter, stall, []patch{
			{"feeding.Feeder.shouldFeed", `v.IsHasty &&`, `false &&`},
		}},
		{"feeds/starved_upstream_speaks", "sim.TestAReaderThatLacksTheLogKeepsItsChildren", stall, []patch{
			{"feeding.Feeder.feedPeer", `v.IsHasty`, `false`},
		}},
		{"feeds/leader_feeds_one_neighbour", "sim.TestNoNodeSendsMoreThanFiveCopies", stall, []patch{
			{"feeding.Feeder.rankInTree", `p.Is(wire.Leading)`, `p.Is(wire.Leading) && false`},
			{"feeding.Feeder.parentPlace", `!p.Is(wire.Leading)`, `true`}, // a second guard
		}},
		{"feeds/unfit_parent", "sim.TestALateReaderCostsItsChildrenNoLeaseForLong", stall, []patch{
			{"feeding.Feeder.rankInTree", `!p.Is(wire.Leased) || !p.Standing.Admitted()`, `false`},
		}},
		{"feeds/gathered_through_the_tree", "sim.TestNoNodeSendsMoreThanFiveCopies", stall, []patch{
			{"peers.Table.aggregatorFrom", `p = t.UpstreamOf(p)`, `p = nil`},
		}},
		{"feeds/tutor", "sim.TestANodeCatchesUpFromAnotherThanTheLeader", stall, []patch{
			{"feeding.Feeder.compareSources", `!a.Is(wire.Leading), !b.Is(wire.Leading)`, `a.Is(wire.Leading), b.Is(wire.Leading)`},
		}},
		{"feeds/leader_leaves_it_to_the_tutor", "sim.TestANodeCatchesUpFromAnotherThanTheLeader", stall, []patch{
			{"feeding.Feeder.shouldFeed", `!f.isFarBehind(v, p)`, `true`},
		}},
		{"feeds/nearest_voter_stands_by", "sim.TestTheLinkFromTheNearestVoterIsReadyForTheLog", stall, []patch{
			{"route.Router.isNearestVoterTo", `r.Self.Voter`, `false`},
		}},
		{"feeds/heavy_log_takes_a_narrow_tree", "sim.TestAHeavyLogTakesANarrowTree", stall, []patch{
			{"feeding.Feeder.parentPlace", `f.isHeavy`, `false`},
		}},
		{"feeds/catch_up_is_paced", "sim.TestANodeCatchesUpFromAnotherThanTheLeader/use-2", timing, []patch{
			{"feeding.Feeder.feedPeer", `v.Now < s.pacedUntil`, `false`},
		}},
		{"feeds/catch_up_waits_for_no_beat", "sim.TestANodeCatchesUpFromAnotherThanTheLeader/use-2", stall, []patch{
			{"feeding.Feeder.feedPeer", `s.isTrimmed && !heartbeat`, `n == 0 && len(s.inFlight) == 0 && !heartbeat`},
		}},
		{"feeds/one_reader_goes_afar", "sim.TestALateLogBringsNoStampedeOnTheLeader", stall, []patch{
			{"feeding.Feeder.mayLookAfar", `v.ByteRate >= costlyRate`, `false`},
		}},
		{"feeds/stand_in_is_kept", cutVoter, stall, []patch{
			{"feeding.Feeder.standIn", `p != nil &&`, `false &&`},
		}},
		{"feeds/tail_is_passed_on", "sim.TestVotersPassOnATornTail", stall, []patch{
			{"feeding.Feeder.passOnTail", `!v.IsHasty`, `true`},
		}},
		{"feeds/allowance", "sim.TestHasteDoesNotFloodNoisyMachines", stall, []patch{
			{"feeding.allowance.patience", `float64(used)`, `float64(0*used)`},
		}},
		{"feeds/a_ready_link_has_room_for_the_backlog", "sim.TestTheLinkFromTheNearestVoterIsReadyForTheLog", noProgress, []patch{
			{"route.Router.Standbys", `rate + backlog`, `rate + 0*backlog`},
		}},
		{"feeds/a_full_leader_excuses_voters", "sim.TestAFullLeaderLeavesNoBlameOnVoters", timing, []patch{
			{"feeding.Feeder.reviewLeader", `isLate && l.blame.stands`, `false`},
		}},
		{"feeds/a_full_leader_is_hidden_by_held_writes", "sim.TestALeaderSendsEachRegionOneCopyWhileWritesAreHeldBack", timing, []patch{
			{"feeding.Feeder.reviewLeader", ` || f.manyHoldWritesBack()`, ``},
		}},
		{"feeds/a_full_leader_is_spared", "sim.TestAFullLeaderSendsEachRegionOneCopy", timing, []patch{
			{"feeding.Feeder.pick", ` || f.hasNoRoomForRegion(p)`, ``},
		}},
		{"feeds/no_overlap_between_neighbours", "feeding.TestANeighbourIsFedOnOnlyIfItTurnsAfar", unitTest, []patch{
			{"feeding.Feeder.shouldFeed", `upstream == nil ||`, `true ||`},
		}},
		{"noise/leader_is_excused", sharedHiccups, timing, []patch{
			{"monitor.Monitor.ExcuseLeader", `leader != nil &&`, `false &&`},
		}},
		{"noise/holder_is_excused", sharedHiccups, timing, []patch{
			{"monitor.Monitor.WatchHolders", `m.excusesHiccups(p)`, `false`},
		}},
		{"noise/first_to_freeze_is_pardoned", "sim.TestTheFirstToFreezeIsPardonedOnceOthersDo", timing, []patch{
			{"monitor.Monitor.WatchHolders", `!wasExcused`, `!wasExcused && false`},
		}},
		{"noise/leases_are_longer", sharedHiccups, timing, []patch{
			{"pressure.Gauge.ExpectHiccups", `longer / 2`, `0 * longer`},
		}},
		{"noise/only_time_to_spare", "sim.TestANodeStopsAmongNoisyMachines/leader/far", timing, []patch{
			{"monitor.Monitor.HiccupAllowance", `min(maxHiccupAllowance,`, `max(maxHiccupAllowance,`},
		}},
		{"noise/grace_runs_out", "sim.TestASickNodeIsBarredAmongNoisyMachines/late", timing, []patch{
			{"health.Grace.Covers", `g.used < longestGrace`, `true`},
		}},
		{"noise/outlier_is_not_excused", "sim.TestASickNodeIsBarredAmongNoisyMachines/freezes", timing, []patch{
			{"monitor.Monitor.excusesHiccups", `+health.BadRecord`, `+1000*health.BadRecord`},
		}},
	}...)
}
