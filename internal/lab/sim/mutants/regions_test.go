package mutants

// The guard that keeps a majority of the voters out of one region.
func init() {
	table = append(table, mutant{"members/region_majority_needs_consent", "sim.TestAMajorityInOneRegionNeedsConsent", wrongAnswer, []patch{
		{"admin.Client.checkSpread", `c.AllowRegionMajority`, `true`},
	}})
}
