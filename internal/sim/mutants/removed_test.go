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
		{"removed/recovery_waits_for_a_caller", "sim.TestR15ARecoveryWaitsForAListedCaller", fork, []patch{
			{"replica.Replica.mayRestart", `r.awaitsListedCaller()`, `false`},
		}},
		{"removed/restart_heeds_a_claim", "sim.TestR15AnOldDiskDoesNotGoOnAloneWhileReturnedNamesCall", fork, []patch{
			{"replica.Replica.mayBeOutgrown", `r.lacksClaimedSlots()`, `false`},
		}},
		{"removed/a_lost_era_has_no_say", "sim.TestR15ARemovalThatARecoveryUndidUnsettlesNobody", noProgress, []patch{
			{"replica.Replica.noteShutOut", `!r.inEraOf(report.Lead.Ballot)`, `false`},
		}},
		{"removed/dismissal_needs_later_members", "sim.TestR15ALateDismissalSparesANameThatWasAddedAgain", noProgress, []patch{
			{"replica.Replica.noteShutOut", `report.MembersVersion <= r.chosen.view.Version`, `false`},
		}},
	}...)
}
