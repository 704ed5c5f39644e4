package mutants

// These guards keep a cluster serving while its operator drains and restarts nodes.
func init() {
	const (
		minority = "cluster.TestOnlyAMinorityOfTheVotersCanBeDrained"
		starts   = "cluster.TestAStartEndsWhenTheNodeVotesOrWaitsForAnOperator"
		ownLogin = "cluster.TestAnIdleEdgeWithALoginOfItsOwnOutlastsItsSeeds"
		hungDisk = "cluster.TestAVoterWhoseDiskHangsDoesNotCount"
		inTheWay = "cluster.TestCanStopSaysWhatStandsInTheWay"
	)
	table = append(table, []mutant{
		{"R40/a_majority_is_never_drained", minority, unitTest, []patch{{"roster.View.WithDrain", `!d.Ends && IsMostlyDrained(members)`, `false`}}},
		{"R40/voters_refuse_grants", "sim.TestVotersStopGrantingToADrainedNodeThatHasYetToHearOfIt", unitTest, []patch{
			{"replica.Replica.mayGrant", `holder.Member().Drained`, `false`},
		}},
		{"R40/old_levels_get_no_drain", minority, unitTest, []patch{{"replica.Drain", `r.chosen.levels.Active < version.Drains`, `false`}}},
		{"can-stop/a_restarted_voter_counts_once_ready", inTheWay, unitTest, []patch{{"admin.Survey.judge", `p.mustVouch && n.trouble() != ""`, `false`}}},
		{"can-stop/the_target_is_no_relay", inTheWay, unitTest, []patch{{"admin.NodeStatus.whyApart", `slices.Contains(p.gone, peer.Via)`, `false`}}},
		{"can-stop/the_target_is_no_second_relay", "cluster.TestTheSecondRelayOfADetourCannotStop", unitTest, []patch{
			{"admin.NodeStatus.whyApart", `slices.Contains(p.gone, peer.Then)`, `false`},
		}},
		{"can-stop/links_pass_large_packets", "cluster.TestALeaderCannotStopIfItsFollowersLinkDropsLargePackets", unitTest, []patch{
			{"admin.NodeStatus.whyApart", `hop.OnTrial`, `false`},
		}},
		{"edge/logs_in_at_its_start", ownLogin, unitTest, []patch{{"edge.upstreams.warmUp", `all.tryOwnLogin(all.life)`, `nil`}}},
		{"edge/logs_in_after_an_outage", ownLogin, unitTest, []patch{{"edge.upstreams.pursueOwnLogin", `all.tryOwnLogin(ctx)`, `nil`}}},
		{"can-stop/a_voter_needs_its_keepers", "cluster.TestAKeeperCanStopOnlyWhenItsVoterCould", unitTest, []patch{
			{"admin.Survey.judge", `p.mustVouch && whyNot(keeper) != ""`, `false`},
		}},
		{"start/a_member_needs_a_majority", starts, unitTest, []patch{{"node.awaitsOperator", `s.Outsider && !s.Stopped`, `true`}}},
		{"start/an_empty_node_that_hears_data_waits", starts, unitTest, []patch{{"node.awaitsOperator", `p.Report.Chosen > 0`, `false`}}},
		{"hotkeys/rights", "server.TestHotKeysNamesOnlyWhatItsUserMayRead", unitTest, []patch{{"server.hotKeys", `!c.maySee(h.Key)`, `false`}}},
		{"planner/a_few_writes_drop_nobody", "planner.TestAFewWritesDropNoRegion", unitTest, []patch{
			{"planner.plan.fewer", ` || k.load.written < minWrites*pl.policy.Evidence`, ``},
		}},
		{"can-stop/a_stopping_voter_does_not_count", "cluster.TestStoppingWhateverCanStopKeepsTheMajority", unitTest, []patch{
			{"admin.View.waiting", `v.Stopping && v.Replica.Ready`, `false`},
			{"admin.describe", `v.Stopping || `, ``},
		}},
		{"can-stop/a_disk_must_sync", hungDisk, unitTest, []patch{{"admin.Survey.judge", `n.Accepted < t.slot`, `false`}}},
		{"can-stop/a_slot_since_the_question", hungDisk, unitTest, []patch{{"admin.Client.beginTrial", `slices.Contains(proposed, true)`, `false`}}},
		{"can-stop/a_reader_is_no_relay", "cluster.TestAReaderThatIsTheVotersOnlyRelayMustStay", unitTest, []patch{
			{"admin.NodeStatus.whyApart", `slices.Contains(p.gone, peer.Via)`, `p.mustVouch && slices.Contains(p.gone, peer.Via)`},
		}},
		{"promote/a_majority_goes_on", "cluster.TestAReaderWhoseDiskHangsDoesNotBecomeTheSecondVoter", unitTest, []patch{
			{"admin.Client.Promote", `c.proveMajority(ctx, s, afterwards); err != nil`, `c.proveMajority(ctx, s, afterwards); false`},
		}},
	}...)
}
