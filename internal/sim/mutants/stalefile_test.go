package mutants

// These guards let a restart pass over the stale voters of a cluster file, and no others.
func init() {
	const model = "roster.TestNoRestartPassesOverAVoterOfToday"
	table = append(table, []mutant{
		{"R14/passes_over_stale_voters", "sim.TestR14RestartGoesOnBesideRemovedVoters", noProgress, []patch{
			{"replica.Replica.awaitedNewcomers", ` || r.mayPassOver(unheard)`, ``},
		}},
		{"R14/passes_over_no_reader", "sim.TestR14OldDisksWaitWithAFileThatIsOneVoterBehind", fork, []patch{
			{"replica.Replica.mayPassOver", `; isReader {`, `; isReader && false {`},
		}},
		{"R14/passing_over_is_for_one_view", "sim.TestR14PromiseThatPassesOverANodeEndsAtItsAddition", fork, []patch{
			{"paxos.Recovery.Tail", `isOutdated(usable, view)`, `false`},
		}},
		{"R14/earlier_releases_grew_freely", "sim.TestR14DisksOfAnEarlierReleasePassOverNobody", fork, []patch{
			{"replica.Replica.mayPassOver", `r.disk.guarded && `, ``},
		}},
		{"R14/known_voters_are_no_minority", model, unitTest, []patch{
			{"roster.View.CannotHaveGrown", `minority(len(file)+1)`, `minority(len(file))`},
		}},
		{"R14/removed_voters_may_return", "roster.TestWhichFilesARestartPassesOver", unitTest, []patch{
			{"roster.View.CannotHaveGrown", `unknown > v.Majority()`, `unknown < 0`},
		}},
		{"R14/file_may_be_stale_and_behind", "sim.TestR15ClusterDoesNotGrowBehindAVotersBack", fork, []patch{
			{"roster.View.CannotHaveGrown", `fresh < v.Majority()`, `fresh <= v.Majority()`},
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
