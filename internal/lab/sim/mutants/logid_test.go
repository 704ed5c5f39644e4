package mutants

// These are the guards that keep an edge or a Go client to one log.
func init() {
	const (
		followed = "logid.TestWhichLogIsFollowed"
		lone     = "logid.TestALoneNodeIsUsedOnlyOnEvidence"
		needless = "logid.TestTheWordMovesNoClientNeedlessly"
		parted   = "logid.TestAnOldSideThatHasPassedThePositionIsNeverUsed"
		behind   = "logid.TestANodeThatComesBackBehindIsNeverUsed"
		left     = "logid.TestAnOldSideThatIsInUseIsLeftForGood"
	)
	table = append(table, []mutant{
		{"logid/another_cluster_is_refused", "client.TestANodeOfAnotherClusterIsNotUsed", unitTest, []patch{
			{"client.conn.awaitAdmission", `err == nil`, `true`},
		}},
		{"logid/only_a_lease_proves_a_log", followed, unitTest, []patch{
			{"logid.Choice.admit", `, !claim.IsLeased:`, `:`},
		}},
		{"logid/no_earlier_era", followed, unitTest, []patch{
			{"logid.Choice.admit", `claim.Era < c.current.Era`, `false`},
		}},
		{"logid/only_its_own_eras", followed, unitTest, []patch{
			{"logid.Choice.admit", `claim.Cluster != c.current.Cluster, `, ``},
		}},
		{"logid/only_the_name_that_is_wanted", lone, unitTest, []patch{
			{"logid.Choice.Judge", `claim.Name != w.Name`, `false`},
		}},
		{"logid/a_lone_node_needs_evidence", lone, unitTest, []patch{
			{"logid.claims.isMeant", `claim.Name == w.Name && `, ``},
		}},
		{"logid/a_name_proves_no_restored_cluster", lone, unitTest, []patch{
			{"logid.claims.isMeant", `claim.isRestored()`, `false`},
		}},
		{"logid/a_name_proves_no_namesake", lone, unitTest, []patch{
			{"logid.claims.isMeant", `w.isMajority(len(w.Addresses)-shared)`, `false`},
		}},
		{"logid/half_needs_its_namesakes", "logid.TestHalfOfTheListIsEvidenceOnlyBesideItsNamesakes", unitTest, []patch{
			{"logid.claims.isMeant", `all.countNamed(claim.Name) == len(w.Addresses)`, `true`},
		}},
		{"logid/no_other_writes", parted, unitTest, []patch{{"logid.witness.judge", `w.trail.differs(claim.Trail)`, `false`}}},
		{"logid/no_recovery_with_other_writes", parted, unitTest, []patch{{"logid.Choice.admit", `c.witness.trail.differs(claim.Trail)`, `false`}}},
		{"logid/the_word_means_no_new_cluster", needless, unitTest, []patch{{"logid.Choice.mayStartOver", `claim.isRestored()`, `true`}}},
		{"logid/no_nameless_node", "logid.TestANamelessNodeIsUsedOnlyWhereNoOtherIs", unitTest, []patch{
			{"logid.Choice.JudgeNameless", `return errNameless`, `return nil`},
		}},
		{"logid/a_restore_needs_a_fresh_word", "logid.TestTheWordLapses", unitTest, []patch{
			{"logid.Choice.mayStartOver", `waited >= wordLasts`, `false`},
		}},
		{"logid/the_old_one_has_time_to_answer", needless, unitTest, []patch{
			{"logid.Choice.mayStartOver", `waited < answerTime`, `false`},
		}},
		{"logid/not_while_the_old_one_serves", needless, unitTest, []patch{
			{"logid.Choice.admit", `c.wordAt = time.Time{}`, ``},
		}},
		{"logid/only_the_same_name", needless, unitTest, []patch{
			{"logid.Choice.mayStartOver", `claim.Name == c.current.Name`, `true`},
		}},
		{"logid/only_a_restore_that_serves", needless, unitTest, []patch{
			{"logid.Choice.mayStartOver", `claim.IsLeased && `, ``},
		}},
		{"logid/only_a_restore_that_the_list_means", needless, unitTest, []patch{
			{"logid.Choice.mayStartOver", `claim.Cluster == c.successor(w)`, `true`},
		}},
		{"logid/a_far_node_needs_a_barrier", "server.TestANodeThatIsReadyWithoutALeaseProvesItsLogByABarrier", unitTest, []patch{
			{"server.pending.proveLog", `failure != nil`, `failure != nil && false`},
		}},
		{"logid/a_minority_yields", "logid.TestAClientThatWasOutvotedUsesNeitherCluster", unitTest, []patch{
			{"logid.Choice.countVotes", `c.standing = outvoted`, ``},
		}},
		{"logid/a_majority_is_final", "logid.TestTheChoiceOfAMajorityIsFinal", unitTest, []patch{
			{"logid.Choice.countVotes", `c.standing = confirmed`, ``},
		}},
		{"logid/no_recovery_that_is_behind", "logid.TestARecoveryThatIsBehindLeavesTheClientWithItsLog", unitTest, []patch{
			{"logid.Choice.admit", `claim.Position < c.witness.highest`, `false`},
		}},
		{"logid/a_new_connection_owes_the_highest", behind, unitTest, []patch{
			{"logid.witness.judge", `phase: entering`, `phase: inUse`},
		}},
		{"logid/a_lost_node_enters_again", "logid.TestANodeThatWasLostOwesWhatOthersToldMeanwhile", unitTest, []patch{
			{"logid.Choice.Lost", `delete(c.witness.debts, address)`, ``},
		}},
		{"logid/a_node_that_goes_back_enters_again", "logid.TestANodeThatGoesBackIsAnotherProcess", unitTest, []patch{
			{"logid.witness.judge", `claim.Position < d.told`, `false`},
		}},
		{"logid/first_claims_are_witnessed", "logid.TestAnOldSideIsNotUsedAtTheStart", unitTest, []patch{
			{"logid.Choice.keepTo", `c.witness.note(claim)`, ``},
		}},
		{"logid/a_node_in_use_must_keep_up", left, unitTest, []patch{
			{"logid.witness.judge", `!claim.IsLeased`, `true`},
		}},
		{"logid/an_old_side_cannot_pay_late", left, unitTest, []patch{
			{"logid.witness.judge", `phase: behind, position: w.highest`, `phase: behind, position: d.position`},
		}},
		{"logid/a_follower_may_lag", "logid.TestAFollowerMayLagUnderSteadyWrites", unitTest, []patch{
			{"logid.witness.judge", `claim.AskedAt.Sub(d.since) < maxLag`, `false`},
		}},
		{"logid/only_a_leased_position_counts", "logid.TestOnlyALeasedNodeIsBelieved", unitTest, []patch{
			{"logid.witness.note", `claim.IsLeased`, `true`},
		}},
		{"logid/a_refused_node_loses_its_lines", "client.TestANodeThatFallsBehindIsLeftWithItsLines", unitTest, []patch{
			{"client.conn.reconsider", `cn.cutLines()`, ``},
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
