package mutants

// A reply waits for a clock that is wrong by too little to be distrusted (R9).
func init() {
	const test = "sim.TestR9AClockWithinTheChecksMarginHidesNoAcknowledgedWrite/"
	table = append(table, []mutant{
		{"R9/reply_waits_for_a_slow_voter", test + "slow_voter", wrongAnswer, []patch{
			{"replica.Replica.linger", `e.StopTime != 0`, `false`},
		}},
		{"R9/reply_waits_for_a_slow_reader", "sim.TestR9AReadersClockWithinTheChecksMarginHidesNoAcknowledgedWrite", wrongAnswer, []patch{
			{"replica.Replica.slowestClock", `!p.IsVoter() &&`, `false &&`},
		}},
		{"R9/reply_allows_for_jitter", test + "slow_voter", wrongAnswer, []patch{
			{"clocktrust.AtWorst", `ahead - measurementNoise`, `ahead`},
		}},
	}...)
}
