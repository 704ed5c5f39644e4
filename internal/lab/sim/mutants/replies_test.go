package mutants

// The guards that bring each reply to the client that is owed it, and to no other.
func init() {
	table = append(table, []mutant{
		{"R27/a_taken_element_is_kept", "kv.TestASessionKeepsWhatItHasTakenUntilItsFloorPasses", unitTest, []patch{
			{"kv.op.findRoomForReply", `!o.once()`, `true`},
		}},
		{"R27/no_element_is_taken_without_room", "kv.TestAWriteWhoseReplyCannotBeKeptTakesNothing", unitTest, []patch{
			{"kv.op.findRoomForReply", `return o.retry.borrows`, `return true`},
		}},
		{"R29/level_0_borrows_no_room", "kv.TestAtLevelZeroAWriteRunsThoughItsReplyCannotBeKept", unitTest, []patch{
			{"kv.op.findRoomForReply", `!o.machine.isMended()`, `false`},
		}},
		{"R22/no_guess_for_a_client_that_resends", "server.TestNoWriteStartsInAPartingIfItsClientMayResend", unitTest, []patch{
			{"drain.Drain.lookForLull", `d.mayResend(v, first)`, `false`},
		}},
		{"replies/the_only_copy_is_not_dropped", "server.TestNoReplyIsDroppedThatHasTheOnlyCopy", unitTest, []patch{
			{"server.mailbox.post", `p.takesData`, `false`},
		}},
		{"replies/a_transaction_gets_one_for_each_step", "server.TestATransactionNeverGetsTheWrongNumberOfReplies", unitTest, []patch{
			{"server.conn.sendReply", `p.hasReplyOfAnother()`, `false`},
		}},
		{"replies/none_outlives_its_right", "server.TestAQueuedCommandOutlivesTheLossOfAnotherRight", unitTest, []patch{
			{"server.pending.checkRights", `user == p.warrant.user`, `true`},
		}},
	}...)
}
