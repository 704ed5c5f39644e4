package mutants

// These guards keep a cluster serving while its operator drains and restarts nodes.
func init() {
	const (
		minority = "cluster.TestOnlyAMinorityOfTheVotersCanBeDrained"
		starts   = "cluster.TestAStartEndsWhenTheNodeVotesOrWaitsForAnOperator"
		ownLogin = "cluster.TestAnIdleEdgeWithALoginOfItsOwnOutlastsItsSeeds"
		inTheWay = "cluster.TestCanStopSaysWhatStandsInTheWay"
	)
	table = append(table, []mutant{
		{"R40/a_majority_is_never_drained", minority, unitTest, []patch{{"roster.View.WithDrain", `!d.Ends && IsMostlyDrained(members)`, `false`}}},
		{"R40/voters_refuse_grants", "sim.TestVotersStopGrantingToADrainedNodeThatHasYetToHearOfIt", unitTest, []patch{
			{"replica.Replica.mayGrant", `holder.Member().Drained`, `false`},
		}},
		{"R40/old_levels_get_no_drain", minority, unitTest, []patch{{"replica.Drain", `r.chosen.levels.Active < version.Drains`, `false`}}},
		{"can-stop/a_restarted_voter_counts_once_ready", inTheWay, unitTest, []patch{{"admin.Survey.whyUnreliable", `n.trouble() != ""`, `n.Error != ""`}}},
		{"can-stop/the_target_is_no_relay", inTheWay, unitTest, []patch{{"admin.NodeStatus.hearsWithout", ` && !slices.Contains(relays, p.Via)`, ``}}},
		{"can-stop/the_target_is_no_second_relay", "cluster.TestTheSecondRelayOfADetourCannotStop", unitTest, []patch{
			{"admin.NodeStatus.hearsWithout", ` && !slices.Contains(relays, p.Then)`, ``},
		}},
		{"can-stop/links_pass_large_packets", "cluster.TestALeaderCannotStopIfItsFollowersLinkDropsLargePackets", unitTest, []patch{
			{"admin.NodeStatus.unprovedHop", `hop.OnTrial`, `false`},
		}},
		{"edge/logs_in_at_its_start", ownLogin, unitTest, []patch{{"edge.upstreams.warmUp", `all.tryOwnLogin(all.life)`, ``}}},
		{"edge/logs_in_after_an_outage", ownLogin, unitTest, []patch{{"edge.upstreams.pursueOwnLogin", `all.tryOwnLogin(ctx)`, ``}}},
		{"can-stop/a_voter_needs_its_keepers", "cluster.TestAKeeperCanStopOnlyWhenItsVoterCould", unitTest, []patch{
			{"admin.Survey.checkMajorityWithout", `s.ReplicaIsUp(voter, isReliable)`, `isReliable(voter)`},
		}},
		{"start/a_member_needs_a_majority", starts, unitTest, []patch{{"node.awaitsOperator", `s.Outsider && !s.Stopped`, `true`}}},
		{"start/an_empty_node_that_hears_data_waits", starts, unitTest, []patch{{"node.awaitsOperator", `p.Report.Chosen > 0`, `false`}}},
		{"hotkeys/rights", "server.TestHotKeysNamesOnlyWhatItsUserMayRead", unitTest, []patch{{"server.hotKeys", `!c.maySee(h.Key)`, `false`}}},
		{"planner/a_few_writes_drop_nobody", "planner.TestAFewWritesDropNoRegion", unitTest, []patch{
			{"planner.plan.fewer", ` || k.load.written < minWrites*pl.policy.Evidence`, ``},
		}},
		{"can-stop/a_stopping_voter_does_not_count", "cluster.TestStoppingWhateverCanStopKeepsTheMajority", unitTest, []patch{
			{"admin.View.waiting", `v.Stopping && v.Replica.Ready`, `false`},
		}},
	}...)
}
