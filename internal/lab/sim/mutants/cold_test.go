package mutants

// These are the guards of a read that misses the table. The simulator has no files, so real ones judge most of them.
func init() {
	const (
		agrees = "catalog.TestACatalogAgreesWithPebble"
		counts = "store.TestEveryCountIsExact"
		first  = "store.TestTheFirstCatalogHasAllThatWasUnpinned"
	)
	table = append(table, []mutant{
		{"cold/no_fill_after_an_unpin", "table.TestFillNeverUndoesAWrite", unitTest, []patch{
			{"table.Table.Fill", `ticket == t.Ticket()`, `true`},
		}},
		{"cold/pinned_until_the_catalog_has_it", "store.TestAChangeStaysInMemoryUntilTheCatalogHasIt", unitTest, []patch{
			{"store.Store.unpin", `v.pinned != 0`, `false`},
		}},
		{"cold/a_catalog_has_all_that_was_unpinned", first, unitTest, []patch{
			{"store.cataloguer.publish", `reach+1 < v.pinned`, `false`},
		}},
		{"cold/write_buffers_do_not_count", first, unitTest, []patch{
			{"store.stateDB.flushedSlot", `OnlyReadGuaranteedDurable: true`, `OnlyReadGuaranteedDurable: false`},
		}},
		{"cold/no_catalog_of_a_replaced_view", first, unitTest, []patch{
			{"store.Store.catalogOf", `s.view.Load() != v`, `false`},
		}},
		{"cold/newest_file_first", agrees, unitTest, []patch{
			{"catalog.newCatalog", `slices.Backward(level)`, `slices.All(level)`},
		}},
		{"cold/a_deleted_range_hides_older_files", agrees, unitTest, []patch{
			{"catalog.Catalog.get", `if isDeleted {`, `if isDeleted && false {`},
		}},
		{"cold/a_deleted_range_hides_older_versions", agrees, unitTest, []patch{
			{"catalog.Catalog.get", `found.sequence < deletedAt`, `deletedAt < 0`},
		}},
		{"cold/ingested_deletions_count", "store.TestADeletionCountsAfterASortedImport", unitTest, []patch{
			{"store.stateDB.createTable", `MakeWriterOptions(0,`, `MakeWriterOptions(6,`},
		}},
		{"cold/a_count_walks_what_has_changed", counts, unitTest, []patch{
			{"store.keyCount.advanceTo", `c.stretches[next-1].isStale = true`, `_ = next`},
		}},
		{"cold/a_count_needs_every_change", counts, unitTest, []patch{
			{"store.changedKeys.take", `c.after <= from`, `true`},
		}},
		{"cold/a_count_notices_a_clear", counts, unitTest, []patch{
			{"store.changedKeys.note", `m.Ranged ||`, ``},
		}},
		{"cold/a_count_has_the_gathered_saves", counts, unitTest, []patch{
			{"store.Store.CountKeys", `s.must(state.gatherer.flush())`, ``},
		}},
		{"cold/a_later_change_is_kept_for_the_next_count", "store.TestAChangeThatACountJustMissesIsInTheNext", unitTest, []patch{
			{"store.changedKeys.take", `slot <= to`, `true`},
		}},
		{"cold/blocks_are_checked", "catalog.TestDamageIsAnError", unitTest, []patch{
			{"catalog.file.check", `err != nil`, `false`},
		}},
	}...)
}
