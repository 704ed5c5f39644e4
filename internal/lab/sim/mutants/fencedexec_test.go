package mutants

// The guards of the transaction with which an import from Redis writes.
func init() {
	table = append(table, []mutant{
		{"import/transactions_are_fenced", "kv.TestAFencedTransactionRunsWholeOrNotAtAll", unitTest, []patch{
			{"kv.execFenced", `o.passFence(); err != nil`, `o.passFence(); err != nil && err != errFenced`},
		}},
		{"import/failed_step_undoes_all", "kv.TestAFencedTransactionRunsWholeOrNotAtAll", unitTest, []patch{
			{"kv.runSteps", `c.op.command.IsExecFenced()`, `false`},
		}},
		{"import/spare_keys_are_private", "server.TestAnImportMayUseOnlyItsOwnSpareKeys", unitTest, []patch{
			{"server.conn.permitFencedSteps", `kv.SparePrefix(c.user.Name)`, `kv.SparePrefix(c.user.Name)[:4]`},
		}},
	}...)
}
