package mutants

// These are the guards of the keys that a node does not store (R35).
func init() {
	const (
		future  = "facts.TestAFactFromTheFutureWaits"
		evicted = "facts.TestAFactFromBeforeAnEvictedChangeIsVoid"
		miss    = "store.TestAMissOutsideTheShareIsNoAbsence"
		last    = "store.TestLastChangeIsNeverTooEarly"
		install = "sim.TestR35NoFactIsOfAnUnfinishedInstall"
		head    = "facts.TestOnlyTheHeadOfALargeValueComesAndItYieldsToAChange"
		base    = "store.TestANewTableTakesNoFactFromBeforeIt"
	)
	table = append(table, []mutant{
		{"R35/high_comes_first", evicted, unitTest, []patch{{"facts.keeper.look", `high: high,`, `high: max(high, applied),`}}},
		{"R35/only_an_unchanged_key_is_backdated", future, unitTest, []patch{{"facts.keeper.look", `k.LastChange(hash) <= q.applied && `, ``}}},
		{"R35/no_fact_is_dated_ahead", "facts.TestAKeeperThatIsBehindDoesNotAnswerAsOfTheAskersSlot", unitTest, []patch{
			{"facts.keeper.look", ` && q.applied <= high`, ``},
		}},
		{"R35/changes_are_noted", last, unitTest, []patch{{"table.Recent.Note", `number<<(tagBits+gapBits)`, `0`}}},
		{"R35/a_displaced_change_is_allowed_for", "table.TestRecentIsNeverTooEarlyAndSeldomLate", unitTest, []patch{{"table.Recent.Note", `min(number-others, maxGap)`, `min(number+0*others, maxGap)`}}},
		{"R35/earlier_ones_are_allowed_for", last, unitTest, []patch{{"table.Recent.Last", `notes.since`, `0`}}},
		{"R35/a_new_table_changes_all", last, unitTest, []patch{{"store.Store.LastChange", `s.view.Load().base`, `0`}}},
		{"R35/low_comes_last", future, unitTest, []patch{{"facts.keeper.look", `max(started, applied)`, `max(high, 0*started*applied)`}}},
		{"R35/low_counts_a_started_slot", future, unitTest, []patch{{"facts.keeper.look", `max(started, applied)`, `max(0*started, applied)`}}},
		{"R35/no_fact_in_doubt", "facts.TestAKeeperWhoseDataIsInDoubtGivesNoFact", unitTest, []patch{{"facts.keeper.look", `!view.MayTell`, `false`}}},
		{"R35/only_keepers_tell", "facts.TestOnlyAKeeperAnswers", unitTest, []patch{{"facts.keeper.take", ` || !k.Keeps(q.key, hash)`, ``}}},
		{"R35/the_asker_waits", future, unitTest, []patch{{"facts.fetch.End", `!t.fetcher.await(t)`, `true`}}},
		{"R35/even_at_its_deadline", "facts.TestAWaitForAStuckApplierEnds", unitTest, []patch{{"facts.fetch.fill", ` && fact.low.Slot <= applied`, ``}}},
		{"R35/high_covers_the_floor", evicted, unitTest, []patch{{"facts.fetch.fill", `fact.high >= shelf.Floor()`, `true`}}},
		{"R35/a_fact_names_its_log", "facts.TestAFactOfAnotherLogIsVoid", unitTest, []patch{
			{"facts.fetch.fill", ` && f.host.Views.Load().Agrees(fact.low, applied)`, ``},
		}},
		{"R35/a_head_yields_to_an_entry", head, unitTest, []patch{{"facts.fetch.shelve", `!hasEntry`, `(!hasEntry || true)`}}},
		{"R35/and_to_the_floor", head, unitTest, []patch{{"facts.fetch.shelve", `fact.high >= f.table.Shelf().Floor()`, `true`}}},
		{"R38/a_spare_cut_follows_the_barrier", "cluster.TestAScanTakesNoCutFromBeforeItsBarrier", unitTest, []patch{{"cut.spare.take", ` && s.session.slot >= barrier`, ``}}},
		{"R35/large_values_stay", "cluster.TestLargeValuesStayAtTheirKeepers", unitTest, []patch{{"facts.keeper.look", `q.wantsAll`, `true`}}},
		{"R35/lanes", "facts.TestASilentShareTakesNoRoomFromAnother", unitTest, []patch{{"facts.Fetcher.Fetch", `bin >> (16 - laneBits)`, `0`}}},

		{"R35/a_late_fact", "sim.TestR35ALateFactIsVoid", wrongAnswer, []patch{{"facts.fetch.fill", `fact.high >= shelf.Floor()`, `true`}}},
		{"R35/an_early_fact", "sim.TestR35AFactFromTheFutureWaits", wrongAnswer, []patch{
			{"facts.fetch.End", `!t.fetcher.await(t)`, `true`},
			{"facts.fetch.fill", ` && fact.low.Slot <= applied`, ``},
		}},
		{"R35/no_fact_during_an_install", install, wrongAnswer, []patch{{"nearby.Publisher.Withdraw", `p.Views.Store(&link.View{})`, ``}}},
		{"R35/low_counts_a_snapshot", install, wrongAnswer, []patch{{"nearby.Publisher.Withdraw", `p.Gate.Start(snapshot)`, ``}}},
		{"R35/no_fact_in_a_dispute", "sim.TestR35NoNodeInADisputeGivesAFact", wrongAnswer, []patch{
			{"replica.Replica.publishView", `MayTell: r.answers()`, `MayTell: true`},
		}},
		{"R35/a_restart_waits_for_no_share", "sim.TestR35VotersRestartThoughAReaderWithAShareIsAhead", noProgress, []patch{
			{"restart.Judge.mayRestart", ` && v.canLearnFrom(p)`, ``},
		}},
		{"R35/nor_counts_on_its_log", "sim.TestR35VotersDoNotRestartWithoutSlotsThatOnlyAReaderWithAShareHas", fork, []patch{
			{"restart.Judge.isOutOfReach", ` && v.canLearnFrom(p)`, ``},
		}},

		{"R35/a_full_table_proves_no_absence", miss, unitTest, []patch{{"store.view.get", ` && !v.isForeign(key)`, ``}}},
		{"R35/nor_do_the_filters", miss, unitTest, []patch{{"store.Store.excludes", `v.isForeign(key)`, `false`}}},
		{"R35/nor_a_summons", miss, unitTest, []patch{{"store.summons.ask", `v.isForeign(key)`, `false`}}},
		{"R35/nor_the_disk", miss, unitTest, []patch{{"store.Store.GetFromDisk", ` || v.isForeign(key)`, ``}}},
		{"R35/a_share_in_memory_is_not_all", miss, unitTest, []patch{{"store.view.hasAll", ` && v.state.part.share.IsWhole()`, ``}}},
		{"R35/nor_does_it_know_all", miss, unitTest, []patch{{"store.view.knows", ` && !v.isForeign(key)`, ``}}},
		{"R35/the_floor_of_a_new_table", base, unitTest, []patch{{"store.shelf.Floor", `s.view.base`, `0`}}},
		{"R35/the_floor_after_a_clear", base, unitTest, []patch{{"store.Store.show", `max(cleared, `, `max(`}}},
		{"R35/the_floor_follows_unpinning", "store.TestAFactYieldsToAChange", unitTest, []patch{
			{"store.shelf.Fill", `s.ticket`, `s.view.table.Ticket()`},
		}},
	}...)
}
