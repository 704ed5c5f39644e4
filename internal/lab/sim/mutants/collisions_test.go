package mutants

// These are the guards that keep apart two keys with one hash, and that keep them together where they must be.
func init() {
	table = append(table, []mutant{
		{"collision/one_hash_is_not_one_busy_key", "gate.TestKeysWithOneHashAreNotOneBusyKey", unitTest, []patch{
			{"gate.Gate.tryWithTicket", `g.id(key)`, `Hash(key)`},
		}},
		{"collision/one_hash_is_not_one_shown_key", "gate.TestAReadInTurnPassesNoWriteForSharingAHash", unitTest, []patch{
			{"gate.Gate.tryWithTicket", `g.id(key)`, `Hash(key)`},
			{"gate.Gate.noteShown", `g.id(key)`, `Hash(key)`},
		}},
	}...)
}
