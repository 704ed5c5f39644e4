package mutants

// The guards that choose between poor UDP and TCP, and those of compression.
func init() {
	const (
		left = "transport.TestPoorUDPIsLeftForTCPUntilItIsMended"
		kept = "transport.TestUDPIsKeptUnlessTCPIsBetter"
	)
	table = append(table, []mutant{
		{"compression/only_the_same_memory_is_known", "codec.TestACommandIsNeverSentAsAnother", unitTest, []patch{
			{"codec.placeOf", `weak.Make(&w.Command[0])`, `weak.Pointer[byte]{}`},
		}},
		{"compression/a_shorter_command_is_another", "codec.TestACommandIsNeverSentAsAnother", unitTest, []patch{
			{"codec.placeOf", `len(w.Command)`, `0`},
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
