package mutants

// These guards tell a damaged last batch of the log from a torn one.
func init() {
	table = append(table, []mutant{
		{"disk/synced_batches_are_counted", "store.TestASoleVoterTellsADamagedLastWriteFromATornOne", unitTest, []patch{
			{"store.Store.checkChains", `max(logBatches, synced)`, `max(logBatches, synced*0)`},
		}},
		{"disk/synced_count_outlasts_a_power_cut", "store.TestASoleVoterTellsADamagedLastWriteFromATornOne", unitTest, []patch{
			{"store.receipt.commit", `r.setCount(number, isDurable)`, `r.setCount(number, false)`},
		}},
		{"disk/a_copy_outlasts_a_power_cut", "store.TestASoleVoterGetsItsLastTwoWritesBackAndMissesNoOther", unitTest, []patch{
			{"store.receipt.commit", `err = r.file.SyncData()`, ``},
		}},
		{"disk/a_copy_spares_the_one_before", "store.TestATornCopyLeavesTheOneBefore", unitTest, []patch{
			{"store.receipt.commit", `number%copyPlaces*copyPlaceSize`, `0`},
		}},
		{"disk/copies_count_as_synced", "store.TestADamagedMarkOrCountHidesNoLostWrite", unitTest, []patch{
			{"store.logDB.putBackCopies", `max(synced, number)`, `max(synced, number*0)`},
		}},
		{"disk/copies_wait_for_their_level", "store.TestWhileAnEarlierReleaseMayStartTheCountAloneShowsEveryBatch", unitTest, []patch{
			{"store.Store.SaveLog", `synced.Levels.Active >= version.LogCopies`, `synced.Levels.Active >= version.LogCopies-1`},
		}},
		{"disk/copies_wait_for_a_synced_level", "store.TestWhileAnEarlierReleaseMayStartTheCountAloneShowsEveryBatch", unitTest, []patch{
			{"store.Store.SaveLog", `state.synced.Load()`, `state.latest.Load()`},
		}},
		{"disk/the_count_catches_up", "store.TestTheCountSoonShowsWhatTheCopiesDo", unitTest, []patch{
			{"store.receipt.commit", `countLags.Store(true)`, `countLags.Store(false)`},
		}},
		{"disk/a_start_erases_the_copies", "store.TestACopyDoesNotOutliveTheLogsLoss", unitTest, []patch{
			{"store.logDB.putBackCopies", `encodeCount(synced)`, `func() []byte { file, _ := f.read(syncedName); copy(file, encodeCount(synced)); return file }()`},
		}},
		{"disk/a_lost_count_is_damage", "store.TestASoleVoterDoesNotStartWithoutItsCount", unitTest, []patch{
			{"store.Store.checkCount", `s.options.Irreplaceable || `, ``},
		}},
		{"disk/only_from_its_level", "store.TestASoleVoterDoesNotStartWithoutItsCount", unitTest, []patch{
			{"store.Store.checkCount", `< version.LogCopies`, `< version.LogCopies-1`},
		}},
		{"disk/which_the_log_may_show", "store.TestTheLogAloneShowsTheLevelThatNeedsACount", unitTest, []patch{
			{"store.Store.checkCount", `(c, entries)`, `(c, entries[:0])`},
		}},
		{"disk/copies_make_no_new_count", "store.TestASoleVoterDoesNotStartWithoutItsCount", unitTest, []patch{
			{"store.logDB.putBackCopies", ` || l.lacksCount && options.Irreplaceable`, ``},
		}},
		{"disk/a_copied_folder_needs_its_count", "store.TestACopyOfASoleVotersFolderIsCutWithoutItsCount", unitTest, []patch{
			{"store.Store.checkCount", `s.options.isCopy &&`, `false &&`},
		}},
		{"disk/a_new_folder_has_a_count", "store.TestAPowerCutLeavesNoNewFolderWithoutACount", unitTest, []patch{
			{"store.Store.openLog", `l.lacksCount && !mustExist`, `false`},
		}},
		{"disk/a_copy_is_whole", "store.TestADamagedCopyIsNotPutBack", unitTest, []patch{
			{"store.folder.copiedBatches", `appendCopy(nil, number, batch)`, `nil`},
		}},
	}...)
}
