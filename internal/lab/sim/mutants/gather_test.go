package mutants

// These guards hide from all callers that the store gathers saves in memory.
func init() {
	const (
		reads   = "store.TestGatheredSavesReadLikeAnyOthers"
		crashes = "store.TestACrashAtAnyPointOfGatheringLosesNothing"
		copies  = "store.TestCopiesOfTheStateHaveGatheredSaves"
	)
	table = append(table, []mutant{
		{"gather/keys_stay_pinned", "store.TestGatheredKeysOutlastEviction", unitTest, []patch{
			{"store.Store.unpin", `uint64(through)`, `uint64(max(through, slotOf(v.state.latest.Load())))`},
		}},
		{"gather/keys_stay_pinned_without_a_catalog", "store.TestAGatheredKeyOutlastsTheFirstEviction", unitTest, []patch{
			{"store.Store.unpin", `v.state.savedSlot()`, `slotOf(v.state.latest.Load())`},
		}},
		{"gather/log_is_kept", crashes, unitTest, []patch{
			{"store.stateDB.sync", `d.saved.Load()`, `d.latest.Load()`},
		}},
		{"gather/log_notes_what_to_redo", crashes, unitTest, []patch{
			{"store.Store.SaveLog", `state.unsynced()`, `nil`},
		}},
		{"gather/direct_save_waits_for_the_sets", reads, unitTest, []patch{
			{"store.gatherer.saveDirectly", `g.seal()`, `error(nil)`},
		}},
		{"gather/scan_of_keys_flushes", reads, unitTest, []patch{
			{"store.Store.Scan", `s.must(state.gatherer.flush())`, ``},
		}},
		{"gather/clean_stop_flushes", reads, unitTest, []patch{
			{"store.Store.Close", `s.flush(), `, ``},
		}},
		{"gather/range_hides_saved_records", reads, unitTest, []patch{
			{"store.run.over", ` && !r.drops(key)`, ``},
		}},
		{"gather/range_drops_gathered_records", reads, unitTest, []patch{
			{"store.run.outside", `from < to`, `from > to`},
		}},
		{"gather/scan_keeps_its_block", "store.TestAScanKeepsTheMemoryOfASetThatIsWrittenMeanwhile", unitTest, []patch{
			{"store.blocks.putBack", `set.readers.TryLock()`, `true`},
		}},
		{"gather/last_change_wins", "store.TestASetKeepsEachKeysLastChangeInOrder", unitTest, []patch{
			{"store.sortByWord", `refs[j].word < `, `refs[j].word <= `},
		}},
		{"gather/snapshot_flushes", copies + "/snapshot", unitTest, []patch{
			{"store.Store.makeImage", `state.gatherer.flush,`, ``},
		}},
		{"gather/backup_flushes", copies + "/backup", unitTest, []patch{
			{"store.Store.makeImage", `state.gatherer.flush,`, ``},
		}},
		{"gather/audit_flushes", copies + "/audit", unitTest, []patch{
			{"store.Store.startAudit", `s.must(state.gatherer.flush())`, ``},
		}},
		{"gather/a_set_is_a_link", "store.TestAGatheredSetThatIsLostFromTheMiddleIsDamage", unitTest, []patch{
			{"store.chain.ingest", `err := fill(files)`, `err := fill(files); if err == nil { return files.finish() }`},
		}},
		{"gather/not_on_a_full_disk", "store.TestNothingIsGatheredOnADiskThatIsNearlyFull", unitTest, []patch{
			{"store.gatherer.isWanted", ` || s.IsTight()`, ``},
		}},
		{"gather/redo_hashes_its_changes", "sim.TestTheLogCanRedoWhatACrashLoses", wrongAnswer, []patch{
			{"replica.Redo", `changes := reached.Changes`, `changes := from.Changes`},
		}},
	}...)
}
