package mutants

// The rules by which the log finds its way to each node.
func init() {
	const (
		frozenVoter = "sim.TestReadersOfAFrozenVoterFindTheLogInOneRoundTrip"
		cutVoter    = "sim.TestAVoterThatIsCutFromTheLeaderFindsTheLogInOneRoundTrip"
	)
	table = append(table, []mutant{
		{"feeds/quiet_upstream_is_deserted", frozenVoter, stall, []patch{
			{"feeding.Feeder.ChooseUpstream", `stalled == next`, `false`},
		}},
		{"feeds/old_upstream_overlaps", frozenVoter, stall, []patch{
			{"feeding.Feeder.shouldFeed", `v.IsHasty &&`, `false &&`},
		}},
		{"feeds/stand_in_is_kept", cutVoter, stall, []patch{
			{"feeding.Feeder.standIn", `p != nil &&`, `false &&`},
		}},
		{"feeds/tail_is_passed_on", "sim.TestVotersPassOnATornTail", stall, []patch{
			{"feeding.Feeder.passOnTail", `!v.IsHasty`, `true`},
		}},
		{"feeds/allowance", "sim.TestHasteDoesNotFloodNoisyMachines", stall, []patch{
			{"feeding.allowance.spend", `a.fullAt > v.Now.Add(allowanceSpan)`, `false`},
		}},
	}...)
}
