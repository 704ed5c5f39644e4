package mutants

// These syncs keep acknowledged writes through a loss of power.
func init() {
	table = append(table, []mutant{
		{"disk/log_is_synced", "store.TestASavedEntryOutlastsAPowerCutThatComesAtOnce", failure{"lost write", `lost write:`}, []patch{
			{"store.receipt.commit", `batch.Commit(pebble.Sync)`, `batch.Commit(pebble.NoSync)`},
		}},
	}...)
}
