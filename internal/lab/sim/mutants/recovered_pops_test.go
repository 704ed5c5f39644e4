package mutants

// These are the guards that bring a pop its element after a recovery, and its reply where nothing can be forfeited.
func init() {
	const kept = "relay.TestAPopKeepsItsReplyThroughARecovery"
	const barred = "relay.TestAPopEndsBehindAWriteThatCannotBeForfeited"
	table = append(table, []mutant{
		{"relay/a_pop_follows_a_recovery", kept, unitTest, []patch{
			{"relay.Relay.LogChanged", `c.IsPop &&`, `false &&`},
		}},
		{"relay/a_pop_follows_no_restore", kept, unitTest, []patch{
			{"relay.Relay.LogChanged", ` && isSameCluster`, ``},
		}},
		{"relay/a_tagged_pop_follows_a_recovery", "edge.TestAPopInDoubtFollowsARecovery", unitTest, []patch{
			{"edge.request.isPopInDoubt", `r.logChanges != before`, `false`},
		}},
		{"logid/a_pop_follows_a_recovery", "client.TestAPopInDoubtFollowsARecovery", unitTest, []patch{
			{"client.call.followLog", `k.isStillWanted != nil`, `false`},
		}},
		{"relay/a_barred_pop_ends", barred, unitTest, []patch{
			{"relay.Relay.isBarred", `r.queue[:index+1]`, `r.queue[index:index+1]`},
		}},
		{"relay/a_hang_up_answers_all", barred, unitTest, []patch{
			{"relay.Relay.look", `r.giveUpAll()`, ``},
		}},
		{"relay/a_hang_up_sends_its_replies", "edge.TestHangingUpLosesNoReply", unitTest, []patch{
			{"edge.lane.HangUp", `go c.stopBetweenPipelines()`, `c.kill()`},
		}},
	}...)
}
