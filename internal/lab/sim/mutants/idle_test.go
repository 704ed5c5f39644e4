package mutants

// What an idle node leaves undone must start again in time.
func init() {
	table = append(table, mutant{
		"idle/clients_wake_the_canary", "node.TestTheCanaryRunsOnlyWhileClientsDo", unitTest, []patch{{"node.turnstile.pass", `t.alarm.Ring()`, ``}},
	})
}
