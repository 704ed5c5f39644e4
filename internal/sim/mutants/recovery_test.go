package mutants

func init() { table = append(table, recoveryMutants...) }

// withoutProof sets data aside on hearing of any era that may lack it, as the first release did.
var withoutProof = patch{"replica.Replica.meet", `report.Flags.Has(wire.Prevails)`, `!r.mayFollow(&own, ballot)`}

var recoveryMutants = []mutant{
	{"R14/failed_recovery_by_seeds", "sim.TestRecoverySeeds", wrongAnswer, []patch{withoutProof}},
	{"R14/set_aside_takes_proof", "sim.TestR14ForcedBallotThatNobodyHeardIsUndone", wrongAnswer, []patch{withoutProof}},
	{"R14/failed_recovery_is_undone", "sim.TestR14ForcedBallotThatNobodyHeardIsUndone", noProgress, []patch{
		{"replica.Replica.onBeat", `r.overtake()`, ``},
	}},
	{"R14/proposal_binds", "sim.TestR14ProposalOfAFailedRecoveryStaysInItsEra", failure{"fork", `s: (violation|the saved states of)`}, []patch{
		{"replica.Replica.unbound", `slot > b.Kept`, `false`},
	}},
	{"R14/era_has_what_it_kept", "sim.TestR14EraHasWhatItKept", failure{"fork", `s: (violation|the saved states of)`}, []patch{
		{"replica.Replica.hasKept", `r.log.Chosen() >= r.lead.Ballot.Kept`, `true`},
	}},
	{"R14/named_incarnations", "sim.TestR14OnlyTheNamedIncarnationsCount", wrongAnswer, []patch{
		{"replica.Replica.diskCounts", ` | wire.Consents`, ``},
	}},
	{"R14/attempt_takes_consent", "sim.TestR14FailedRecoveryDrawsNoVoterAway", wrongAnswer, []patch{
		{"replica.Replica.meet", `r.consents() || exists(ballot, report.Chosen)`, `true`},
	}},
	{"R14/ancestry", "replica.TestLogsAgreeAsFarAsTheirErasKeptThem", unitTest, []patch{
		{"replica.ancestry.source", `if !known`, `if !known || true`},
	}},
	{"R14/consent_lapses", "sim.TestR14ConsentLapses", wrongAnswer, []patch{
		{"replica.Replica.Recover", `+ consentSpan`, `+ time.Hour`},
	}},
	{"R14/no_grant_across_eras", "sim.TestR14NodeOfAnotherEraGetsNoLease", wrongAnswer, []patch{
		{"replica.Replica.mayGrant", `!r.inEraOf(holder.latest().Lead.Ballot)`, `false`},
	}},
	{"R14/eras_of_the_first_release", "sim.TestR14ErasOfTheFirstReleaseStayApart", fork, []patch{
		{"wire.Era.Upgraded", `e.Tag()%2 == 0`, `true`},
	}},
	{"R14/era_is_remembered", "sim.TestR14EraIsRememberedThroughAPowerCut", wrongAnswer, []patch{
		{"replica.New", `max(boot.Vote.Released, boot.Vote.Chosen)`, `boot.Vote.Released`},
	}},
	{"R14/era_is_remembered_by_seeds", "sim.TestSeedsAfterALossyRecovery", wrongAnswer, []patch{
		{"replica.New", `max(boot.Vote.Released, boot.Vote.Chosen)`, `boot.Vote.Released`},
	}},
	{"R14/witness_has_saved_its_era", "sim.TestR14NoWriteIsAcknowledgedBeforeItsEraIsSaved", timing, []patch{
		{"replica.Replica.flags", ` && r.eraIsSaved()`, ``},
	}},
	{"salvage/highest_ballot", "sim.TestSalvageKeepsWhatTheShorterLogAcknowledged", wrongAnswer, []patch{
		{"replica.Merge", `e.Ballot.Compare(merged.Entries[i].Ballot) > 0`, `false`},
	}},
	// Any one of these three guards is enough.
	{"R14/recover_during_a_snapshot", "sim.TestR14RecoverWaitsForASnapshot", noProgress, []patch{
		{"replica.Replica.force", `p.report.Chosen == r.log.Chosen()`, `true`},
		{"replica.Replica.enterEra", `r.disk.founded = true`, ``},
		{"replica.Replica.mayInstall", `r.ancestry.source(c.Ballot, c.Slot) == r.ancestry.source(own, c.Slot)`, `false`},
	}},
}

func init() {
	table = append(table, mutant{"R14/ancestors_are_told", "sim.TestR14VoterThatSleptThroughTwoRecoveriesFollows", noProgress, []patch{
		{"replica.Replica.meet", `r.ancestry.note(ancestor)`, `_ = ancestor`},
	}})
}
