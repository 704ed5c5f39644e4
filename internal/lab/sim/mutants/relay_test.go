package mutants

// These are the guards that keep a connection's commands in order on their way through the edge.
func init() {
	const test = "relay.TestCommandsTakeEffectOnceAndInOrder"
	table = append(table, []mutant{
		{"relay/trapped_reads_fail", test, unitTest, []patch{
			{"relay.Relay.move", `trapped && c.Kind.reads()`, `trapped && false`},
		}},
		{"relay/tidying_spares_a_line_that_owes", "relay.TestTidyClosesOnlyALineThatNothingNeeds", unitTest, []patch{
			{"relay.Relay.Tidy", `r.line.owed() > 0`, `false`},
		}},
		{"relay/tidying_spares_a_watch", "relay.TestTidyClosesOnlyALineThatNothingNeeds", unitTest, []patch{
			{"relay.Relay.Tidy", `r.transaction.watching`, `false`},
		}},
		{"relay/a_write_waits_for_leading_reads", test, unitTest, []patch{
			{"relay.Relay.mustWait", `r.line.quickReads > 0`, `false`},
		}},
		{"relay/nothing_is_sent_behind_a_watch", test, unitTest, []patch{
			{"relay.Relay.mustWait", `onLine[len(onLine)-1].Kind == Watch`, `false`},
		}},
		{"relay/no_write_follows_an_overdue_one", "relay.TestNoNewWriteIsSentInALongOutage", unitTest, []patch{
			{"relay.Relay.mustWait", `r.hasOverdueWrite()`, `false`},
		}},
		{"relay/a_watch_that_timed_out_has_failed", test, unitTest, []patch{
			{"relay.Relay.expireFrom", `r.move(true)`, ``},
		}},
		{"relay/lost_writes_are_in_doubt", test, unitTest, []patch{
			{"relay.Relay.Lost", `r.move(true)`, `r.move(false)`},
		}},
		{"relay/unknown_writes_are_settled", test, unitTest, []patch{
			{"relay.Command.isSettled", ` && !c.inDoubt`, ``},
		}},
		{"relay/a_forbidden_write_stays_in_doubt", test, unitTest, []patch{
			{"relay.Relay.forbidsWriteInDoubt", `return c.isForbidden`, `return false`},
		}},
		{"relay/a_forbidden_step_leaves_its_exec_in_doubt", test, unitTest, []patch{
			{"relay.Relay.firstBeyondSteps", `c.Kind != Step`, `true`},
		}},
		{"relay/nothing_passes_a_lone_command", test, unitTest, []patch{
			{"relay.Relay.Add", `r.pipelinedAt = now`, ``},
		}},
		{"relay/a_line_is_drained_before_it_is_left", test, unitTest, []patch{
			{"relay.Relay.send", `r.line.owed() > 0`, `false`},
		}},
		{"relay/a_new_line_takes_all_that_waited", "relay.TestALineThatOpensAstrayTakesAllThatWaitedForIt", unitTest, []patch{
			{"relay.Relay.send", `r.line.rests = false`, `r.line.rests, r.line.fresh = false, false`},
		}},
		{"relay/a_watch_is_not_lost", test, unitTest, []patch{
			{"relay.transaction.replay", `t.watching`, `false`},
		}},
		{"relay/steps_are_replayed", test, unitTest, []patch{
			{"relay.transaction.addStep", `t.steps = append(t.steps, wire)`, ``},
		}},
		{"relay/refused_writes_are_not_sent", test, unitTest, []patch{
			{"relay.Relay.refuseWrites", `c.disarm()`, ``},
		}},
	}...)
}
