package mutants

// These are the guards that notice a fork, and those that keep the check from doing harm.
func init() {
	table = append(table, []mutant{
		{"R21/logs_are_compared", "sim.TestR21NodeReturnsAfterAMajorityWasRolledBack", wrongAnswer, []patch{
			{"replica.Replica.logsDiffer", `return `, `return false && `},
		}},
		{"R21/forked_peers_are_ignored", "sim.TestR21ForkedNodeThatHearsNoMajorityAnswersNothing", wrongAnswer, []patch{
			{"replica.Replica.Step", `!r.isForked(p, m)`, `(!r.isForked(p, m) || true)`},
			{"replica.Replica.feeds", `p.fork != nil`, `false`},
		}},
		{"R21/forked_voter_is_absent", "sim.TestR21RecoveryGoesOnWithoutAForkedVoter/five", noProgress, []patch{
			{"replica.Replica.absentVoters", `hasForked(p)`, `false`},
		}},
		{"R21/streams_are_compared", "sim.TestR21Upgrade/finds_an_old_fork", wrongAnswer, []patch{
			{"replica.Replica.noteOutcome", `r.cfg.Machine.StreamHash()`, `0`},
		}},
		{"R21/values_are_compared", "sim.TestR21NodeWithAnotherValueStops", wrongAnswer, []patch{
			{"replica.Replica.noteOutcome", `xxh3.Hash(m.Value)`, `0`},
		}},
		{"R21/compared_at_each_tick", "sim.TestR21NodeWithAnotherValueStops/at_the_next_tick", wrongAnswer, []patch{
			{"replica.Replica.noteOutcome", `s.footprint.Landmark`, `false`},
		}},
		{"R21/compared_at_each_start", "sim.TestR21NodeWithAnotherStreamStopsBeforeItAnswers", wrongAnswer, []patch{
			{"replica.Replica.noteOutcome", `e.Join != nil`, `false`},
		}},
		{"R21/lease_ends_at_once", "sim.TestR21VoterWithALeaseChoosesAnotherWrite", wrongAnswer, []patch{
			{"replica.Replica.stopForFork", `r.holder.HandBack(r.now.Mono)`, ``},
		}},
		{"R21/majority_agrees_on_the_log", "sim.TestR21NoNodeStopsUnlessAMajorityAgrees/logs", fork, []patch{
			{"replica.Replica.isForked", `!r.logsDiffer(p.fork.log, from.fork.log)`, `true`},
		}},
		{"R21/majority_agrees_on_the_result", "sim.TestR21NoNodeStopsUnlessAMajorityAgrees/results", fork, []patch{
			{"replica.Replica.compareOutcomes", `p.outcome == theirs`, `p.otherResult`},
		}},
		{"R21/majority_has_joined", "sim.TestR21ForkedVoterStaysUntilTheOthersHaveRestarted", noProgress, []patch{
			{"replica.Replica.compareOutcomes", `p.is(wire.HasJoined)`, `true`},
		}},
		{"R21/old_entries_are_not_hashed", "sim.TestR21Upgrade/stops_no_healthy_node", fork, []patch{
			{"replica.Replica.noteOutcome", `e.Author == 0`, `false`},
		}},
		{"R21/later_voters_outvote", "sim.TestR21OldDiskThatWentOnAloneStopsWhenItMeetsTheCluster", wrongAnswer, []patch{
			{"replica.Replica.isOutgrownBy", `return renewed`, `return false && renewed`},
		}},
		{"R21/earlier_voters_do_not", "sim.TestR21OldDiskOfAReplacedVoterGivesWay", fork, []patch{
			{"replica.Replica.isOutgrownBy", `f.report.MembersVersion > r.chosen.view.Version`, `true`},
		}},
		{"R21/one_old_disk_stops_no_majority", "sim.TestR21OldDiskThatChangedItsMembersStopsNoMajority", fork, []patch{
			{"replica.Replica.stopIfOutgrown", `r.chosen.view.Majority()`, `1`},
		}},
		{"R21/copies_break_no_tie", "sim.TestR21SnapshotBreaksNoTie", fork, []patch{
			{"replica.Replica.flags", `r.isDisputed()`, `false`},
		}},
		{"R21/eras_may_differ", "sim.TestR14VoterReturnsAfterAForcedRecovery", fork, []patch{
			{"replica.Replica.isForked", `!r.lead.Ballot.Era.SameLog(m.Log.Era)`, `false`},
		}},
	}...)
}
