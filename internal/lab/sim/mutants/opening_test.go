package mutants

// These guards let a recovery go past the opening of one that never started, and past no other.
func init() {
	table = append(table, []mutant{
		{"R14/unstarted_opening_is_left_out", "sim.TestR14ARepeatedRecoveryKeepsAWriteThatAReturnedVoterHas", wrongAnswer, []patch{
			{"recovery.Seal.seal", `s.lastVote(o.Founders, chosen)`, `s.log.Highest(), s.committed`},
		}},
		{"R14/unstarted_plan_keeps_its_ranks", "sim.TestR14AKilledRecoveryLetsNoProposalOutrankAWrite", wrongAnswer, []patch{
			{"recovery.describe", `rankOf(e, unstarted)`, `rankOf(e, nil)`},
		}},
		{"R14/ranks_are_saved", "sim.TestR14AKilledRecoveryLetsNoProposalOutrankAWrite/after_restarts", wrongAnswer, []patch{
			{"recovery.Seal.Recall", `s.committed = c`, ``},
		}},
		{"R14/salvage_leaves_out_openings", "sim.TestSalvageKeepsAWriteBehindARecoveryThatNeverStarted", wrongAnswer, []patch{
			{"recovery.WithoutOpenings", `return entries[:end]`, `return entries`},
		}},
		{"R14/start_is_saved_first", "sim.TestR14AnOpeningThatWasChosenStays", fork, []patch{
			{"recovery.Seal.Obey", `s.beginStart()`, `s.start()`},
		}},
		{"R14/opening_counts_without_a_voter", "sim.TestR14AnOpeningThatWasChosenStays", fork, []patch{
			{"recovery.Seal.lastVote", `!slices.ContainsFunc(voters, isAbsent)`, `len(voters) > 0`},
		}},
		{"R14/opening_counts_without_a_founder", "sim.TestR14AnOpeningThatWasChosenStays", fork, []patch{
			{"recovery.Seal.lastVote", `!slices.ContainsFunc(c.Starters, isAbsent)`, `len(c.Starters) > 0`},
		}},
		{"R14/displaced_writes_are_counted", "sim.TestR14TheOperatorIsToldOfDisplacedWrites", wrongAnswer, []patch{
			{"replica.Replica.displacedWrites", `r.displaced += len(writes)`, ``},
		}},
	}...)
}
