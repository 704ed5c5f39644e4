package mutants

// leaseBeforeComparing lets a node that has started use its grants at once.
var leaseBeforeComparing = patch{"replica.Replica.updatePermit", `!r.answers()`, `false`}

// These are the guards that notice a fork, and those that keep the check from doing harm.
func init() {
	table = append(table, []mutant{
		{"R21/logs_are_compared", "sim.TestR21NodeReturnsAfterAMajorityWasRolledBack", wrongAnswer, []patch{
			{"fork.Log.Differ", `return `, `return false && `},
		}},
		{"R21/forked_peers_are_ignored", "sim.TestR21ReadersOfAnOldDiskStopNoVoter/proofs", wrongAnswer, []patch{
			{"replica.Replica.Step", `!r.isForked(p, m)`, `(!r.isForked(p, m) || true)`},
		}},
		{"R21/forked_voter_is_absent", "sim.TestR21RecoveryGoesOnWithoutAForkedVoter/five", wrongAnswer, []patch{
			{"restart.Judge.absentVoters", `p.Fork != nil`, `false`},
		}},
		{"R21/streams_are_compared", "sim.TestR21Upgrade/finds_an_old_fork", wrongAnswer, []patch{
			{"agreement.Tally.Note", `mix(changes, stream)`, `changes`},
		}},
		{"R21/values_are_compared", "sim.TestR21NodeWithAnotherValueStops", wrongAnswer, []patch{
			{"agreement.HashChanges", `xxh3.Hash(m.Value)`, `0`},
		}},
		{"R21/compared_under_load", "sim.TestR21NodeStopsSoonUnderLoad", wrongAnswer, []patch{
			{"agreement.Tally.SlotToCompare", `slot % sparseStep`, `0`},
		}},
		{"R21/voters_are_asked_alike", "sim.TestR21NodeStopsSoonUnderLoad", wrongAnswer, []patch{
			{"agreement.Tally.SlotToCompare", `now < t.doubtUntil`, `false`},
		}},
		{"R21/doubt_moves_on", "sim.TestR21DoubtMovesOnToLaterSlots", wrongAnswer, []patch{
			{"agreement.Tally.doubt", `theirs.Slot != t.doubted`, `true`},
		}},
		{"R21/lease_ends_at_once", "sim.TestR21VoterWithALeaseChoosesAnotherWrite", wrongAnswer, []patch{
			{"replica.Replica.stopForFork", `handBack(r)`, ``},
		}},
		{"R21/majority_agrees_on_the_log", "sim.TestR21NoNodeStopsUnlessAMajorityAgrees/logs", fork, []patch{
			{"fork.Rival.RunsWith", `!own.Differ(r.log, other.log)`, `true`},
		}},
		{"R21/majority_agrees_on_the_result", "sim.TestR21NoNodeStopsUnlessAMajorityAgrees/results", fork, []patch{
			{"agreement.Tally.doubt", `v.outcome == theirs`, `v.hasDiffered`},
		}},
		{"R21/majority_has_joined", "sim.TestR21ForkedVoterStaysUntilTheOthersHaveRestarted", noProgress, []patch{
			{"agreement.Tally.isOutvotedBy", `!voter.Flags.Has(wire.HasJoined)`, `false`},
		}},
		{"R21/old_entries_are_not_hashed", "sim.TestR21Upgrade/stops_no_healthy_node", noProgress, []patch{
			{"replica.slot.forApplier", `migrate.IsHashed(e)`, `true`},
		}},
		{"R21/copies_break_no_tie", "sim.TestR21SnapshotBreaksNoTie", wrongAnswer, []patch{
			{"replica.Replica.flags", `r.tally.IsDisputed()`, `false`},
		}},
		{"R21/copies_count_once", "sim.TestR21EarlySnapshotStopsNoHealthyVoter/at_once", fork, []patch{
			{"agreement.Tally.hasMajority", `slices.Contains(sources, source)`, `slices.Contains(sources[:0], source)`},
		}},
		{"R21/source_is_saved", "sim.TestR21EarlySnapshotStopsNoHealthyVoter/after_a_restart", fork, []patch{
			{"replica.Replica.startFrom", `cmp.Or(c.Source, r.self.Node)`, `r.self.Node`},
		}},
		{"R21/source_is_named_at_an_upgrade", "sim.TestR21EarlySnapshotStopsNoHealthyVoter/after_an_upgrade", fork, []patch{
			{"replica.New", `c.Source == ""`, `false`},
		}},
		{"R21/majority_confirms_a_copy", "sim.TestR21ConfirmedCopyCounts", wrongAnswer, []patch{
			{"agreement.Tally.confirms", `t.hasMajority(vouches)`, `false`},
		}},
		{"R21/all_voters_confirm_a_copy", "sim.TestR21CopiesCountOnceAllVotersAgree", wrongAnswer, []patch{
			{"agreement.Tally.confirms", `t.count(sides) == len(t.voters)`, `false`},
		}},
		{"R21/copies_are_audited", "sim.TestR21CopyOfAValueAlteredWithoutATraceStopsNoHealthyVoter", fork, []patch{
			{"agreement.Tally.compareAudits", `t.verdict(voter.Node).audit == own`, `true`},
		}},
		{"R21/audit_covers_the_outcome", "sim.TestR21AuditConfirmsNoCopyWithAnotherOutcome", fork, []patch{
			{"agreement.Tally.AuditedFor", `mix(hash, t.audits.result)`, `hash`},
		}},
		{"R21/later_fork_spoils_no_audit", "sim.TestR21VoterThatForksDuringAnAuditStopsAfterIt", wrongAnswer, []patch{
			{"agreement.Tally.compareAudits", `t.verdict(voter.Node).audit == own`, `t.agrees(voter) && t.verdict(voter.Node).audit == own`},
		}},
		{"R21/audit_has_a_source", "sim.TestR21AuditKnowsTheSourceOfEachResult", fork, []patch{
			{"agreement.Tally.Compare", `own := t.OutcomeAt(g.Outcome.Slot)`, `t.verdict(from).audit = g.Audit; own := t.OutcomeAt(g.Outcome.Slot)`},
		}},
		{"R21/audit_reports_a_difference", "sim.TestR21CopyOfAValueAlteredWithoutATraceStopsNoHealthyVoter", wrongAnswer, []patch{
			{"agreement.Tally.compareAudits", `theirs != own`, `false`},
		}},
		{"R21/audits_are_of_one_slot", "sim.TestR21CopyIsConfirmedUnderLoadByALaterAudit", noProgress, []patch{
			{"replica.Replica.Settle", `!r.disk.audit`, `true`},
		}},
		{"R21/audit_is_repeated", "sim.TestR21CopyIsConfirmedUnderLoadByALaterAudit", noProgress, []patch{
			{"agreement.Tally.WantsAudit", `now < t.audits.repeatAt`, `t.audits.asked > 0`},
		}},
		{"R21/compared_before_a_lease", "sim.TestR21NodeAnswersNothingBeforeItIsCompared/read", wrongAnswer, []patch{leaseBeforeComparing}},
		{"R21/compared_before_a_logged_read", "sim.TestR21NodeAnswersNothingBeforeItIsCompared/read_through_the_log", wrongAnswer, []patch{
			{"replica.Replica.readThroughLog", `!r.answers()`, `false`},
		}},
		{"R21/compared_before_a_write", "sim.TestR21NodeAnswersNothingBeforeItIsCompared/write", wrongAnswer, []patch{
			{"replica.Replica.Submit", `!r.answers()`, `false`},
		}},
		{"R21/old_agreement_is_void", "sim.TestR21SnapshotBreaksNoTie", wrongAnswer, []patch{
			{"agreement.Tally.sidesWithThisNode", `v.outcome.Slot >= d.Slot`, `true`},
		}},
		{"R21/eras_may_differ", "sim.TestR14VoterReturnsAfterAForcedRecovery", fork, []patch{
			{"replica.Replica.isForked", `!r.inEraOf(wire.Ballot{Era: m.Log.Era})`, `false`},
		}},
	}...)
}
