package mutants

// These are the guards that keep apart two keys with one hash, and that keep them together where they must be.
func init() {
	const firstRelease = "kv.TestKeysWithOneHashGiveOneResultUnderTheFirstReleasesWatches"
	table = append(table, []mutant{
		{"collision/order_goes_by_secret_ids", "sim.TestAKeyWithAnothersHashHoldsUpNoOtherKeys", timing, []patch{
			{"kv.op.findFootprint", `keyID(key)`, `gate.Hash(key)`},
		}},
		{"collision/old_watches_tie_by_hash", firstRelease, unitTest, []patch{
			{"kv.op.LateTies", `o.machine.watches.newest > o.horizon`, `false`},
		}},
		{"collision/old_watch_waits_for_all", firstRelease, unitTest, []patch{
			{"kv.op.Footprint", `o.watchesByHash()`, `false`},
		}},
		{"collision/old_watch_is_noted_in_order", firstRelease, unitTest, []patch{
			{"kv.op.Order", `o.watchesByHash()`, `false`},
		}},
		{"collision/old_watches_are_noted_at_a_start", firstRelease, unitTest, []patch{
			{"kv.watches.apply", `max(w.newest, slot)`, `max(w.newest, 0)`},
		}},
		{"collision/late_ties_reach_the_tracker", "sim.TestAWatchedExecIsCarriedOutAfterAnEarlierWriteToItsKey", wrongAnswer, []patch{
			{"replica.Replica.apply", `len(late) > 0`, `false`},
		}},
		{"collision/one_hash_is_not_one_busy_key", "gate.TestKeysWithOneHashAreNotOneBusyKey", unitTest, []patch{
			{"gate.Gate.tryWithTicket", `g.id(key)`, `Hash(key)`},
		}},
		{"collision/one_hash_is_not_one_shown_key", "gate.TestAReadInTurnPassesNoWriteForSharingAHash", unitTest, []patch{
			{"gate.Gate.tryWithTicket", `g.id(key)`, `Hash(key)`},
			{"gate.Gate.noteShown", `g.id(key)`, `Hash(key)`},
		}},
	}...)
}
