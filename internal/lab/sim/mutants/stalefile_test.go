package mutants

// These guards keep old disks from restarting behind the back of a cluster that has grown.
func init() {
	table = append(table, []mutant{
		{"R14/removed_name_is_awaited", "sim.TestR14OldDisksWaitForANameThatTheyTakeForRemoved", fork, []patch{
			{"restart.Judge.unknownVoters", `IsRetired`, `Has`},
		}},
		{"R14/passing_over_is_for_one_view", "sim.TestR14AFileIsJudgedAgainAfterAChangeInTheTail", fork, []patch{
			{"paxos.Recovery.Tail", `isOutdated(r.promises, view)`, `false`},
		}},
		{"R14/removed_voter_need_not_promise_again", "sim.TestR14RestartGoesOnPastARemovalInTheTail", noProgress, []patch{
			{"paxos.isOutdated", `m.Voter && `, `(m.Voter || true) && `},
		}},
		{"R15/voters_know_of_growth", "sim.TestR15ClusterDoesNotGrowBehindAVotersBack", fork, []patch{
			{"replica.Replica.checkInformed", `len(uninformed) == 0`, `len(uninformed) >= 0`},
		}},
	}...)
}
