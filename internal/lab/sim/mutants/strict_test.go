package mutants

// These are the guards that keep a strict connection's writes from passing one that did not run.
func init() {
	table = append(table, []mutant{
		{"strict/refusals_never_end", "server.TestAStrictConnectionTakesNoWriteAfterARefusal", unitTest, []patch{
			{"sequence.Queue.beginRefusing", `q.strict`, `false`},
		}},
		{"strict/a_failed_write_is_a_refusal", "server.TestAStrictConnectionTakesNoWriteAfterAnUnknownOne", unitTest, []patch{
			{"sequence.Queue.Add", `p.strict = q.strict`, ``},
		}},
		{"strict/a_forbidden_write_is_a_refusal", "server.TestAStrictConnectionTakesNoWriteAfterAForbiddenOne", unitTest, []patch{
			{"server.conn.noteScreened", `r.once || `, ``},
		}},
		{"strict/a_forbidden_step_is_a_refusal", "server.TestAStrictConnectionTakesNoWriteAfterAForbiddenOne", unitTest, []patch{
			{"server.conn.noteScreened", ` || c.multi.IsOpen()`, ``},
		}},
		{"strict/an_outgrown_write_uses_its_token", "server.TestAStrictWriteThatOutgrewItsAllowanceNeverRunsLater", unitTest, []patch{
			{"kv.op.callOnce", ` && !o.retry.final`, ``},
		}},
		{"strict/the_log_takes_every_final_token", "server.TestAStrictWriteThatMetFullTokensNeverRunsLater", unitTest, []patch{
			{"kv.op.admitOnce", `!r.final && `, ``},
		}},
		{"strict/origins_bound_final_tokens", "sim.TestAnOriginRefusesFinalWritesWhileTokensAreFull", unitTest, []patch{
			{"kv.op.originRefusal", `!o.retry.final`, `true`},
		}},
	}...)
}
