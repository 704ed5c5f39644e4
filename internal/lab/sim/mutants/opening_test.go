package mutants

// These guards let a recovery go past the opening of one that never started, and past no other.
func init() {
	table = append(table, []mutant{
		{"R14/unstarted_opening_is_left_out", "sim.TestR14ARepeatedRecoveryKeepsAWriteThatAReturnedVoterHas", wrongAnswer, []patch{
			{"recovery.Seal.seal", `s.lastVote(o.Founders, chosen)`, `s.log.Highest()`},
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
			{"recovery.Seal.lastVote", `!slices.ContainsFunc(starters, isAbsent)`, `len(starters) > 0`},
		}},
		{"R14/displaced_writes_are_counted", "sim.TestR14TheOperatorIsToldOfDisplacedWrites", wrongAnswer, []patch{
			{"replica.Replica.displacedWrites", `r.displaced += len(writes)`, ``},
		}},
	}...)
}
