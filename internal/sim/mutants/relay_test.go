package mutants

// These are the guards that keep a connection's commands in order through perch proxy.
func init() {
	const test = "relay.TestCommandsTakeEffectOnceAndInOrder"
	table = append(table, []mutant{
		{"proxy/trapped_reads_fail", test, unitTest, []patch{
			{"relay.Relay.move", `trapped && c.Kind.reads()`, `false`},
		}},
		{"proxy/nothing_is_sent_behind_a_watch", test, unitTest, []patch{
			{"relay.Relay.send", `r.queue[r.sent-1].Kind == Watch`, `false`},
		}},
		{"proxy/a_watch_that_timed_out_has_failed", test, unitTest, []patch{
			{"relay.Relay.giveUp", `c.Kind == Watch`, `false`},
		}},
		{"proxy/lost_writes_are_in_doubt", test, unitTest, []patch{
			{"relay.Relay.Lost", `r.move(true)`, `r.move(false)`},
		}},
		{"proxy/unknown_writes_are_settled", test, unitTest, []patch{
			{"relay.Command.isSettled", ` && !c.inDoubt`, ``},
		}},
		{"proxy/nothing_passes_a_lone_command", test, unitTest, []patch{
			{"relay.Relay.mayGoAlone", ` || len(r.queue) > 1`, ``},
			{"relay.Relay.Add", `r.pipelinedAt = now`, ``},
		}},
		{"proxy/a_line_is_drained_before_it_is_left", test, unitTest, []patch{
			{"relay.Relay.send", `r.sent+r.replayed > 0`, `false`},
		}},
		{"proxy/a_watch_is_not_lost", test, unitTest, []patch{
			{"relay.transaction.replay", `t.watching`, `false`},
		}},
		{"proxy/steps_are_replayed", test, unitTest, []patch{
			{"relay.transaction.addStep", `t.steps = append(t.steps, wire)`, ``},
		}},
		{"proxy/refused_writes_are_not_sent", test, unitTest, []patch{
			{"relay.Relay.refuseWrites", `c.disarm()`, ``},
		}},
		{"proxy/refusals_are_final", "server.TestAStrictConnectionTakesNoWriteAfterARefusal", unitTest, []patch{
			{"sequence.Queue.beginRefusing", `r.final || `, ``},
		}},
		{"proxy/a_failed_write_is_final", "server.TestAStrictConnectionTakesNoWriteAfterAnUnknownOne", unitTest, []patch{
			{"sequence.Queue.Add", `p.strict = q.refusal.final`, ``},
		}},
		{"proxy/an_outgrown_write_is_final", "server.TestAStrictWriteThatOutgrewItsAllowanceNeverRunsLater", unitTest, []patch{
			{"kv.op.run", `o.retry.final || `, ``},
		}},
		{"proxy/the_log_takes_every_final_token", "server.TestAStrictWriteThatMetFullTokensNeverRunsLater", unitTest, []patch{
			{"kv.op.orderOnce", `!r.final && `, ``},
		}},
		{"proxy/origins_bound_final_tokens", "sim.TestAnOriginRefusesFinalWritesWhileTokensAreFull", unitTest, []patch{
			{"replica.Replica.take", `estimate.Refusal != nil`, `false`},
		}},
	}...)
}
