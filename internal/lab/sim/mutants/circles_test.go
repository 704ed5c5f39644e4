package mutants

// A third voter tells a lopsided link from a wrong clock (R9).
func init() {
	const soMuch = "clocktrust.TestALeanExcusesOnlySoMuch"
	table = append(table, []mutant{
		{"R9/lean_is_bounded_ahead", soMuch, unitTest, []patch{
			{"clocktrust.comparison.straighten", `most = min(most, s.maxLean())`, ``},
		}},
		{"R9/lean_is_bounded_behind", soMuch, unitTest, []patch{
			{"clocktrust.comparison.straighten", `least = max(least, -s.maxLean())`, ``},
		}},
		{"R9/lean_has_a_direction", soMuch, unitTest, []patch{
			{"clocktrust.comparison.straighten", `max(most, l.size)`, `max(most, l.size.Abs())`},
		}},
		{"R9/jitter_is_no_lean", soMuch, unitTest, []patch{
			{"clocktrust.lean.explains", `l.size.Abs() <= measurementNoise`, `false`},
		}},
		{"R9/clocks_cancel_in_a_circle", "sim.TestR9AWrongClockIsNoLean", wrongAnswer, []patch{
			{"clocktrust.Judge.closeCircles", `-first.offset-second.Offset`, `-0*first.offset`},
		}},
		{"R9/witness_measures_the_same_clocks", "clocktrust.TestAWitnessWithADaemonMeasuresOtherClocks", unitTest, []patch{
			{"clocktrust.Judge.closeCircles", `hasDaemon != (j.daemon != nil)`, `hasDaemon && false`},
		}},
		{"R9/lean_excuses_no_clock_that_moved", "clocktrust.TestALeanExcusesNoClockThatHasMoved", unitTest, []patch{
			{"clocktrust.lean.isOutgrown", `l.isAnchored &&`, `false &&`},
		}},
		{"R9/leans_outlast_a_step", "clocktrust.TestALeanExcusesNoClockThatHasMoved", unitTest, []patch{
			{"clocktrust.Judge.Compare", `j.leans[voter] == nil`, `true`},
		}},
		{"R9/voters_remember_a_clock", "clocktrust.TestAVoterRemembersTheClockOfOneThatRestarts", unitTest, []patch{
			{"clocktrust.Judge.Compare", `answer.SawMove`, `false`},
		}},
		{"R9/sightings_are_recent", "clocktrust.TestOnlyRecentSteadyLinksAreTold", unitTest, []patch{
			{"clocktrust.comparison.current", ` && now <= best.at+circleAge`, ``},
		}},
		{"R9/sightings_are_steady", "clocktrust.TestOnlyRecentSteadyLinksAreTold", unitTest, []patch{
			{"clocktrust.comparison.current", `c.steady() && `, ``},
		}},
		{"R9/wavering_needs_a_close_exchange", "clocktrust.TestJitterAtTheMarginEndsNoTrust", unitTest, []patch{
			{"clocktrust.comparison.wavers", ` && c.straighten(s, bound).seemsWithin(bound)`, ``},
		}},
	}...)
}
