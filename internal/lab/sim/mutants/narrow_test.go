package mutants

func init() {
	table = append(table, mutant{"R30/notices_must_pay", "sim.TestNarrowWritesAreNearTheirFloor/region_first", timing, []patch{
		{"planner.plan.noticesPay", `return gain > `, `return true || gain > `},
	}})
}
