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
		{"removed/file_opens_no_door", "sim.TestR15ANodeThatIsCutOffStillShutsOutARemovedName", wrongAnswer, []patch{
			{"removal.Door.Update", `!d.final && `, ``},
		}},
		{"removed/is_sent_nothing", "sim.TestR15TheLogStopsFlowingToARemovedNode", wrongAnswer, []patch{
			{"replica.Replica.sendVia", `r.shutsOut(to)`, `false`},
		}},
		{"removed/is_told", "sim.TestR15ANodeThatWasAwayLearnsOfItsRemoval", noProgress, []patch{
			{"replica.Replica.onReport", `report.Flags.Has(wire.ShutsOut)`, `false`},
		}},
		{"removed/never_returns", "sim.TestR15ANodeThatWasAwayLearnsOfItsRemoval", wrongAnswer, []patch{
			{"removal.List.CheckNew", `l.Has(node)`, `false`},
		}},
		{"removed/is_not_awaited", "sim.TestR14RestartGoesOnBesideARemovedVoter", noProgress, []patch{
			{"restart.Judge.unknownVoters", `v.Removed.IsRetired(node)`, `false`},
		}},
		{"removed/claim_holds_up_nothing", "sim.TestR15AFalseClaimHoldsUpNothing", noProgress, []patch{
			{"removal.Door.Claim", `d.final || `, ``},
		}},
		{"removed/may_have_returned_before_the_upgrade", "sim.TestR15AnOldDiskHearsANameThatWasAddedAgain", noProgress, []patch{
			{"removal.Door.Update", `d.inFile(node)`, `false`},
		}},
		{"removed/restart_heeds_a_claim", "sim.TestR15AnOldDiskDoesNotGoOnAloneWhileReturnedNamesCall/no_proofs", fork, []patch{
			{"restart.Judge.MayBeOutgrown", `j.lacksClaimedSlots(v)`, `false`},
		}},
		{"removed/answers_do_not_bounce", "sim.TestR15AReportDoesNotBounceThroughARemovedRelay", noProgress, []patch{
			{"replica.Replica.answerRelayed", `!own.IsRival(m.Log)`, `own.View == nil`},
		}},
		{"removed/an_old_disk_is_answered", "sim.TestR14AnOldDiskWaitsForVotersBehindARemovedRelay/no_secret", fork, []patch{
			{"replica.Replica.answerRelayed", `!mayBeOld`, `(!mayBeOld || true)`},
		}},
		{"removed/a_lost_era_has_no_say", "sim.TestR15ARemovalThatARecoveryUndidUnsettlesNobody", noProgress, []patch{
			{"replica.Replica.noteShutOut", `!report.Flags.Has(wire.Dismisses) || r.permit.held`, `false`},
		}},
		{"removed/dismissal_needs_later_members", "sim.TestR15ALateDismissalSparesANameThatWasAddedAgain", noProgress, []patch{
			{"replica.Replica.noteShutOut", `report.MembersVersion <= r.chosen.view.Version`, `false`},
		}},
	}...)
}
