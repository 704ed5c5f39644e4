package mutants

// These guards keep failed reads at the backups' location from stopping backups or restores.
func init() {
	table = append(table, []mutant{
		{"vault/a_failing_voter_withdraws_its_report", "keeper.TestAVoterThatCannotReachARenewedLocationStopsNoOther", unitTest, []patch{
			{"keeper.location.noteFailure", `l.failures > emptyRounds`, `false`},
		}},
	}...)
}
