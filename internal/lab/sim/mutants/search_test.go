package mutants

// This shows that the search of whole clusters can fail. It is so gross that the order of goroutines does not matter.
func init() {
	table = append(table, []mutant{
		{"search/finds_a_stale_read", "search.TestSeeds/1", wrongAnswer, []patch{
			{"replica.Replica.mark", `if s.footprint.Writes &&`, `if false &&`},
		}},

		// Each of these shows many times in that seed.
		{"search/finds_flushed_keys", "search.TestSeedsWithShares/1", wrongAnswer, []patch{
			{"store.view.hasLostNothing", ` || v.table.PinsAllFrom(uint64(v.cleared))`, ``},
		}},
		{"search/finds_a_fact_that_is_too_old", "search.TestSeedsWithShares/1", wrongAnswer, []patch{
			{"facts.fetch.fill", `fact.high >= shelf.Floor()`, `true`},
		}},
		{"search/finds_a_fact_that_is_too_new", "search.TestSeedsWithShares/1", wrongAnswer, []patch{
			{"facts.fetch.End", `!t.fetcher.await(t)`, `true`},
			{"facts.fetch.fill", ` && fact.low.Slot <= applied`, ``},
		}},
	}...)
}
