package mutants

// These guards are of snapshots and backups, which are copies of the state's files.
func init() {
	const (
		badFiles = "store.TestBadFilesAreRefusedAndHarmNothing"
		breaks   = "store.TestABackupAndARestoreGoOnAfterABreak"
		keptLog  = "store.TestTheLogAfterASnapshotIsKeptWhileTheDiskHasRoom"
	)
	table = append(table, []mutant{
		{"image/has_the_write_buffers", "store.TestCopiesOfTheStateHaveGatheredSaves/backup", unitTest, []patch{
			{"store.Store.makeImage", `state.gatherer.flush,`, `state.db.Flush, state.gatherer.flush,`},
			{"store.Store.makeImage", "state.db.Flush,\n", "\n"},
		}},
		{"image/sender_verifies_blocks", "store.TestDamageIsNotPassedOnFromAFileOfAnEarlierRelease", unitTest, []patch{
			{"store.Store.verifyAhead", `file.path`, `file.path[:0]`},
		}},
		{"image/receiver_verifies_blocks", badFiles, unitTest, []patch{
			{"store.arrival.endFile", `ctx, path,`, `ctx, path[:0],`},
		}},
		{"image/names_stay_in_the_folder", badFiles, unitTest, []patch{
			{"store.arrival.add", ` || !imageName.Match(name)`, ``},
		}},
		{"image/no_chunk_is_written_twice", breaks, unitTest, []patch{
			{"store.Staged.receiveFiles", `r.Place().Chunks <= st.place.Chunks`, `false`},
		}},
		{"image/chain_forgets_the_senders_log", "store.TestASnapshotUnderLoadIsTheStateAsOfOneSave", unitTest, []patch{
			{"store.Staged.finish", `pebble.Sync, 0,`, `pebble.Sync, 1000,`},
		}},
		{"image/log_is_kept", keptLog, unitTest, []patch{
			{"store.Store.trimLog", `durable = min(durable, s.offers.oldest())`, `retention *= 16`},
		}},
		{"image/a_refused_one_is_forgotten", "store.TestARefusedSnapshotIsNotAskedForAgain", unitTest, []patch{
			{"store.Store.stage", `errors.Is(err, errUnusable)`, `false`},
		}},
		{"image/log_gives_way", "store.TestANearlyFullDiskKeepsNoLogForASnapshot", unitTest, []patch{
			{"store.Store.trimLog", `s.hasRoomToSpare()`, `true`},
		}},
		{"image/sweep_rewrites_old_values", "store.TestKeysDeletedDuringAnAuditGiveBackRoomAfterIt", unitTest, []patch{
			{"store.Store.sweepOnce", `hasOldValues(files[i])`, `false`},
		}},
		{"count/ends_with_an_eviction", "store.TestKeysInMemoryAreCountedExactlyOrNotAtAll", unitTest, []patch{
			{"store.Store.CountInMemory", `warm && !v.table.Evicted()`, `warm || v.table.Evicted()`},
		}},
		{"count/an_overwrite_adds_no_key", "store.TestKeysInMemoryAreCountedExactlyOrNotAtAll", unitTest, []patch{
			{"table.shard.replace", ` - valuesIn(old.header())`, ``},
		}},
		{"reserve/allows_for_a_redo", "store.TestTheReserveHasRoomForWhatAStartRedoes", unitTest, []patch{
			{"store.Options.reserveSize", `2 * int64(o.setSize())`, `int64(0)`},
		}},
		{"reserve/goes_by_the_last_run", "store.TestAStartOnACrowdedDiskTakesTheReserveForTheLastRunsSets", unitTest, []patch{
			{"store.Store.makeRoomToStart", `lastRun.diskSize = total`, ``},
		}},
		{"image/old_word_of_a_trim", "sim.TestAnOldWordOfATrimmedLogCostsNoSecondSnapshot", noProgress, []patch{
			{"feeding.Feeder.OnTrimmed", `slot <= f.log.Received()`, `false`},
		}},
	}...)
}
