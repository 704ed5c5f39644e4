package mutants

// These are the guards of notifications.
func init() {
	const (
		snapshot = "sim.TestR28ASnapshotCutsSubscribersAndEmptiesCaches"
		moves    = "sim.TestR28ASubscriberMovesToANodeThatIsAheadOrBehind"
		rights   = "server.TestRightsCoverChannels"
	)
	table = append(table, []mutant{
		{"R28/a_message_waits_for_its_turn", "sim.TestR28AMessageWaitsForTheWritesBeforeIt", wrongAnswer, []patch{
			{"kv.parser.parseOp", `o.findScripts(forScripts)`, `o.findScripts(forScripts)
				if o.command.Publishes() { o.ownNews(); o.news.messages = o.news.messages.With("", messageOf(o.args)); last := &p.machine.stream.last; *last++; p.machine.addNotice(o.news, nil, false, false); *last-- }`},
		}},
		{"R28/a_snapshot_is_a_gap", snapshot, wrongAnswer, []patch{
			{"kv.Machine.reloadNotices", `Gap: true`, `Gap: false`},
		}},
		{"R28/a_real_snapshot_is_a_gap", "cluster.TestASubscriberGetsNothingFromBeyondASnapshot", failure{"message from beyond", `got .*later`}, []patch{
			{"kv.Machine.reloadNotices", `Gap: true`, `Gap: false`},
		}},
		{"R28/a_gap_cuts_subscribers", snapshot, wrongAnswer, []patch{
			{"notify.Hub.cutSubscribers", `l.interests.Subscribed()`, `false`},
		}},
		{"R28/a_gap_empties_caches", snapshot, wrongAnswer, []patch{
			{"notify.Hub.dispatch", `n.Gap || n.Flushed`, `n.Flushed`},
		}},
		{"R28/a_gap_ends_the_history", snapshot, wrongAnswer, []patch{
			{"notify.Hub.dispatch", `h.history.skipThrough(n.Position)`, ``},
		}},
		{"R28/a_move_loses_nothing", moves, wrongAnswer, []patch{
			{"notify.Listener.Resume", `range missed`, `range missed[:0]`},
		}},
		{"R28/a_move_repeats_nothing", moves, wrongAnswer, []patch{
			{"notify.Listener.Resume", `l.after = after`, `l.after = 0`},
		}},
		{"R28/a_mark_never_goes_back", moves, wrongAnswer, []patch{
			{"notify.Listener.mark", `max(l.hub.position, l.after)`, `l.hub.position`},
		}},
		{"R28/the_history_knows_what_it_forgot", "sim.TestR28ASubscriberCannotGoOnFromWhatIsForgotten", wrongAnswer, []patch{
			{"notify.history.add", `h.after = oldest.Position`, ``},
		}},
		{"R28/a_read_has_seen_only_what_has_run", "sim.TestR28AMessageWaitsForTheWritesBeforeIt", wrongAnswer, []patch{
			{"notify.tracked.invalidate", `n.Position <= r.seen`, `n.Position <= r.seen+1`},
		}},
		{"R28/a_full_queue_is_a_gap", "kv.TestNoticesThatNobodyTakesBecomeAGap", unitTest, []patch{
			{"notice.Queue.Add", `Gap: true`, `Gap: false`},
		}},
		{"R28/no_reply_outlives_its_invalidation", "server.TestAnInvalidationThatPassesAReplyIsRepeatedBehindIt", unitTest, []patch{
			{"notify.reads.note", `k.invalidations++`, ``},
		}},
		{"R28/no_reply_outlives_a_flush", "server.TestAnInvalidationThatPassesAReplyIsRepeatedBehindIt", unitTest, []patch{
			{"notify.reads.note", `r.flushes++`, ``},
		}},
		{"R28/an_evicted_key_is_invalidated", "server.TestTrackedKeysAreBounded", unitTest, []patch{
			{"notify.trackedShard.evictAny", `!r.isGone()`, `false`},
		}},
		{"R28/a_scripts_groups_are_tracked", "server.TestAScriptsUndeclaredKeysAreTracked", unitTest, []patch{
			{"notify.Session.sendInvalidation", ` || roster.IsWholeGroup(p.Name)`, ` || roster.IsWholeGroup(nil)`},
		}},
		{"R28/a_group_tells_only_of_readable_keys", "server.TestAScriptsUndeclaredKeysAreTracked", unitTest, []patch{
			{"notify.tracked.invalidate", `!mayRead(r.listener.user, changed)`, `false`},
		}},
		{"R28/an_invalidated_key_is_tracked_again", "notify.TestAKeyIsTrackedAheadOnlyUntilItIsInvalidated", unitTest, []patch{
			{"notify.reads.isUntracked", `k.trackedAt != k.invalidations+r.flushes+1`, `k.trackedAt == 0`},
		}},
		{"R28/an_edge_drops_what_is_not_marked", "edge.TestAFeedPassesOnOnlyWholeCommands", unitTest, []patch{
			{"edge.feed.lose", `f.dropUnmarked()`, ``},
		}},
		{"R28/a_new_node_empties_caches", "edge.TestAFeedPassesOnOnlyWholeCommands", unitTest, []patch{
			{"edge.feed.takeOver", `if f.started {`, `if false {`},
		}},
		{"R28/events_keep_to_the_rights", rights, unitTest, []patch{
			{"notify.Hub.publish", ` || !mayHear(l.user, message)`, ``},
			{"notify.topics.match", `wants(user, message)`, `wants(user, message) || true`},
		}},
		{"R28/events_keep_to_the_rights_on_a_channel", "notify.TestAnEventsChannelShowsOnlyTheUsersKeys", unitTest, []patch{
			{"notify.Hub.publish", ` || !mayHear(l.user, message)`, ``},
		}},
		{"R28/broadcasts_keep_to_the_rights", rights, unitTest, []patch{
			{"notify.Hub.invalidate", ` && mayRead(l.user, key)`, ``},
		}},
		{"R28/tracked_keys_keep_to_the_rights", rights, unitTest, []patch{
			{"notify.Listener.track", `mayRead(l.user, key)`, `true`},
		}},
	}...)
}
