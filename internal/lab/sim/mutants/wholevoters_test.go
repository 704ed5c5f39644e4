package mutants

// These guards keep shares from voters, in a build whose gate is shut.
func init() {
	const noVoter = "cluster.TestNoVoterGetsAShare"
	table = append(table, []mutant{
		{"R35/a_voter_with_a_share_stops", noVoter, unitTest, []patch{{"replica.Replica.checkMembership", `roster.CheckVoterShare(r.cfg.Share) != nil`, `false`}}},
		{"R35/a_share_counts_in_no_restart", noVoter, unitTest, []patch{{"replica.Replica.diskFlags", `roster.CheckVoterShare(r.cfg.Share) == nil`, `true`}}},
	}...)
}
