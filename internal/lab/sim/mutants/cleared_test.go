package mutants

// These guards keep a miss from reading the keys that a FLUSHALL has yet to delete from the disk.
func init() {
	table = append(table, []mutant{
		{"cleared/the_disk_waits_for_the_save", "store.TestClearedKeysStayAbsentWhileTheDiskStillHasThem", unitTest, []patch{
			{"store.view.hasLostNothing", ` || v.table.PinsAllFrom(uint64(v.cleared))`, ``},
		}},
		{"cleared/a_closed_table_pins_nothing", "store.TestAClosedTableSaysNothingOfAClearedView", unitTest, []patch{
			{"table.Table.PinsAllFrom", ` && !t.closed.Load()`, ``},
		}},
	}...)
}
