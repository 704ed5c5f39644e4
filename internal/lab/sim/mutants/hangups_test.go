package mutants

func init() {
	const readsLate = "server.TestAClientThatHasWrittenMayReadItsLastRepliesLate"
	table = append(table, []mutant{
		{"R22/a_hang-up_waits_for_a_client_that_sends", readsLate, unitTest, []patch{
			{"poll.discarder.awaitPeer", `d.hadInput.Load()`, `false`},
		}},
		{"R22/a_hang-up_waits_for_ioredis", readsLate, unitTest, []patch{
			{"profile.Profile.AlwaysReads", `p.traits().alwaysReads`, `false`},
		}},
		{"edge/a_hang-up_waits_for_a_slow_reader", "server.TestAnEdgeWaitsForAWriterThatIsStillTakingItsLastReplies", unitTest, []patch{
			{"edge.conn.killWhenOverdue", `c.overflow.hasWritten.Load()`, `false`},
		}},
	}...)
}
