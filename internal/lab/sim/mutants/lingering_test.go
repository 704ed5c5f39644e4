package mutants

// Nodes allow for a clock that is wrong by too little to be distrusted (R9).
func init() {
	const test = "sim.TestR9TwoClocksJustApartHideNoAcknowledgedWrite/"
	const named = "sim.TestR9AClockWithinTheChecksMarginLetsNoTwoReadsDisagree/"
	table = append(table, []mutant{
		{"R9/reply_waits_for_a_slow_voter", test + "slow_voter", wrongAnswer, []patch{
			{"replica.Replica.linger", `e.StopTime != 0`, `false`},
		}},
		{"R9/reply_waits_for_a_slow_reader", test + "slow_reader", wrongAnswer, []patch{
			{"clocks.Clocks.slowest", `!p.IsVoter() &&`, `false &&`},
		}},
		{"R9/reply_allows_for_jitter", test + "slow_voter", wrongAnswer, []patch{
			{"clocktrust.AtWorst", `ahead - measurementNoise`, `ahead`},
		}},
		{"R9/a_slow_clock_holds_reads_earlier", named + "slow", wrongAnswer, []patch{
			{"clocktrust.Judge.IgnoreUntil", `e.StopTime - j.lag()`, `e.StopTime`},
		}},
		{"R9/a_fast_clock_releases_later", named + "fast", wrongAnswer, []patch{
			{"clocktrust.Judge.ForRelease", `j.lead()`, `0`},
		}},
		{"R9/a_named_clock_is_allowed_for", "sim.TestR9NoReadIsStaleOnceAClockIsNamed/slow", wrongAnswer, []patch{
			{"clocktrust.excursion.allowance", `e.size() == 0`, `e.size() <= ordinaryLean`},
		}},
		{"R9/a_queue_acquits_no_clock", "sim.TestR9NoReadIsStaleOnceAClockIsNamed/slow", wrongAnswer, []patch{
			{"clocktrust.excursion.note", `e.newer = max(e.newer, size)`, `e.older, e.newer = 0, size`},
		}},
		{"R9/a_clock_is_named_after_its_old_marks", "clocktrust.TestAClockIsNamedOnlyOnceItsEarlierMarksAreOver", unitTest, []patch{
			{"clocktrust.excursion.named", `now < e.beganAt+horizon.Longest`, `now < e.beganAt+0*horizon.Longest`},
		}},
		{"R17/a_slow_daemon_holds_reads_earlier", named + "slow_daemon", wrongAnswer, []patch{
			{"clocktrust.Judge.Ceiling", `j.lag()`, `0`},
		}},
		{"R17/a_fast_daemon_releases_later", named + "fast_daemon", wrongAnswer, []patch{
			{"clocktrust.Judge.Vouch", ` - j.lead()`, ``},
		}},
	}...)
}
