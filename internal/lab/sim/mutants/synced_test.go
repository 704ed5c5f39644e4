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
			{"store.receipt.commit", `err = r.copies.SyncData()`, ``},
		}},
		{"disk/a_copy_spares_the_one_before", "store.TestATornCopyLeavesTheOneBefore", unitTest, []patch{
			{"store.receipt.commit", `number%copyPlaces*copyPlaceSize`, `0`},
		}},
		{"disk/copies_count_as_synced", "store.TestASoleVoterGetsItsLastTwoWritesBackAndMissesNoOther", unitTest, []patch{
			{"store.logDB.putBackCopies", `max(synced, number)`, `max(synced, number*0)`},
		}},
		{"disk/a_copy_is_of_the_last_run", "store.TestACopyFromAnEarlierRunOrADamagedOneIsNotPutBack", unitTest, []patch{
			{"store.folder.copiedBatches", `number > synced`, `number > synced*0`},
		}},
		{"disk/a_damaged_mark_hides_no_loss", "store.TestADamagedMarkHidesNoLostWrite", unitTest, []patch{
			{"store.folder.copiedBatches", `number > synced`, `number > synced && false`},
		}},
		{"disk/the_count_catches_up", "store.TestTheCountSoonShowsWhatTheCopiesDo", unitTest, []patch{
			{"store.receipt.commit", `countLags.Store(true)`, `countLags.Store(false)`},
		}},
		{"disk/a_start_erases_the_copies", "store.TestACopyDoesNotOutliveTheLogsLoss", unitTest, []patch{
			{"store.logDB.putBackCopies", `l.receipt.eraseCopies()`, `nil`},
		}},
		{"disk/a_copy_is_whole", "store.TestACopyFromAnEarlierRunOrADamagedOneIsNotPutBack", unitTest, []patch{
			{"store.folder.copiedBatches", `appendCopy(nil, number, batch)`, `nil`},
		}},
	}...)
}
