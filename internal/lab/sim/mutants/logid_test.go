package mutants

// These are the guards that keep an edge or a Go client to one log.
func init() {
	const followed = "logid.TestWhichLogIsFollowed"
	table = append(table, []mutant{
		{"logid/another_cluster_is_refused", "client.TestANodeOfAnotherClusterIsNotUsed", unitTest, []patch{
			{"client.conn.awaitAdmission", `err == nil`, `true`},
		}},
		{"logid/only_a_lease_proves_a_log", followed, unitTest, []patch{
			{"logid.Choice.mayFollow", `!claim.IsLeased`, `false`},
		}},
		{"logid/no_earlier_era", followed, unitTest, []patch{
			{"logid.Choice.mayFollow", `!c.isProven`, `true`},
		}},
		{"logid/only_a_restored_cluster", followed, unitTest, []patch{
			{"logid.Choice.mayFollow", `!claim.isRestored(), `, ``},
		}},
		{"logid/only_the_same_name", followed, unitTest, []patch{
			{"logid.Choice.mayFollow", `claim.Name != c.current.Name, `, ``},
		}},
		{"logid/not_while_the_old_one_serves", followed, unitTest, []patch{
			{"logid.Choice.Judge", `c.servedAt = now`, ``},
		}},
		{"logid/a_far_node_needs_a_barrier", "server.TestANodeThatIsReadyWithoutALeaseProvesItsLogByABarrier", unitTest, []patch{
			{"server.pending.proveLog", `failure != nil`, `failure != nil && false`},
		}},
		{"logid/never_back", "logid.TestAClientNeverGoesBack", unitTest, []patch{
			{"logid.Choice.Judge", `c.left = append(c.left, c.current.Cluster)`, ``},
		}},
		{"logid/a_minority_yields", "logid.TestTheChoiceOfAMinorityYieldsToMoreNodes", unitTest, []patch{
			{"logid.Choice.isOutvotedBy", `2*c.backers > listed`, `true`},
		}},
		{"logid/a_majority_is_final", "logid.TestTheChoiceOfAMajorityIsFinal", unitTest, []patch{
			{"logid.Choice.isOutvotedBy", `2*c.backers > listed`, `false`},
		}},
		{"logid/no_vote_undoes_a_restore", "logid.TestMoreNodesDoNotUndoARestore", unitTest, []patch{
			{"logid.Choice.isOutvotedBy", ` || slices.Contains(c.left, claim.Cluster)`, ``},
		}},
		{"logid/a_call_in_doubt_stays", "client.TestAWriteInDoubtIsNotSentToAnotherLog", unitTest, []patch{
			{"client.call.followLog", `k.inDoubt || `, ``},
		}},
		{"logid/a_line_in_doubt_stays", "edge.TestAWriteInDoubtIsNotSentToAnotherLog", unitTest, []patch{
			{"edge.lane.followLog", `l.relay.LogChanged(l.conn.upstream.HasSameClusterAs(l.logChanges))`, ``},
		}},
		{"logid/a_subscriber_ends", "edge.TestASubscriberEndsWithItsLog", unitTest, []patch{
			{"edge.feed.followLog", `changes != f.logChanges`, `false`},
		}},
	}...)
}
