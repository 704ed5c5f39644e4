package mutants

// These are the guards of large collections.
func init() {
	table = append(table, []mutant{
		{"R31/generations_are_never_reused", "kv.TestAKeyThatIsMadeAgainHasNoneOfItsOldMembers", unitTest, []patch{
			{"kv.call.beginGeneration", `last + 1`, `min(last, 0) + 1`},
		}},
		{"R31/only_orphans_are_freed", "sim.TestCollectionSeeds", wrongAnswer, []patch{
			{"kv.call.orphaned", `parseRecord(record).summary().generation == generation`, `len(record) < 0`},
		}},
		{"R31/a_rename_moves_the_owner", "kv.TestAChoreFreesNoLivingPage", unitTest, []patch{
			{"kv.call.move", `source.isLarge()`, `false`},
		}},
		{"R31/a_blind_write_leaks_nothing", "kv.TestEveryEndOfALargeCollectionFreesItsPages", unitTest, []patch{
			{"kv.orphanSearch.appendPatrolled", `kind != typeNone ||`, `kind != typeNone && false ||`},
		}},
		{"R31/a_step_sees_earlier_steps_pages", "sim.TestCollectionSeeds", wrongAnswer, []patch{
			{"kv.call.appendPage", `c.paging.writes.find(name)`, `[]byte(nil), false`},
		}},
		{"R31/a_command_sees_its_slots_pages", "kv.TestPagesThatWaitForTheEndOfTheirSlotChangeNoResult", unitTest, []patch{
			{"kv.call.appendPage", `c.isLogged()`, `false`},
		}},
		{"R31/a_flush_drops_its_slots_pages", "kv.TestPagesThatWaitForTheEndOfTheirSlotChangeNoResult", unitTest, []patch{
			{"kv.flushAll", `o.machine.slotPages.drop()`, ``},
		}},
		{"R31/a_reload_drops_its_slots_pages", "kv.TestAReloadDropsThePagesOfAnUnfinishedSlot", unitTest, []patch{
			{"kv.Machine.Reload", `m.slotPages.drop()`, ``},
		}},
		{"R29/every_page_is_stored_below_its_level", "kv.TestASlotStoresEachPageOnce", unitTest, []patch{
			{"kv.Machine.takePages", `< version.SlotPages`, `< version.SlotPages*0`},
		}},
		{"R31/any_write_is_allowed_a_conversion", "kv.TestAWriteThatReservesAPartOfAConversionIsAllowedTheWhole", unitTest, []patch{
			{"kv.estimator.addConversion", `work - reserved`, `0`},
		}},
		{"R31/a_removal_is_granted_what_it_reserves", "kv.TestARemovalBehindPushesReservesAPartAndIsChargedForTheRest", unitTest, []patch{
			{"kv.estimator.needRehearsal", `work /= scriptLeeway`, `e.unreserved += work; work /= scriptLeeway`},
		}},
		{"R31/a_removal_that_may_fail_reserves_all", "kv.TestARemovalBehindALargeCollectionReservesTheMost", unitTest, []patch{
			{"kv.estimator.needRehearsal", `work < maxWork`, `true`},
		}},
		{"R31/a_rename_brings_its_pages", "kv.TestARemovalBehindALargeCollectionReservesTheMost", unitTest, []patch{
			{"kv.estimator.addRename", `maxRecordSize`, `1`},
		}},
		{"R29/a_removal_reserves_all_below_its_level", "kv.TestARemovalReservesAllThatIsInFlightAtAnEarlierLevel", unitTest, []patch{
			{"kv.estimator.needRehearsal", `isRevised()`, `isMended()`},
		}},
		{"R31/a_stopped_command_changes_no_page", "kv.TestACommandThatIsTooMuchWorkLeavesEveryPageAlone", unitTest, []patch{
			{"kv.op.call", `len(o.changes) > 0`, `true`},
		}},
		{"R31/a_missing_page_is_no_absence", "kv.TestAMissingPageIsAnErrorAndNoAbsence", unitTest, []patch{
			{"kv.call.checkForests", `!f.Broken()`, `f != nil`},
		}},
		{"R31/all_nodes_draw_alike", "kv.TestOneLogHasOneResult", unitTest, []patch{
			{"kv.call.lottery", `c.isLogged()`, `false`},
		}},
		{"R31/earlier_entries_make_no_pages", "kv.TestEntriesOfEarlierReleasesKeepTheirResults", unitTest, []patch{
			{"kv.call.save", ` && !c.isOfEarlierRelease()`, ``},
		}},
		{"R31/no_client_names_a_page", "kv.TestNoClientCanNameAPage", unitTest, []patch{
			{"kv.isClientKey", ` && !IsPageKey(key)`, ``},
		}},
	}...)
}
