package mutants

// These are the guards that settle a write in doubt without sending it again.
func init() {
	const newLog = "relay.TestAWriteInDoubtDoesNotPassLaterOnesInANewLog"
	const oldNodes = "relay.TestANewLogEndsAConnectionWhoseWritesCannotBeForfeited"
	table = append(table, []mutant{
		{"relay/a_new_log_forfeits_writes_in_doubt", newLog, unitTest, []patch{
			{"relay.Relay.forfeitOverdue", `forfeits...)`, `forfeits[:0]...)`},
		}},
		{"relay/nothing_is_sent_behind_a_forfeit", oldNodes, unitTest, []patch{
			{"relay.Relay.mustWait", `return !c.isForfeit`, `return false`},
		}},
		{"relay/an_unknown_forfeit_settles_nothing", oldNodes, unitTest, []patch{
			{"relay.Relay.forbidsWriteInDoubt", `c.isForfeit &&`, `false &&`},
		}},
		{"relay/an_outage_leaves_a_bounded_queue", "relay.TestAConnectionOutlastsALongOutage", unitTest, []patch{
			{"relay.Relay.look", `r.shed()`, ``},
		}},
		{"relay/a_step_has_a_deadline", "sim.TestSeedsWithAllKindsOfCommandAtAnEdge", timing, []patch{
			{"relay.Relay.giveUp", `c.finish(replyQueued, false)`, ``},
		}},
	}...)
}
