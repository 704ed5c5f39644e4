package mutants

// These guards give a backup every acknowledged write.
func init() {
	table = append(table, []mutant{
		{"barrier/its_own_slot_counts", "sim.TestABackupsBarrierCoversEveryAcknowledgedWrite", unitTest, []patch{
			{"replica.Replica.PassBarrier", `done(p.slot, err)`, `done(min(p.slot, r.settled.slot), err)`},
			{"replica.Replica.PassBarrier", `done: answer`, `isClient: true, done: answer`},
		}},
		{"barrier/no_load_keeps_it_out", "sim.TestAFullNodeDoesNotKeepABackupsBarrierOut", noProgress, []patch{
			{"replica.Replica.PassBarrier", `!errors.Is(err, intake.ErrOverloaded)`, `!errors.Is(err, nil)`},
		}},
		{"salvage/a_dropped_run_proves_nothing", "replica.TestMergeRefusesLogsThatAreTooFarApartToCompare", unitTest, []patch{
			{"replica.Side.Agrees", `s.Lineage.HasDropped(through) || o.Lineage.HasDropped(through)`, `false`},
		}},
	}...)
}
