package mutants

// The guards that shut out a removed node, and those that keep a real member from being shut out.
func init() {
	table = append(table, []mutant{
		{"removed/is_not_heard", "sim.TestR15ARemovedNameGetsNothingAndChangesNothing", noProgress, []patch{
			{"replica.Replica.Step", `r.turnsAway(m)`, `r.turnsAway(m) && false`},
		}},
		{"removed/passes_nothing_on", "sim.TestR15ARemovedNameGetsNothingAndChangesNothing", noProgress, []patch{
			{"replica.Replica.turnsAway", `r.shutsOut(m.Via)`, `false`},
		}},
		{"removed/file_counts_only_in_doubt", "sim.TestR15ARemovedNameGetsNothingAndChangesNothing", wrongAnswer, []patch{
			{"replica.Replica.mayHaveReturned", `inDoubt && r.isInFileNow(node)`, `inDoubt || r.isInFileNow(node)`},
		}},
		{"removed/is_sent_nothing", "sim.TestR15TheLogStopsFlowingToARemovedNode", wrongAnswer, []patch{
			{"replica.Replica.sendVia", `r.shutsOut(to.Node)`, `false`},
		}},
		{"removed/is_told", "sim.TestR15ANodeThatWasAwayLearnsOfItsRemoval", noProgress, []patch{
			{"replica.Replica.onReport", `report.Flags.Has(wire.ShutsOut)`, `false`},
		}},
		{"removed/may_have_returned", "sim.TestR15AnOldDiskHearsANameThatWasAddedAgain", noProgress, []patch{
			{"replica.Replica.mayHaveReturned", `inDoubt && r.isInFileNow(node)`, `inDoubt && false`},
		}},
		{"R15/doubt_outlasts_a_relayed_majority", "sim.TestR15ACorrectedFileEndsALockOut", noProgress, []patch{
			{"replica.Replica.noteQuorum", `r.awake > p.heardAlone+silence`, `false`},
		}},
		{"removed/restart_waits_for_a_caller", "sim.TestR15ARestartWaitsForAListedCaller", fork, []patch{
			{"replica.Replica.mayRestart", `r.awaitsListedCaller()`, `false`},
		}},
		{"removed/dismissal_needs_later_members", "sim.TestR15ALateDismissalSparesANameThatWasAddedAgain", noProgress, []patch{
			{"replica.Replica.noteShutOut", `report.MembersVersion <= r.chosen.view.Version`, `false`},
		}},
	}...)
}
