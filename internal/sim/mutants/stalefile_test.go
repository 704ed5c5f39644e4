package mutants

// These guards let a restart pass over a removed voter in a cluster file, and no other.
func init() {
	const model = "roster.TestNoRestartPassesOverAVoterOfToday"
	table = append(table, []mutant{
		{"R14/passes_over_stale_voters", "sim.TestR14RestartGoesOnBesideARemovedVoter", noProgress, []patch{
			{"replica.Replica.awaitedNewcomers", ` || r.mayPassOver(unheard)`, ``},
		}},
		{"R14/passing_over_is_for_one_view", "sim.TestR14PromiseThatPassesOverANodeEndsAtItsAddition", fork, []patch{
			{"paxos.Recovery.Tail", `isOutdated(usable, view)`, `false`},
		}},
		{"R14/earlier_releases_grew_freely", "sim.TestR14DisksOfAnEarlierReleasePassOverNobody", fork, []patch{
			{"replica.Replica.mayPassOver", `r.disk.guarded && `, ``},
		}},
		{"R14/passes_over_no_new_name", "sim.TestR14OldDisksWaitWithAFileThatIsTwoVotersBehind", fork, []patch{
			{"roster.View.CannotHaveGrown", ` && wasRemoved(others[0])`, ``},
		}},
		{"R14/file_has_every_known_voter", "sim.TestR14OldDisksWaitWithAFileThatIsTwoVotersBehind", fork, []patch{
			{"roster.View.CannotHaveGrown", `known < len(v.Voters)`, `known < 0`},
		}},
		{"R14/passes_over_one_name", "sim.TestR14OldDisksOfRemovedVotersWait", fork, []patch{
			{"roster.View.CannotHaveGrown", `len(others) == 1`, `len(others) >= 1`},
		}},
		{"R14/few_voters_pass_over_nobody", model, unitTest, []patch{
			{"roster.View.CannotHaveGrown", `minority(len(v.Voters)) == 0`, `false`},
		}},
		{"R15/voters_know_of_growth", "sim.TestR15ClusterDoesNotGrowBehindAVotersBack", fork, []patch{
			{"replica.Replica.checkInformed", `len(uninformed) == 0`, `len(uninformed) >= 0`},
		}},
		{"R15/one_promotion_is_missed_at_most", model, unitTest, []patch{
			{"roster.Tenures.Uninformed", `saved(node) < last.Promoted`, `false`},
		}},
		{"R15/informed_voters_stay", model, unitTest, []patch{
			{"roster.Tenures.Uninformed", `informed <= minority(len(after))`, `informed < 0`},
		}},
	}...)
}
