package mutants

// These guards keep nodes whose results differ from answering, and let them answer again afterwards.
func init() {
	table = append(table, []mutant{
		{"R21/dispute_refuses_clients", "sim.TestR21NoNodeInADisputeAnswers", wrongAnswer, []patch{
			{"agreement.Tally.decide", ` && !t.IsDisputed()`, ``},
		}},
		{"R21/dispute_awaits_a_majority", "sim.TestR21NodeThatDiffersAwaitsEveryRunningVoter", wrongAnswer, []patch{
			{"agreement.Tally.decide", `t.compared && !t.IsDisputed()`, `len(t.verdicts) > 0`},
		}},
		{"R21/dispute_outlasts_silence", "sim.TestR21ADisputeOutlastsSilence", wrongAnswer, []patch{
			{"agreement.Tally.isOver", `t.voters[i].Empty`, `t.voters[i].Empty || !t.voters[i].Heard`},
		}},
		{"R21/dispute_is_saved", "sim.TestR21ADisputeOutlastsARestartOfAll", wrongAnswer, []patch{
			{"replica.New", `boot.Findings.Disputes`, `nil`},
		}},
		{"R21/only_an_audit_ends_an_audits_dispute", "sim.TestR21NoNodeInADisputeAnswers", wrongAnswer, []patch{
			{"agreement.Tally.sidesWithThisNode", `if d.ByAudit`, `if false`},
		}},
		{"R21/dispute_asks_for_an_audit", "sim.TestR21ADisputeEndsByAnAuditThatNoCopyAsksFor", noProgress, []patch{
			{"agreement.Tally.WantsAudit", `slices.ContainsFunc(t.disputes, t.lacksAudit)`, `false`},
		}},
		{"R21/removal_ends_a_dispute", "sim.TestR21RemovingOneSideEndsADispute", noProgress, []patch{
			{"agreement.Tally.isOver", `return true // It was removed.`, `return false`},
		}},
		{"R21/emptying_ends_a_dispute", "sim.TestR21EmptyingOneSideEndsADispute", noProgress, []patch{
			{"agreement.Tally.isOver", `t.voters[i].Empty`, `false`},
		}},
		{"R21/removed_node_keeps_its_data", "sim.TestR21RemovingOneSideEndsADispute", fork, []patch{
			{"replica.Replica.compareOutcomes", `r.self.IsMember()`, `true`},
		}},
		{"R21/outvoted_voter_stays_so", "sim.TestR21AVoterThatWasOutvotedStopsNobodyLater", noProgress, []patch{
			{"agreement.Tally.open", `!v.isOutvoted`, `true`},
		}},
		{"R21/copies_await_every_voter", "sim.TestR21CopiesAwaitTheVoterThatMayDiffer", wrongAnswer, []patch{
			{"agreement.Tally.hasCompared", `awaited == 0`, `awaited >= 0`},
		}},
		{"R21/copies_await_the_restart", "sim.TestR21CopiesAwaitTheVoterThatMayDiffer", wrongAnswer, []patch{
			{"agreement.Tally.hasCompared", `voter.Flags.Has(wire.HasJoined) && `, ``},
		}},
		{"R21/copy_of_a_disputed_voter_refuses", "sim.TestR21AReaderThatCopiedADisputedVoterAnswersNothing", wrongAnswer, []patch{
			{"agreement.Tally.decide", ` && !t.copiesDisputed()`, ``},
		}},
		{"R21/audit_outvotes", "sim.TestR21AnAuditOutvotesAnAlteredVoter", wrongAnswer, []patch{
			{"agreement.Tally.compareAudits", `v.audit == theirs`, `false`},
		}},
		{"R21/reader_audits_its_copy", "sim.TestR21AReaderThatCopiedAnAlteredVoterIsMendedWithIt", wrongAnswer, []patch{
			{"replica.Replica.settle", `agreement.IsAudit(&e.Write)`, `agreement.IsAudit(&e.Write) && r.self.IsVoter()`},
		}},
		{"R21/audits_are_routine", "sim.TestR21AnAlteredReaderIsMendedWithinADay", wrongAnswer, []patch{
			{"agreement.Tally.BeginAudit", `now.Add(t.cfg.Interval)`, `now.Add(100 * t.cfg.Interval)`},
		}},
		{"R21/a_start_brings_an_audit", "sim.TestR21AVoterThatWasAlteredWhileDownIsMendedWithinAnHour", wrongAnswer, []patch{
			{"agreement.Tally.WantsAudit", `t.cfg.Interval / shareAfterStart`, `t.cfg.Interval`},
		}},
		{"R21/a_slow_audit_may_end", "agreement.TestRoutineAuditsComeDailyAndLetASlowOneEnd", unitTest, []patch{
			{"agreement.Tally.isRoutineDue", `maxIntervals*t.cfg.Interval`, `t.cfg.Interval`},
		}},
	}...)
}
