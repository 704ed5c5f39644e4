package mutants

// These are the guards that bound what orders put into a checkpoint.
func init() {
	table = append(table, []mutant{
		{"orders/roster_is_bounded", "sim.TestOrdersKeepTheRosterSmall", unbounded, []patch{
			{"roster.View.outgrownBy", `weigh(ranges, "") > max(MaxBytes, weigh(v.Ranges, ""))`, `false`},
		}},
		{"orders/each_user_has_a_share", "sim.TestOrdersKeepTheRosterSmall", unbounded, []patch{
			{"roster.View.outgrownBy", `share != ""`, `false`},
		}},
		{"orders/refusal_is_reported", "sim.TestOrdersKeepTheRosterSmall", wrongAnswer, []patch{
			{"replica.Replica.apply", `e.Roster.Bounded`, `false`},
		}},
		{"orders/old_changes_replay", "roster.TestOversizedPinsOfAnEarlierReleaseReplayAndCanBeRemoved", unitTest, []patch{
			{"roster.View.WithRoster", `c.Bounded`, `true`},
		}},
	}...)
}
