package mutants

// These guards tell a damaged last batch of the log from a torn one.
func init() {
	table = append(table, []mutant{
		{"disk/synced_batches_are_counted", "store.TestASoleVoterTellsADamagedLastWriteFromATornOne", unitTest, []patch{
			{"store.Store.checkChains", `max(logBatches, synced)`, `max(logBatches, synced*0)`},
		}},
		{"disk/synced_count_outlasts_a_power_cut", "store.TestASoleVoterTellsADamagedLastWriteFromATornOne", unitTest, []patch{
			{"store.syncedFile.set", `s.isDurable.Load()`, `false`},
		}},
	}...)
}
