package mutants

// This shows that the search of whole clusters can fail. It is so gross that the order of goroutines does not matter.
func init() {
	table = append(table, []mutant{
		{"search/finds_a_stale_read", "search.TestSeeds/1", wrongAnswer, []patch{
			{"replica.Replica.mark", `if s.footprint.Writes &&`, `if false &&`},
		}},
	}...)
}
