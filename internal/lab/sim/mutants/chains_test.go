package mutants

// These are the guards that keep users apart on a chain, and together on a connection.
func init() {
	table = append(table, []mutant{
		{"work/a_busy_user_has_its_own_chain", "sim.TestOneUsersSlowWriteHoldsUpNoOtherUsersChain", timing, []patch{
			{"replica.Replica.stamp", `uint32(f.User)`, `0`},
		}},
		{"work/a_costly_user_has_its_own_chain", "sim.TestOneUsersSlowWritesLeaveTheSharedChain", stall, []patch{
			{"replica.Replica.chargeChains", `r.leader != nil`, `false`},
		}},
		{"work/other_users_share_a_chain", "sim.TestR20WaitsForTwoUsersWritesOverlap", timing, []patch{
			{"replica.Replica.stamp", `len(f.Keys), e.Chain`, `1000, e.Chain`},
		}},
		{"work/a_write_that_is_held_up_leaves_the_chain", "sim.TestASlowTransactionThatReadsAnothersKeyHoldsUpNoOtherKeys", timing, []patch{
			{"replica.Replica.stamp", `e.Chain == schedule.SharedChain`, `false`},
		}},
		{"work/a_user_who_is_only_busy_holds_up_nothing", "sim.TestABusyUserBesideAnXaddKeepsNoReadsWaiting", timing, []patch{
			{"replica.Replica.noteHoldups", `isBusy && st.holdups.Backlogged(r.settled.slot)`, `isBusy`},
		}},
		{"work/so_do_the_writes_behind_it", "sim.TestWritesBehindOneThatIsHeldUpHoldUpNoOtherKeys", timing, []patch{
			{"replica.Replica.noteHoldups", `st.holdups.Add(some, slow)`, `if slow == number { st.holdups.Add(some, slow) }`},
		}},
		{"work/so_does_an_xadd", "sim.TestAnXaddBehindASlowWriteHoldsUpNoKeys", timing, []patch{
			{"replica.Replica.noteHoldups", `f.Scope != machine.Keyed`, `false`},
		}},
		{"work/so_does_a_write_to_a_watched_key", "sim.TestASlowTransactionThatWatchesAnothersKeyHoldsUpNoOtherKeys", timing, []patch{
			{"kv.guardedOp.LateTies", `o.slot == 0`, `false`},
		}},
		{"work/line_outlasts_a_change_of_user", "sim.TestAWriteKeepsItsPlaceWhenItsConnectionChangesUser", wrongAnswer, []patch{
			{"replica.intake.lineWith", `connection != 0`, `false`},
		}},
	}...)
}
