package mutants

// These guards keep "cannot be compared" from passing for "agrees".
func init() {
	table = append(table, []mutant{
		{"R21/incomparable_data_is_kept", "sim.TestR21ASnapshotSetsAsideWhatItCannotBeComparedWith", wrongAnswer, []patch{
			{"replica.recoveryHost.whyKeepData", `!h.chosen.lineage.Matches(c.Lineage, h.chosen.slot)`, `false`},
		}},
		{"R14/same_era_proves_nothing", "recovery.TestAFounderOfTheSameEraThatCannotBeComparedKeepsItsData", unitTest, []patch{
			{"recovery.Compare", `!lineage.Lineage(b.Lineage).HasDropped(a.Through)`, `true`},
		}},
		{"R14/incomparable_plan_is_left", "recovery.TestAFounderLeavesAnEraWhosePlanCannotBeCompared", unitTest, []patch{
			{"lineage.Lineage.Matches", `!other.HasDropped(through)`, `true`},
		}},
	}...)
}
