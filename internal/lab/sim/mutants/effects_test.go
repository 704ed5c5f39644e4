package mutants

// These guards are of R39: a prefix's effects, the consumers' groups, and entering the stream at a time.
func init() {
	const (
		mirror  = "kv.TestEffectsAloneKeepAMirror"
		results = "kv.TestEffectsStateResults"
		holds   = "kv.TestAGroupHoldsBackTrimmingUpToItsCap"
		times   = "kv.TestATimeSkipsNoLaterEntryThoughTimesDoNotRise"
	)
	table = append(table, []mutant{
		{"R39/only_the_prefixes_keys", results, unitTest, []patch{
			{"effects.Entry.Append", `!isForeign(key)`, `true`},
		}},
		{"R39/no_name_that_came_and_went", results, unitTest, []patch{
			{"effects.writer.changeItems", ` && wasThere[i]`, ``},
		}},
		{"R39/no_element_that_came_and_went", results, unitTest, []patch{
			{"effects.writer.changeList", `append(pushed, show(e.value))`, `append(pushed, e.value)`},
		}},
		{"R39/an_old_element_keeps_its_name", mirror, unitTest, []patch{
			{"effects.sketch.find", `!s.runs.at(rank).isNew`, `false`},
		}},
		{"R39/no_rename_from_another_prefix", "kv.TestARenameListsOnlySoMuch", unitTest, []patch{
			{"effects.writer.rename", `isForeign(k.source), `, ``},
		}},
		{"R39/no_rename_of_what_is_overwritten", "kv.TestHugeCollectionsThatAreSwappedOrNewKeepAMirrorRight", unitTest, []patch{
			{"effects.writer.rename", `, overwritten[string(k.source)]:`, `:`},
		}},
		{"R39/no_rename_of_what_is_new", "kv.TestHugeCollectionsThatAreSwappedOrNewKeepAMirrorRight", unitTest, []patch{
			{"kv.call.noteStored", `!old.exists() && v.kind != typeString`, `false`},
		}},
		{"R39/a_deletion_ends_earlier_edits", mirror, unitTest, []patch{
			{"kv.call.noteStored", `c.notes.Clear(c.keys[i])`, ``},
		}},
		{"R39/a_push_that_puts_back_has_its_deadline", "kv.TestAPushThatPutsBackShowsItsDeadline", unitTest, []patch{
			{"kv.call.beginNotes", ` || o.restoredDeadline != 0`, ``},
		}},
		{"R39/an_entry_has_the_closed_time", mirror, unitTest, []patch{
			{"kv.Machine.addToStream", `m.ClosedTime()`, `int64(0)`},
		}},
		{"R39/a_record_has_one_era", "kv.TestEffectsBeginWithTheirLevel", unitTest, []patch{
			{"kv.Machine.addToStream", `changes = m.sealStream(changes)`, ``},
		}},
		{"R39/effects_wait_for_their_level", "kv.TestReleasedLevelsKeepTheirResults", unitTest, []patch{
			{"kv.scripts.keepsEffects", `>= version.Effects`, `>= version.Timed`},
		}},
		{"R39/a_trim_meets_the_groups_in_the_log", "kv.TestATrimOnItsWaySparesANewGroup", unitTest, []patch{
			{"kv.trim.Settle", `t.target(t.machine)`, `max(t.before, t.unlessHeld)`},
		}},
		{"R39/groups_outlast_a_restart", holds, unitTest, []patch{
			{"kv.Machine.Reload", `loadGroups(m.state)`, `groups{}`},
		}},
		{"R39/a_lost_group_holds_nothing", holds, unitTest, []patch{
			{"kv.groups.firstNeeded", `!g.isLost(first)`, `true`},
		}},
		{"R39/xinfo_waits_for_the_disk", "kv.TestXINFOWaitsUntilTheLastChangeOfAGroupIsSaved", unitTest, []patch{
			{"kv.xgroup", `m.stream.slot = m.batch.slot`, ``},
		}},
		{"R39/a_time_goes_by_the_latest_so_far", times, unitTest, []patch{
			{"kv.firstAt", `e.latest >= time`, `e.time >= time`},
		}},
		{"R39/the_latest_time_outlasts_a_restart", times, unitTest, []patch{
			{"kv.loadStream", `s.latest = e.latest`, ``},
		}},
		{"R39/a_trimmed_time_is_an_error", times, unitTest, []patch{
			{"kv.mayHaveLost", `bounds.First > 1`, `bounds.First == 0`},
		}},
		{"R39/each_prefix_needs_the_right_to_read", "server.TestEveryCommandKeepsToThePrefixes", unitTest, []patch{
			{"server.conn.permitStreams", `c.permitKeys(access.Read, prefixes)`, `c.permitKeys(access.Read, prefixes[:1])`},
		}},
		{"R39/spare_keys_are_in_no_prefix", "kv.TestAnImportsSpareKeysAreInNoPrefix", unitTest, []patch{
			{"kv.sieve.isForeign", ` || bytes.HasPrefix(key, []byte(sparePrefix))`, ``},
		}},
		{"R39/parts_of_replies_take_turns", "edge.TestFollowersWhoseRepliesFillTheMemoryTakeTurns", unitTest, []patch{
			{"edge.budget.isJammed", `-b.waiting.Load()`, ``},
		}},
		{"R39/a_line_that_waits_for_memory_is_alive", "edge.TestFollowersWhoseRepliesFillTheMemoryTakeTurns", unitTest, []patch{
			{"edge.lane.makeRoom", `l.relay.Receiving(0)`, ``},
		}},
		{"R39/a_group_is_its_creators", "server.TestAGroupIsItsCreatorsOrAnAdmins", unitTest, []patch{
			{"kv.xgroup", `g.isOthers(o.user)`, `false`},
		}},
		{"R39/only_an_admin_forces_a_group", "server.TestEveryCommandKeepsToThePrefixes", unitTest, []patch{
			{"server.conn.permit", `kv.IsForcedGroupChange(args)`, `false`},
		}},
		{"R39/no_time_among_older_entries", "kv.TestATimeAmongEntriesOfALowerLevelIsRefused", unitTest, []patch{
			{"kv.firstAt", `!before.hasEffects`, `!before.hasEffects && false`},
		}},
		{"R39/a_listing_is_beyond_the_limit_on_work", "kv.TestTheListingOfARenameHasWorkOfItsOwn", unitTest, []patch{
			{"kv.call.noteMoved", `allowance >= maxWork &&`, `false &&`},
		}},
		{"R39/listings_have_a_limit_of_their_own", "kv.TestTheListingOfARenameHasWorkOfItsOwn", unitTest, []patch{
			{"kv.call.noteMoved", `c.listingWork += c.work - work`, ``},
		}},
	}...)
}
