package mutants

// What an idle node leaves undone must start again in time.
func init() {
	const loss, writes = "datagram.TestTheFirstLossOnARestingPathIsRepairedSoonAndEndsTheRest", "datagram.TestWritesEndARestAtOnce"
	table = append(table, []mutant{
		{"idle/a_loss_ends_a_rest", loss, unitTest, []patch{{"datagram.sender.acknowledge", `now + restAfterLoss`, `0`}}},
		{"idle/a_resting_log_is_repeated", loss, unitTest, []patch{{"datagram.repairer.sendSmall", `priority != Urgent {
			r.repeats`, `false {
			r.repeats`}}},
		{"idle/writes_end_a_rest", writes, unitTest, []patch{{"datagram.sender.isResting", ` && s.sounder.carried < restingBytes`, ``}}},
		{"idle/old_repeats_hold_up_no_new_one", writes, unitTest, []patch{{"datagram.repairer.setResting", `r.isResting && !isResting`, `false`}}},
		{"idle/clients_wake_the_canary", "node.TestTheCanaryRunsOnlyWhileClientsDo", unitTest, []patch{{"node.turnstile.pass", `t.alarm.Ring()`, ``}}},
	}...)
}
