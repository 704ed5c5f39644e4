package mutants

// These are the guards against a watched transaction that never succeeds.
func init() {
	table = append(table, []mutant{
		{"contention/writes_wait", "sim.TestATransactionOnABusyKeySucceedsInTheEnd", noProgress, []patch{
			{"kv.quote.Estimate", `q.findTurn()`, ``},
		}},
	}...)
}
