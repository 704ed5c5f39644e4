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
		{"R15/doubt_outlasts_a_relayed_majority", "sim.TestR15ACorrectedFileEndsALockOutIfTheLogComesLate", noProgress, []patch{
			{"replica.Replica.noteQuorum", `r.awake > p.heardAlone+silence`, `false`},
		}},
		{"removed/recovery_waits_for_a_caller", "sim.TestR15ARecoveryWaitsForAListedCaller", fork, []patch{
			{"replica.Replica.mayRestart", `r.awaitsListedCaller()`, `false`},
		}},
		{"removed/restart_heeds_a_claim", "sim.TestR15AnOldDiskDoesNotGoOnAloneWhileReturnedNamesCall", fork, []patch{
			{"replica.Replica.mayBeOutgrown", `r.lacksClaimedSlots()`, `false`},
		}},
		{"removed/later_voters_silence_an_old_disk", "sim.TestR15AnOldDiskThatWentOnAloneYieldsToReturnedNames", wrongAnswer, []patch{
			{"replica.Replica.turnsAway", `r.noteLaterVoter(m, report)`, ``},
		}},
		{"removed/later_voters_silence_a_recovered_disk", "sim.TestR15AnOldDiskThatWasRecoveredYieldsToReturnedNames", wrongAnswer, []patch{
			{"replica.Replica.turnsAway", `r.noteLaterVoter(m, report)`, ``},
		}},
		{"removed/silence_lasts", "sim.TestR15AnOldDiskThatWentOnAloneYieldsToReturnedNames", wrongAnswer, []patch{
			{"replica.Replica.Submit", ` || r.isSuperseded()`, ``},
		}},
		{"removed/silenced_voter_grants_nothing", "sim.TestR15ASilencedVoterKeepsItsDataAndServesNoReader", wrongAnswer, []patch{
			{"replica.Replica.mayGrant", `r.isSuperseded()`, `false`},
		}},
		{"removed/silenced_voter_is_no_witness", "sim.TestR15ASilencedVoterKeepsItsDataAndServesNoReader", wrongAnswer, []patch{
			{"replica.Replica.flags", ` && !r.isSuperseded()`, ``},
		}},
		{"removed/other_voters_count_too", "sim.TestR15AReturnedNameAndANewVoterCountTogether", wrongAnswer, []patch{
			{"replica.Replica.countLaterVoters", `r.servesLaterMembers(report)`, `r.servesLaterMembers(report) && false`},
		}},
		{"removed/silencing_takes_a_majority", "sim.TestR15OneRemovedKeySilencesNoMajority", noProgress, []patch{
			{"replica.Replica.noteLaterVoter", `r.chosen.view.Majority()`, `1`},
		}},
		{"removed/one_key_counts_once", "sim.TestR15OneRemovedKeySilencesNoMajority", noProgress, []patch{
			{"replica.Replica.noteLaterVoter", `r.shutsOut(m.Via)`, `false`},
		}},
		{"removed/one_voter_counts_once", "sim.TestR15OneOldDiskHeardTwiceSilencesNoMajority", noProgress, []patch{
			{"replica.Replica.noteLaterVoter", `laterVoter{node: m.From.Node, heard: r.awake}`, `laterVoter{node: speaker, heard: r.awake}`},
		}},
		{"removed/relayed_word_counts", "sim.TestR15AnOldDiskYieldsToVotersBehindAReturnedName", wrongAnswer, []patch{
			{"replica.Replica.turnsAway", `r.answerRelayed(m)`, ``},
		}},
		{"removed/members_are_told_to_a_silent_fork", "sim.TestR15AnOldDiskYieldsToVotersBehindAReturnedName", wrongAnswer, []patch{
			{"replica.Replica.membersVersion", `!slices.ContainsFunc(r.peers, hasParted)`, `r.nearest(hasParted) == nil`},
		}},
		{"removed/answer_takes_the_detour", "sim.TestR15AnOldDiskYieldsToReturnedNamesBehindAReader", wrongAnswer, []patch{
			{"replica.Replica.tellOfRemoval", `via == r.self.Node`, `true`},
		}},
		{"removed/answers_do_not_bounce", "sim.TestR15AReportDoesNotBounceThroughARemovedRelay", noProgress, []patch{
			{"replica.Replica.answerRelayed", `!r.logsDiffer(m.Log, r.chosenLog())`, `false`},
		}},
		{"removed/an_old_disk_is_answered", "sim.TestR14AnOldDiskWaitsForVotersBehindARemovedRelay", fork, []patch{
			{"replica.Replica.answerRelayed", `!mayBeOld`, `(!mayBeOld || true)`},
		}},
		{"removed/a_lost_era_has_no_say", "sim.TestR15ARemovalThatARecoveryUndidUnsettlesNobody", noProgress, []patch{
			{"replica.Replica.noteShutOut", `!r.inEraOf(report.Lead.Ballot)`, `false`},
		}},
		{"removed/dismissal_needs_later_members", "sim.TestR15ALateDismissalSparesANameThatWasAddedAgain", noProgress, []patch{
			{"replica.Replica.noteShutOut", `report.MembersVersion <= r.chosen.view.Version`, `false`},
		}},
	}...)
}
