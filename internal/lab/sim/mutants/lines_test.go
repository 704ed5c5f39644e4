package mutants

// This guard keeps the writes of one connection together, whoever its user is.
func init() {
	table = append(table, []mutant{
		{"work/line_outlasts_a_change_of_user", "sim.TestAWriteKeepsItsPlaceWhenItsConnectionChangesUser", wrongAnswer, []patch{
			{"intake.Queue.has", `connection != 0`, `false`},
		}},
	}...)
}
