package mutants

func init() {
	table = append(table, mutant{"kv/wide_random_bounds_need_level_2", "kv.TestRandomNumbersTakeWideBoundsFromLevelTwo", unitTest, []patch{
		{"script.arguments.bound", `!a.revised`, `false`},
	}})
}
