package mutants

// The guards that keep allowances for slow links within promise 5.
func init() {
	table = append(table, []mutant{
		{"excuses/none_for_a_deaf_leader", "sim.TestALeaderThatTurnsDeafBehindALargeWriteIsReplaced", timing, []patch{
			{"leadership.Adviser.Watch", `a.leaderIsDeaf(v)`, `false`},
		}},
		{"excuses/narrow_backups_come_later", "sim.TestLeaderPausesBesideAStandbyThatCannotCarryTheLog", timing, []patch{
			{"leadership.Adviser.RankBackups", `n.is(wire.Narrow)`, `false`},
		}},
		{"excuses/narrow_voter_is_no_better_place", "sim.TestTheLeadIsNotHandedToAVoterThatCannotCarryTheLog", timing, []patch{
			{"monitor.Monitor.hasProvedItself", `p.Is(wire.Narrow)`, `false`},
		}},
		{"excuses/lost_parcel_is_not_awaited", "sim.TestALargeWriteDoesNotWaitForAParcelThatIsLost/in_a_cut", timing, []patch{
			{"shipping.Shipper.IsOnItsWay", `s.ways.Of(p).lostAt < shipment.SentAt`, `true`},
		}},
		{"excuses/far_holder_has_no_lease", "sim.TestLeaderPausesBesideAVeryFarBackup", timing, []patch{
			{"monitor.Monitor.lateness", `m.peers.SlowsTakeovers(p)`, `false`},
		}},
		{"excuses/far_node_is_ready", "sim.TestAVoterThatIsTooFarForALeaseIsReady", noProgress, []patch{
			{"replica.Replica.isTooFarForALease", `othersAreWell &&`, `false && othersAreWell &&`},
		}},
		{"excuses/far_node_needs_the_log", "sim.TestAFarVoterIsNotReadyWhileTheLogDoesNotReachIt", timing, []patch{
			{"replica.Replica.isTooFarForALease", `r.current()`, `true`},
		}},
		{"excuses/far_node_needs_leased_voters", "sim.TestAFarVoterIsNotReadyWhileMostOthersHaveNoLease", timing, []patch{
			{"replica.Replica.isTooFarForALease", `othersAreWell && `, `(othersAreWell || true) && `},
		}},
		{"excuses/late_node_is_not_ready", "sim.TestAVoterThatIsLaterThanDistanceExplainsIsNotReady", timing, []patch{
			{"leadership.MayOnlySlowTakeovers", `roundTrip <= tripBudget`, `true`},
		}},
		{"excuses/near_node_needs_a_lease", "sim.TestAVoterThatIsNearEnoughIsNotReadyWithoutALease", timing, []patch{
			{"leadership.MayOnlySlowTakeovers", `roundTrip > farthestRegion`, `true`},
		}},
		{"excuses/voter_on_detours_foresees", "sim.TestTheVoterWithAllItsLinksTakesOver", timing, []patch{
			{"leadership.Adviser.Foreseen", `!a.isLost`, `true`},
		}},
	}...)
}
