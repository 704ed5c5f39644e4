package mutants

// These guards stop both sides of a fork if either may be the true one, and let an operator keep one.
func init() {
	const (
		replaced = "sim.TestR21AtMostOneSideServesAfterTheOldDiskWasReplaced"
		putBack  = "sim.TestR21AVotersTrueDiskDoesNotLeaveOnlyTheOldSideServing"
	)
	table = append(table, []mutant{
		{"R21/two_sides_that_serve_stop", replaced, wrongAnswer, []patch{
			{"replica.Replica.checkSignatures", `r.contest(m, b)`, ``},
		}},
		{"R21/stopped_node_answers_the_other_side", replaced, wrongAnswer, []patch{
			{"replica.Replica.Step", `r.answerStopped(m)`, ``},
		}},
		{"R21/forgetful_folder_may_be_true", putBack, wrongAnswer, []patch{
			{"fork.Log.MayBeTrue", `return l.undecided(other)`, `return nil`},
		}},
		{"R21/process_knows_the_order", "sim.TestR21ASideThatGrewFromAnOldDiskStopsNoTrueVoter", fork, []patch{
			{"fork.Log.MayBeTrue", `l.side().departure(other).First >= since`, `false`},
		}},
		{"R21/old_disks_that_rule_their_side_stop_alone", "sim.TestR21AnOldSideThatHasRestartedOftenIsNotFollowed", fork, []patch{
			{"fork.Log.MayBeTrue", `l.side().claim(other) != outgrown`, `false`},
		}},
		{"R21/removed_name_contests_nothing", "sim.TestR21ARemovedKeyMakesUpNoFork", fork, []patch{
			{"replica.Replica.contest", `r.takesWordOf(m)`, `true`},
		}},
		{"R21/removed_name_spreads_no_fork", "sim.TestR21ARemovedKeyMakesUpNoFork", fork, []patch{
			{"replica.Replica.checkSignatures", `r.takesWordOf(m)`, `true`},
		}},
		{"R21/no_side_stops_alone_for_an_earlier_release", "sim.TestR21TheClusterDoesNotStopAloneBesideAnEarlierRelease", fork, []patch{
			{"replica.Replica.contest", `len(proof.Signatures) > 0`, `false`},
		}},
		{"R21/choice_is_saved", putBack, noProgress, []patch{
			{"replica.New", `r.kept = boot.Findings.Kept`, ``},
		}},
		{"R21/choice_ends_if_both_serve", "sim.TestR21AKeptSideStopsAgainWhileTheOtherServes", wrongAnswer, []patch{
			{"replica.Replica.stopServing", `r.kept.Round + 1`, `r.kept.Round`},
		}},
		{"R21/voters_sign_for_earlier_copies", "sim.TestR15AnOldDiskYieldsToReturnedNamesWithoutASharedSecret", wrongAnswer, []patch{
			{"replica.New", `r.signer.SignForCopies(boot.NodeSecret)`, ``},
		}},
		{"R21/weaker_claim_stops_alone", "fork.TestTwoSidesThatServeReachOneVerdict", unitTest, []patch{
			{"fork.Log.Against", `own < theirs`, `false`},
		}},
		{"R21/contest_must_last", "fork.TestAContestMustLast", unitTest, []patch{
			{"fork.Contest.Note", `c.since = now`, ``},
		}},
	}...)
}
