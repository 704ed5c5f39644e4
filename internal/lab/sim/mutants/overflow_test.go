package mutants

// The guards of the tokens that do not fit in a node's memory, and of each user's floor.
func init() {
	table = append(table, []mutant{
		{"overflow/tokens_are_found_on_disk", "kv.TestNoReplyDependsOnANodesMemory", unitTest, []patch{
			{"dedup.tokens.find", `t.findOnDisk(token, hash)`, `nil, false`},
		}},
		{"overflow/replies_are_found_on_disk", "kv.TestNoReplyDependsOnANodesMemory", unitTest, []patch{
			{"dedup.tokens.savedReply", `bytes.Clone(r.reply)`, `nil`},
		}},
		{"overflow/a_record_has_several_tokens", "dedup.TestNoWriteRunsTwiceAndARestartChangesNothing", unitTest, []patch{
			{"dedup.tokens.savedReply", ` && r.Token == token`, ``},
		}},
		{"overflow/the_horizon_holds_on_disk", "kv.TestNoReplyDependsOnANodesMemory", unitTest, []patch{
			{"dedup.overflow.candidates", `slot > horizon`, `slot > 0*horizon`},
		}},
		{"overflow/the_index_is_checked", "kv.TestADamagedIndexAppliesNoWriteTwice", unitTest, []patch{
			{"dedup.diskIndex.read", `x.sums != nil`, `false`},
		}},
		{"tokens/floors_are_kept", "dedup.TestEachUserCanAlwaysReachItsFloor", unitTest, []patch{
			{"dedup.quota.allows", `free < q.keptForOthers(held)`, `false`},
		}},
		{"tokens/floors_survive_a_restart", "kv.TestTheLogSaysWhetherUsersHaveFloors", unitTest, []patch{
			{"kv.tick.Settle", `uint64(t.slot)), t.limits)`, `uint64(t.slot)), dedup.Limits{Memory: t.limits.Memory})`},
		}},
		{"tokens/floors_come_from_the_log", "kv.TestTheLogSaysWhetherUsersHaveFloors", unitTest, []patch{
			{"kv.tick.Settle", `oldest, t.limits)`, `oldest, dedup.Limits{Memory: t.limits.Memory, Users: m.Retention.Users.Load()})`},
		}},
	}...)
}
