package mutants

// A reader with chosen slots that a restart has lost stops the voters, and no other reader does (R21).
func init() {
	const stops = "sim.TestR21AReaderStopsVotersThatHaveLostItsWrites/"
	const stray = "sim.TestR21AStrayReaderStopsNoCluster/"
	const unit = "fork.TestOnlyAReaderThatPartsAtARestartStopsAVoter"
	table = append(table, []mutant{
		{"R21/restart/a_reader_stops_the_voters", stops + "hot_copies", wrongAnswer, []patch{
			{"fork.Restarts.Judge", `own.partsAt(&restart, other)`, `false`},
		}},
		{"R21/restart/a_signature_counts_as_membership", "sim.TestR21AReaderThatWasAddedAfterTheCopiesStopsTheVoters/hot_copies", wrongAnswer, []patch{
			{"replica.judgeSignedLoss", `mayJudge && `, `false && mayJudge && `},
		}},
		{"R21/restart/a_stranger_needs_a_signature", "sim.TestR21AForgedSignatureStopsNoVoterThatHasRestarted", noProgress, []patch{
			{"replica.judgeSignedLoss", `r.signer.HasForgotten(m, proof, own)`, `true`},
		}},
		{"R21/restart/an_accepted_loss_holds_up_no_restart", "sim.TestR21TheLossOfAChangeOfMembersCanBeAcceptedWhileItsWitnessRuns", noProgress, []patch{
			{"fork.Log.HasGivenUp", `return isKept && `, `return false && isKept && `},
		}},
		{"R21/restart/a_reader_saves_what_is_chosen", stops + "hot_copies", wrongAnswer, []patch{
			{"fork.Restarts.RecordAtReader", `rs.noted = chosen`, ``},
		}},
		{"R21/restart/a_reader_waits_for_its_proof", "sim.TestR21AReaderWithOtherMembersKeepsItsWritesUntilItsProofHasArrived", wrongAnswer, []patch{
			{"fork.Rival.MayAwaitProof", `lease.Longest`, `0*lease.Longest`},
		}},
		{"R21/restart/is_saved", stops + "another_restart", wrongAnswer, []patch{
			{"fork.NewRestarts", `open: saved`, ``},
		}},
		{"R21/restart/stays_chosen", stops + "cold_copies", noProgress, []patch{
			{"fork.Restarts.Record", `min(restart.Slot, chosen)`, `0*restart.Slot`},
		}},
		{"R21/restart/a_reader_waits_to_be_heard", "sim.TestR21AReaderKeepsItsWritesUntilTheVotersHaveHeardOfThem", wrongAnswer, []patch{
			{"fork.Rival.Hears", `!slices.Contains(r.report.Silent, node)`, `!slices.Contains(r.report.Silent[:0], node)`},
		}},
		{"R21/restart/a_reader_that_followed_has_no_say", stray + "it_has_followed_the_restart", noProgress, []patch{
			{"fork.Restarts.Review", `own.Shares(logOf(reader), restart.Slot)`, `false`},
		}},
		{"R21/restart/other_voters_end_the_doubt", stray + "the_voters_have_changed", noProgress, []patch{
			{"fork.Log.mayHaveLost", `hasSameVoters &&`, `(hasSameVoters || true) &&`},
		}},
		{"R21/restart/only_this_history_counts", unit, unitTest, []patch{
			{"fork.Log.partsAt", `isSameBefore &&`, `(isSameBefore || true) &&`},
		}},
		{"R21/restart/an_accepted_loss_is_over", unit, unitTest, []patch{
			{"fork.Log.mayHaveLost", `!isAccepted`, `(!isAccepted || true)`},
		}},
	}...)
}
