package mutants

// The guards of the tokens that do not fit in a node's memory, and of each user's floor.
func init() {
	table = append(table, []mutant{
		{"overflow/tokens_are_found_on_disk", "kv.TestNoReplyDependsOnANodesMemory", unitTest, []patch{
			{"kv.tokens.find", `t.findOnDisk(token, hash, horizon)`, `nil, false`},
		}},
		{"overflow/replies_are_found_on_disk", "kv.TestNoReplyDependsOnANodesMemory", unitTest, []patch{
			{"kv.tokens.find", `first.slot <= t.overflow.through`, `false`},
		}},
		{"overflow/only_saved_tokens_leave", "kv.TestNoReplyDependsOnANodesMemory", unitTest, []patch{
			{"kv.tokens.shed", `!t.mayLeave(kept.slot)`, `false`},
		}},
		{"overflow/the_horizon_holds_on_disk", "kv.TestNoReplyDependsOnANodesMemory", unitTest, []patch{
			{"kv.overflow.candidates", `slot > horizon`, `slot > 0*horizon`},
		}},
		{"overflow/the_index_is_checked", "kv.TestADamagedIndexAppliesNoWriteTwice", unitTest, []patch{
			{"kv.tokenIndex.read", `x.sums != nil`, `false`},
		}},
		{"tokens/floors_are_kept", "kv.TestEachUserCanAlwaysReachItsFloor", unitTest, []patch{
			{"kv.quota.allows", `free < q.keptForOthers(owner)`, `false`},
		}},
		{"tokens/floors_survive_a_restart", "kv.TestTheLogSaysWhetherUsersHaveFloors", unitTest, []patch{
			{"kv.tick.Settle", `appendUsers(value, t.users)`, `appendUsers(value, 0)`},
		}},
		{"tokens/floors_come_from_the_log", "kv.TestTheLogSaysWhetherUsersHaveFloors", unitTest, []patch{
			{"kv.tick.Order", `keepFor(t.users)`, `keepFor(uint32(m.Retention.Users))`},
		}},
	}...)
}
