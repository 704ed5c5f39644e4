package mutants

// The guards that choose between poor UDP and TCP, and those of compression.
func init() {
	const (
		left = "transport.TestPoorUDPIsLeftForTCPUntilItIsMended"
		kept = "transport.TestUDPIsKeptUnlessTCPIsBetter"
	)
	table = append(table, []mutant{
		{"compression/only_the_same_memory_is_known", "codec.TestACommandIsNeverSentAsAnother", unitTest, []patch{
			{"wire.Packing.Of", ` || &form.command[0] != &command[0]`, ``},
		}},
		{"compression/a_shorter_command_is_another", "codec.TestACommandIsNeverSentAsAnother", unitTest, []patch{
			{"wire.Packing.Of", ` || len(form.command) != len(command)`, ``},
		}},
		{"compression/the_log_waits_for_its_level", "codec.TestABatchIsSavedAsItCameIfItsLevelAllows", unitTest, []patch{
			{"codec.PutEntries", `>= version.CompressedLog`, `>= version.CompressedLog*0`},
		}},
		{"compression/the_peer_must_ask", "transport.TestAPeerThatDoesNotAskForCompressionGetsNone", unitTest, []patch{
			{"transport.link.carry", `v.Compressed`, `true`},
		}},
		{"poor/heavy_loss_counts", left, unitTest, []patch{
			{"datagram.quality.isPoor", `q.heavySpans >= 2`, `false`},
		}},
		{"poor/a_policer_counts", left, unitTest, []patch{
			{"datagram.quality.isPoor", `heardAt > q.unhinderedAt+policedAfter`, `false`},
		}},
		{"poor/a_few_probes_bring_no_return", "transport.TestLossyUDPIsNotTriedAgainWhileItLosesProbes", unitTest, []patch{
			{"transport.path.leavePoorUDP", `p.state.Abandon(now)`, ``},
		}},
		{"poor/tcp_must_lose_nothing", kept, unitTest, []patch{
			{"transport.path.leavePoorUDP", `!p.peer.links[wire.ControlLane].losses.hasLostWithin(soundAfter)`, `true`},
		}},
		{"poor/tcp_must_answer_in_time", kept, unitTest, []patch{
			{"transport.path.leavePoorUDP", `now >= p.doubtsTCPUntil`, `true`},
		}},
	}...)
}
