package mutants

// These are the guards that keep a transaction from running without its watch, and that spare the innocent.
func init() {
	const (
		outlives = "cluster.TestATransactionDoesNotOutliveTheConnectionOfItsWatch"
		onlyOne  = "cluster.TestALostWatchStopsOnlyTheFirstTransactionOfALaterConnection"
		ended    = "cluster.TestAWatchThatHasEndedOrNotChangedStopsNobody"
		waits    = "cluster.TestANewConnectionsTransactionWaitsForAWatchThatIsInUse/node"
		resent   = "cluster.TestAWatchedExecThatIsSentAgainElsewhereNeverRunsUnwatched"
		judged   = "kv.TestAnHeirIsJudgedAlikeAfterARestart"
		strays   = "kv.TestOnlyAFewTransactionsOnOtherKeysAreStopped"
		flood    = "kv.TestLostWatchesDoNotUseUpTheAccountAndStillStopTheirHeirs"
		apart    = "kv.TestAUserWithAnothersLabelTouchesNoneOfItsWatches"
		forged   = "server.TestAForgedLabelConcernsNoOtherUser"
		silent   = "cluster.TestASilentLibrarysFirstTransactionIsStoppedWhateverItsKeysAndAddress"
		merged   = "kv.TestASilentLibrarysHeirHasNoCountEvenIfItsWatchWasMerged"
		failed   = "cluster.TestTheTransactionAfterAFailedWatchGetsAnError"
		keptTime = "server.TestAKeptTimeIsNotTakenForAStepOfAnotherTransaction"
	)
	for _, m := range []struct {
		name, test string
		patch      patch
	}{
		{"a_hang-up_leaves_the_watch", outlives + "/close/node", patch{"server.conn.loseWatches", `!c.hasQuit`, `false`}},
		{"the_last_try_stops_an_heir", judged, patch{"kv.heirsClaim.fateBy", ` && h.try < LastTry`, ``}},
		{"strays_have_a_limit", strays, patch{"kv.heirsClaim.fateBy", `strays >= limit`, `strays >= 2*limit`}},
		{"the_limit_is_only_for_strays", strays, patch{"kv.heirsClaim.fateBy", `!isNamed && (h.own`, `(h.own`}},
		{"a_hang-up_may_be_on_its_way", strays, patch{"kv.heirsClaim.fateBy", ` && h.try >= SettledTry`, ``}},
		{"a_silent_node_vouches_for_no_watch", outlives + "/crash/node", patch{"server.conn.inherited", ` && !peer.Silent`, ``}},
		{"a_node_that_is_heard_does", "cluster.TestAChangedWatchThatIsKeptOpenStopsNoTransactionOnOtherKeys/node", patch{"server.conn.inherited", `!peer.Silent`, `peer.Silent`}},
		{"a_later_UNWATCH_spares_no_EXEC", outlives + "/close/node", patch{"server.inheritance.disclaim", `max(i.heirship, disclaimed)`, `judged`}},
		{"an_edge_says_whose_a_line_is", outlives + "/crash/edge", patch{"edge.newLane", `l.relay.Introduce = c.introduce`, ``}},
		{"an_edge_gives_the_address", onlyOne + "/edge", patch{"edge.conn.introduce", `from.Addr() != to.Addr()`, `from == to`}},
		{"an_edge_gives_the_age", onlyOne + "/edge", patch{"server.conn.latestOpening", `+c.watcher.extraAge`, ``}},
		{"only_an_edges_first_EXEC_inherits", onlyOne + "/edge", patch{"relay.transaction.note", `c.Kind == ExecWrite && !c.isKept`, `false`}},
		{"only_a_nodes_first_EXEC_inherits", onlyOne + "/node", patch{"server.conn.retryContested", `c.watcher.heirship = judged`, ``}},
		{"an_older_connection_is_no_heir", judged, patch{"kv.op.judgeHeir", `first.source.Date > h.Date`, `false`}},
		{"an_unknown_date_spares_nobody", judged, patch{"kv.op.judgeHeir", `h.Date != 0 && `, ``}},
		{"a_flush_is_a_change", judged, patch{"kv.op.hasChanged", `m.watchTable.flushed`, `0*m.watchTable.flushed`}},
		{"expiry_is_a_change", judged, patch{"kv.op.hasChanged", ` || o.passedWatchedDeadline(w, i) != 0`, ` || i < 0`}},
		{"the_label_is_saved", judged, patch{"kv.loadWatchTable", `sources[slot]`, `sources[0]`}},
		{"QUIT_ends_a_watch", ended + "/node", patch{"server.conn.loseWatches", `!c.hasQuit`, `true`}},
		{"QUIT_ends_a_watch_at_an_edge", ended + "/edge", patch{"edge.conn.endWatch", `c.lane.relay.AddUnwatch()`, ``}},
		{"nothing_passes_a_contested_EXEC", waits, patch{"sequence.Queue.joinsRun", `q.commands[q.started-1].place().EndsRun`, `false`}},
		{"a_contested_EXEC_keeps_its_token", waits, patch{"kv.op.callOnce", ` || o.isContested()`, ``}},
		{"a_contested_EXEC_keeps_its_watch", waits, patch{"kv.guardedOp.Settle", ` && !o.isContested()`, ``}},
		{"lost_watches_are_merged", flood, patch{"kv.loseOp.Order", `table.accounts[first.owner] > MaxWatchBytes/2`, `false`}},
		{"merged_watches_count_as_changed", flood, patch{"kv.op.hasChanged", `len(l.watches[0].keys) == 0`, `false`}},
		{"the_oldest_watch_is_blamed", "kv.TestUsersWhoShareALabelDoNotForkTheNodes", patch{"kv.op.judgeHeir", ` && first.slot < cause.slot`, ``}},
		{"an_heir_has_only_its_own_users_watches", apart, patch{"kv.heirsClaim.judges", `case !h.hasOwner:`, `case true:`}},
		{"each_user_has_its_own_strays", apart, patch{"kv.heirsClaim.tally", `!h.hasOwner`, `true`}},
		{"only_a_users_own_watches_merge", apart, patch{"kv.loseOp.lostKin", `>= version.OwnedWatches`, `> version.Build.Newest`}},
		{"a_node_says_whose_an_heir_is", forged, patch{"server.conn.withKin", `WithKin(command, p.owner`, `WithKin(command, 0`}},
		{"a_forged_label_is_refused", forged, patch{"server.conn.statesLabelOfAnother", `Unmap().Is6()`, `Is4In6()`}},
		{"deadlines_are_recalled", judged, patch{"kv.Machine.Reload", `m.recallWatchedDeadlines()`, ``}},
		{"the_search_is_estimated", "kv.TestAFirstExecsSearchIsInItsEstimateAndReadsNoKey", patch{"kv.quote.Estimate", `o.heir != nil`, `false`}},
		{"a_silent_heir_names_every_key", silent + "/half-open/node", patch{"kv.op.judgeHeir", `f.label == silentLabel || `, ``}},
		{"an_edge_says_who_is_silent", silent + "/close/edge", patch{"relay.Relay.NoteSilent", `Wire: wireSilent`, `Wire: wirePing`}},
		{"an_edge_says_so_on_each_line", silent + "/close/edge", patch{"relay.Relay.preamble", `r.isSilent`, `false`}},
		{"a_silent_heirs_read_is_judged", silent + "/close/node", patch{"server.conn.mayHaveLostWatch", `== heir`, `== disclaimed`}},
		{"a_read_is_no_stray", "kv.TestLogsOfUsersWhoseLabelsCollideHaveOneResult", patch{"kv.heirsClaim.judges", `case h.onlyReads:`, `case false:`}},
		{"a_read_spares_no_write", silent + "/close/node", patch{"server.conn.retryContested", `case p.isHeirsRead:`, `case false:`}},
		{"silence_is_saved", merged, patch{"kv.loadSources", `>= sourceSize`, `> sourceSize`}},
		{"silence_outlasts_a_merge", merged, patch{"kv.loseOp.Order", ` || l.watches[0].source.isSilent`, ``}},
		{"a_failed_watch_gives_no_null", failed + "/node", patch{"redisconn.LastWatch.CheckNull", `w.isConfirmed`, `true`}},
		{"nor_does_it_at_an_edge", failed + "/edge", patch{"edge.request.followWatch", `err != nil && `, `err != nil && len(r.reply) == 0 && `}},
		{"labels_need_the_level", "kv.TestNoWatchHasALabelBelowItsFeatureLevel", patch{"kv.Machine.Label", `m.Level() < version.LostWatches`, `version.LostWatches == 0`}},
		{"a_watched_token_is_marked", resent + "/node", patch{"redisconn.guardOf", `return Unwatched, errPlainToken`, `return Watched, nil`}},
		{"a_refused_copy_is_not_null", "server.TestAWatchedExecThatIsSentAgainNeverRunsUnwatched", patch{"server.pending.isRefusedWatchedExec", `!p.once && `, ``}},
		{"a_step_is_no_kept_time", keptTime, patch{"server.localSteps.hasKeptTime", ` && found`, ` && (found || count > 0)`}},
		{"a_kept_time_is_no_step", keptTime, patch{"kv.FitsTransaction", `!endsWithMarkedTime(replies)`, `len(replies) >= 0`}},
	} {
		table = append(table, mutant{"watch/" + m.name, m.test, unitTest, []patch{m.patch}})
	}
	table = append(table, mutant{"work/an_overdraft_is_brief", "kv.TestOneUsersUnderestimatedCommandsDelayOthersLittle",
		unitTest, []patch{{"kv.op.maxLead", `return maxCommandLead`, `return maxScriptLead`}}})
	table = append(table, mutant{"edge/an_unsubscribe_catches_up_with_its_packet", "cluster.TestAnUnsubscribeAtAnEdgeDeliversWhatItsOwnPacketHasPublished",
		unitTest, []patch{{"edge.listening.noteRelayed", `l.feed.caughtUpAt = 0`, ``}}})
}
