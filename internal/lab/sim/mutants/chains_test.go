package mutants

// These are the guards that keep users apart on a chain, and together on a connection.
func init() {
	table = append(table, []mutant{
		{"work/line_outlasts_a_change_of_user", "sim.TestAWriteKeepsItsPlaceWhenItsConnectionChangesUser", wrongAnswer, []patch{
			{"replica.intake.lineWith", `connection != 0`, `false`},
		}},
	}...)
}
