package mutants

func init() { table = append(table, founding...) }

// founding has the guards of init, restore and member. The first two must fall to random
// seeds alone.
var founding = []mutant{
	{"founding/seeds/id_names_the_members", "sim.TestOperatorSeeds", fork, []patch{
		{"admin.charter.id", `slices.Values(c.Members)`, `slices.Values(c.Members[:0])`},
	}},
	{"founding/seeds/empty_node_is_choosy", "sim.TestOperatorSeeds", noProgress, []patch{
		{"founding.Entrant.isRunning", ` && p.Is(wire.Leased)`, ` && p.Report().Released > 0`},
	}},

	{"founding/all_founders", "sim.TestOfTwoInitsThatShareANodeOneFormsACluster", fork, []patch{
		{"founding.Missing", `ballot.Round > 0`, `true`},
	}},
	{"founding/edited_file", "sim.TestInitWithAnEditedFileDoesNotFinishAnother", fork, []patch{
		{"admin.charter.isNamedBy", `c.id(id) == id`, `true`},
	}},
	{"founding/id_names_the_backup", "sim.TestAnInterruptedRestoreIsFinishedOnlyByItself", wrongAnswer, []patch{
		{"admin.charter.id", `random, c.Backup)`, `random, "")`},
	}},
	{"founding/not_from_a_running_cluster", "sim.TestInitDoesNotTakeANodeThatARunningClusterCalls", fork, []patch{
		{"founding.Entrant.CheckUncalled", `now < *e.callsUntil.Of(p)`, `false`},
	}},
	{"founding/not_from_a_cluster_without_leases", "sim.TestRestoreDoesNotTakeANodeThatAClusterWithoutLeasesCalls", fork, []patch{
		{"founding.Entrant.NoteCaller", `report.Lead.Ballot.Round > 0`, `report.Flags.Has(wire.Leased)`},
	}},
	{"founding/not_from_one_caller", "sim.TestRestoreDoesNotTakeANodeThatTheFirstVoterBackCalls", fork, []patch{
		{"founding.Entrant.CheckUncalled", `len(callers) == 0`, `len(callers) < 2`},
	}},
	{"founding/not_from_a_namesake", "sim.TestRestoreDoesNotTakeANodeThatTheNamesakeOfAFounderCalls", fork, []patch{
		{"founding.Entrant.NoteCaller", `from != nil`, `from != nil && from.Peer == m.From`},
	}},
	{"founding/callers_are_remembered", "sim.TestRestoreDoesNotTakeANodeThatAClusterHasJustCalled", fork, []patch{
		{"founding.Entrant.CheckUncalled", `now < *e.callsUntil.Of(p)`, `!p.IsSilent() && now < *e.callsUntil.Of(p)`},
	}},
	{"founding/listens_first", "sim.TestFoundingDoesNotTakeANodeThatHasOnlyJustStarted", fork, []patch{
		{"founding.Entrant.CheckListened", `now < awake.Start.Add(minListening)`, `false`},
	}},
	{"founding/refusal_is_not_hidden", "sim.TestARefusalIsNotHiddenByANodeThatHasOnlyJustStarted", wrongAnswer, []patch{
		{"admin.Client.foundEmpty", `return again`, `return again || err != nil`},
	}},
	{"founding/not_from_a_refused_caller", "sim.TestRestoreDoesNotTakeANodeThatTurnsItsCallersAway", fork, []patch{
		{"founding.Entrant.CheckUncalled", `now < c.until`, `false`},
	}},
	{"founding/refused_stranger", "transport.TestOnlyAStartedNodeOfTheClusterCountsAsRefused", unitTest, []patch{
		{"transport.Transport.welcome", ` && h.Cluster == t.opts.Cluster`, ``},
	}},
	{"founding/refused_unstarted", "transport.TestOnlyAStartedNodeOfTheClusterCountsAsRefused", unitTest, []patch{
		{"transport.Transport.welcome", ` && !h.Unstarted`, ``},
	}},
	{"founding/on_disk", "sim.TestAClusterWaitsUntilItsFoundersHaveSavedIt", timing, []patch{
		{"replica.Replica.diskFlags", ` && !r.disk.founding`, ``},
	}},
	{"founding/founder_is_whole_after_a_crash", "sim.TestAnInterruptedRestoreIsFinishedOnlyByItself", noProgress, []patch{
		{"replica.New", `if !r.started() {`, `if false {`},
	}},
	{"founding/joins_only_a_running_cluster", "sim.TestAnEmptyNodeJoinsNoClusterThatHasStopped", wrongAnswer, []patch{
		{"founding.Entrant.isRunning", ` && p.Is(wire.Leased)`, ``},
	}},
	{"founding/copies_only_from_its_file", "sim.TestAnEmptyNodeCopiesOnlyNodesInItsFile", wrongAnswer, []patch{
		{"founding.Entrant.MayCopy", ` && e.inFile(p.Node)`, ``},
	}},
	{"founding/two_running_clusters", "sim.TestAnEmptyNodeWaitsIfItsFileNamesTwoRunningClusters", wrongAnswer, []patch{
		{"founding.Entrant.clusterToJoin", `if cluster != 0 {`, `if false {`},
	}},
	{"founding/snapshot_of_the_chosen_cluster", "sim.TestASnapshotOfAnUnexpectedClusterIsDiscarded", wrongAnswer, []patch{
		{"founding.Entrant.Expects", `c.Cluster == e.cluster && `, ``},
	}},
	{"founding/snapshot_of_a_started_cluster", "sim.TestASnapshotOfAnUnexpectedClusterIsDiscarded", wrongAnswer, []patch{
		{"founding.Entrant.Expects", ` && c.Ballot.Round > 0`, ``},
	}},
	{"founding/promotion_names_the_incarnation", "sim.TestANameThatIsAddedAgainIsNotPromotedForItsLastProcess", wrongAnswer, []patch{
		{"replica.Replica.Promote", `p.Incarnation != members[i].Incarnation`, `false`},
	}},
	{"founding/late_join", "sim.TestALateJoinDoesNotReviveARemovedProcess", wrongAnswer, []patch{
		{"roster.View.withJoin", `v.Version >= j.Before`, `false`},
	}},
	{"founding/late_order", "sim.TestALateRemovalSparesANodeThatWasAddedAgain", wrongAnswer, []patch{
		{"admin.order.ifCurrent", ` && s.MembersVersion == o.Base`, ``},
	}},
	{"founding/node_checks_the_charter", "admin.TestANodeIsFoundedOnlyOnTheCharterThatItsIDNames", unitTest, []patch{
		{"admin.order.founders", `!o.isNamedBy(o.ID)`, `false`},
	}},
	{"founding/survey_keeps_to_one_cluster", "admin.TestASurveyKeepsToOneCluster", unitTest, []patch{
		{"admin.Survey.isForeign", `n.ClusterID != s.id`, `false`},
	}},
	{"founding/removal_is_saved_first", "sim.TestARemovalIsOnDiskWhenItsCommandReturns", noProgress, []patch{
		{"admin.Survey.membersAreSaved", `!leader.MembersUnsaved`, `true`},
	}},
	{"founding/repeated_removal_waits", "sim.TestARemovalIsOnDiskWhenARepeatFindsNoMember", noProgress, []patch{
		{"admin.Client.Remove", `!s.membersAreSaved()`, `asked && !s.membersAreSaved()`},
	}},
	{"founding/removal_waits_for_a_backup", "sim.TestALeaderIsRemovedJustAfterARestart", noProgress, []patch{
		{"admin.Client.handOver", `pending("%s leads, and knows`, `fmt.Errorf("%s leads, and knows`},
	}},
	{"founding/promotion_is_saved_first", "sim.TestAPromotionIsOnDiskWhenItsCommandReturns", noProgress, []patch{
		{"admin.Client.Promote", `!s.membersAreSaved()`, `false`},
	}},
	{"founding/follower_shows_the_promotion", "admin.TestAnAddEndsWithoutTheLeadersStatusOnceItIsSaved", unitTest, []patch{
		{"admin.Client.Promote", `m.Voter && s.node`, `s.node`},
	}},
	{"founding/follower_saw_the_promotion_saved", "admin.TestAnAddEndsWithoutTheLeadersStatusOnceItIsSaved", unitTest, []patch{
		{"admin.Survey.aVoterSawMembersSaved", `!n.MembersUnsaved`, `true`},
	}},
	{"founding/new_voter_has_a_whole_disk", "sim.TestANewVotersDiskCountsInARestartWithoutATrial", noProgress, []patch{
		{"replica.Replica.Promote", `|wire.WholeDisk`, ``},
	}},
	{"founding/ready_once_whole_on_disk", "sim.TestAReadyVotersDiskCountsInARestart", noProgress, []patch{
		{"replica.Replica.unready", `!r.disk.wholeSaved`, `false`},
	}},
	{"founding/reader_saves_that_it_is_whole", "sim.TestANewVotersDiskCountsInARestartWithoutATrial", noProgress, []patch{
		{"replica.Replica.diskFlags", `r.disk.wholeSaved`, `true`},
	}},
}
