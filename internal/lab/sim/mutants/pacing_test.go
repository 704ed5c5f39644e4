package mutants

// What paces writes to the rate that the nodes can carry.
func init() {
	const (
		calm    = "sim.TestThreeTimesTheCapacitySlowsOnlyWrites/five_nodes"
		uneven  = "sim.TestThreeTimesTheCapacitySlowsOnlyWrites/uneven"
		trouble = "sim.TestATroubleOnTheWayLeavesNoLimitBehind"
		freeing = "kv.TestFreeingKeepsUpWithCollectionsThatAreReplaced"
	)
	table = append(table, []mutant{
		{"pace/appliers_count", calm, stall, []patch{{"debt.Meter.Read", `busy > leastUse*s.time`, `busy < 0`}}},
		{"pace/slower_holders_are_followed", uneven, timing, []patch{{"debt.Follow", `float64(n.Runs.Rate) >= healthy`, `false`}}},
		{"pace/sick_ones_are_not", "sim.TestOneSickNodeHoldsBackNoWrite", stall, []patch{{"debt.Follow", `healthyShare*most`, `0*most`}}},
		{"pace/nor_is_one_slow_region", "debt.TestOriginsFollowMostHoldersAndThoseThatAreALittleSlower", unitTest, []patch{{"debt.Follow", `len(allowed)/2`, `len(allowed)/4`}}},
		{"pace/nor_drained_nodes", "sim.TestDrainedNodesHoldBackNoWrite", timing, []patch{{"intake.describe", `p.Member().Drained`, `false`}}},
		{"pace/links_count", "sim.TestAnOverloadOfLinksLeavesNoQueue", timing, []patch{{"debt.Path.Allows", `!p.isLimited`, `true`}}},
		{"pace/a_proven_load_is_no_cause", trouble, stall, []patch{{"debt.Path.Review", `max(p.proven, p.calm)`, `0`}}},
		{"pace/a_mended_way_has_no_limit", "debt.TestALimitIsLiftedIfItsQueueGoesAtOnce", unitTest, []patch{{"debt.Path.Review", `p.longest < stallingQueue`, `false`}}},
		{"pace/backlogs_outlast_a_spell", "debt.TestDisksThatAreAllBehindMayUseTheirBacklogs", unitTest, []patch{{"debt.Meter.Read", `r.DisksAreBusy`, `false`}}},
		{"pace/lines_are_short", "inbox.TestAnOverloadKeepsOnlyAFewMillisecondsOfWrites", unitTest, []patch{{"inbox.Inbox.sheds", `len(in.held) > 0`, `false`}}},
		{"pace/a_connection_keeps_one_line", "server.TestAConnectionKeepsTheLineOfItsFirstLoggedCommand", unitTest, []patch{{"server.conn.chooseLine", `!c.hasLine && `, ``}}},
		{"pace/put_backs_are_not_shed", "server.TestAnOverloadShedsNoPutBack", unitTest, []patch{{"server.conn.shedsTaggedWrite", `!r.putsBack && `, ``}}},
		{"freeing/goes_on_between_rounds", freeing, unitTest, []patch{{"kv.orphanSearch.moreChores", `s.hasMoreSuspects`, `false`}}},
		{"freeing/so_does_the_patrol", freeing, unitTest, []patch{{"kv.orphanSearch.moreChores", `s.patrolPays`, `false`}}},
	}...)
}
