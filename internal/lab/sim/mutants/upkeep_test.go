package mutants

// These guards keep a node within its disk and its memory, and a restore from losing what it needs.
func init() {
	const votersDown = "clocks.TestTheSkewCoversTheKeepersOwnClockWhileVotersAreDown"
	table = append(table, []mutant{
		{"upkeep/a_store_owns_a_cushion", "store.TestStoresThatCannotSeeEachOtherLeaveRoomForAllTheirBuffers", unitTest, []patch{
			{"store.Store.ownSpace", `s.cushion.Grow(piece)`, `s.cushion.Grow(0)`},
		}},
		{"upkeep/the_cushion_holds_the_flushes", "store.TestTheFlushesOfAllStoresFitInWhatCompactionsLeave", unitTest, []patch{
			{"store.Options.cushionSize", `disk/12`, `disk/128`},
		}},
		{"upkeep/reserves_leave_room_for_writes", "store.TestWhatStoresOwnLeavesRoomForWrites", unitTest, []patch{
			{"store.Store.ownSpace", `s.space.reserved+step > (free-step-headroom)/2`, `step > free-headroom`},
		}},
		{"upkeep/a_write_goes_on_where_it_stopped", "cushion.TestAWriteGoesOnInThePiecesThatItNeeds", unitTest, []patch{
			{"cushion.file.Write", `p[written:]`, `p`},
		}},
		{"upkeep/a_start_keeps_to_its_memory", "store.TestAStartThatWouldReplayTooMuchIsRefusedAndHarmsNothing", unitTest, []patch{
			{"store.Store.checkReplay", `bytes > s.options.MaxReplay`, `false`},
		}},
		{"upkeep/saves_wait_for_the_catalog", "store.TestABurstOfWritesKeepsTheTableWithinItsMemory", unitTest, []patch{
			{"store.Store.yieldToCataloguer", `if isAwaited`, `if isAwaited && false`},
		}},
		{"upkeep/lost_findings_are_damage", "store.TestFindingsThatAreLostOrDamagedAreNotTakenForNone", unitTest, []patch{
			{"store.Store.findings", `if wasSaved`, `if wasSaved && false`},
		}},
		{"upkeep/a_full_disk_gets_a_moment", "cushion.TestAProcessWhosePiecesWereTakenWaitsForItsNeighbours", unitTest, []patch{
			{"cushion.FS.retry", `waits < maxWaits`, `waits < 0`},
		}},
		{"upkeep/the_scrub_goes_on", "store.TestShortRunsScrubEveryFileInTurn", unitTest, []patch{
			{"store.Store.scrubOnce", `s.inScrubOrder(files)`, `files`},
		}},
		{"upkeep/counts_pay_for_long_keys", "store.TestCountsKeepLittleMemoryHoweverLongTheKeys", unitTest, []patch{
			{"store.keyCost", `max(length, leastKeyCost)`, `leastKeyCost`},
		}},
		{"upkeep/a_failed_listing_stops_the_node", "store.TestAFailureToListOrRenameStopsTheNodeBeforePebbleHearsOfIt", unitTest, []patch{
			{"store.failFastFS.List", `f.check(err)`, `err`},
		}},
		{"upkeep/a_snapshot_outdates_the_redo_note", "store.TestALogDoesNotStandForASnapshotThatIsDamaged", unitTest, []patch{
			{"store.LogCopy.readBoot", `len(left) == 0`, `len(left) < 0`},
		}},
		{"upkeep/every_date_of_a_backup_counts", "kv.TestNoNumberOfLaterWritesHidesADoubtInAnUndatedBackup", unitTest, []patch{
			{"kv.Limited.CheckStart", `scanEntries(state, s.first,`, `scanEntries(state, s.last-lastWrites,`},
		}},
		{"upkeep/trimmed_writes_share_a_doubt", "kv.TestADoubtThatReachesTheTrimmedWritesCoversThem", unitTest, []patch{
			{"kv.Limited.CheckStart", `l.doubt(sure)`, `l.doubt(max(sure, e.position-1))`},
		}},
		{"upkeep/a_new_voter_keeps_the_log", "keeper.TestAReaderThatIsPromotedInAnOutageKeepsTheLog", unitTest, []patch{
			{"keeper.Keeper.round", `k.retain(role)`, `k.node.KeepLogAfter(math.MaxUint64)`},
		}},
		{"upkeep/full_disks_refuse_no_write_in_doubt", "relay.TestCommandsTakeEffectOnceAndInOrderWhileDisksFillAndEmpty", unitTest, []patch{
			{"relay.Relay.refuseForFullDisks", `return c.inDoubt`, `return false`},
		}},
		{"upkeep/pruning_heeds_holds", "rebuild.TestPruningSparesWhatARestoreIsReading", unitTest, []patch{
			{"vault.Vault.heldFrom", `h.timeline == timeline`, `false`},
		}},
		{"upkeep/holds_lapse", "rebuild.TestTheHoldOfAKilledRestoreLapses", unitTest, []patch{
			{"vault.Vault.heldFrom", `> holdLife`, `> 100*holdLife`},
		}},
		{"upkeep/an_unread_voter_may_be_right", votersDown, unitTest, []patch{
			{"clocks.Clocks.play", `p.Link.IsRead(now)`, `true`},
		}},
		{"upkeep/two_voters_have_no_median", votersDown, unitTest, []patch{
			{"clocks.Clocks.play", `voters%2 == 1`, `voters > 0`},
		}},
		{"upkeep/half_of_the_voters_end_no_key", "calendar.TestHalfOfTheVotersEndNoKeyEarly", unitTest, []patch{
			{"calendar.NewCalendar", `voters/2`, `(voters-1)/2`},
		}},
		{"upkeep/an_unmeasured_clock_may_be_slow", "kv.TestASkewedClockNeverMovesAWriteAcrossATimeLimitUnnoticed", unitTest, []patch{
			{"calendar.Unmeasured", `Behind: calendarSlack`, `Behind: 0`},
		}},
		{"upkeep/a_stub_is_refunded_as_its_reply", "kv.TestARestartWithLessMemoryLeavesASessionsRepliesOnDisk", unitTest, []patch{
			{"dedup.numbered.size", `n.isStub`, `false`},
		}},
		{"upkeep/a_stub_leads_to_its_own_session", "kv.TestARestartWithLessMemoryLeavesASessionsRepliesOnDisk", unitTest, []patch{
			{"dedup.Store.follow", `string(r.Session) == session`, `session != ""`},
		}},
	}...)
}
