package mutants

// The guard that dates a command after a freeze, and not before it.
func init() {
	table = append(table, mutant{"pause/is_noticed_before_a_command", "sim.TestAFreezeDoesNotCountAgainstTheCommandsAfterIt", noProgress, []patch{
		{"replica.Replica.noticePause", `r.cfg.Clock().Mono > r.now.Mono+silence`, `false`},
	}})
}
