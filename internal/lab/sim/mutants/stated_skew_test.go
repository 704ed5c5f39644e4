package mutants

// These guards keep a write with a wrong date from spoiling a restore to a time, and others from being refused.
func init() {
	const (
		cuts   = "kv.TestOnlyAWriteThatStatesASkewPutsATimeLimitInDoubt"
		states = "clocks.TestAWriteStatesHowFarItsDateMayBeOffAndNoMore"
	)
	table = append(table, []mutant{
		{"skew/a_late_date_is_doubted", cuts, unitTest, []patch{{"kv.Cut.judge", `o.skew.duration().Ahead`, `0`}}},
		{"skew/an_early_date_is_doubted", cuts, unitTest, []patch{{"kv.Cut.earliness", `o.skew.duration().Behind`, `0`}}},
		{"skew/it_counts_only_well_after_the_upgrade", cuts, unitTest, []patch{
			{"kv.Limited.Enter", `= l.statedSkew, `, `= l.statesSkew(), `},
		}},
		{"skew/it_waits_for_its_level", "kv.TestNoWriteStatesASkewThatAnOlderBuildCouldNotRead", unitTest, []patch{
			{"kv.Machine.WithSkew", ` || !m.statesSkew()`, ``},
		}},
		{"skew/a_write_that_is_dated_again_states_it_again", "server.TestAWriteThatIsDatedAgainStatesWhatTheClockHasGained", unitTest, []patch{
			{"server.Options.redate", `p.date.skewPlace == 0`, `true`},
		}},
		{"skew/a_fast_clock_may_have_moved_the_median", states, unitTest, []patch{{"calendar.Dating.SkewOfDate", ` + d.Play.Behind`, ``}}},
		{"skew/a_slow_clock_may_have_moved_the_median", states, unitTest, []patch{{"calendar.Dating.SkewOfDate", ` - d.Play.Ahead`, ``}}},
	}...)
}
