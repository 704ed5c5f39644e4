package mutants

// These guard the clients that resend pipelines, when a node or an edge parts from them.
func init() {
	table = append(table, []mutant{
		{"R22/a_stalled_connection_lingers", "server.TestNoClosingCutsAPipelineOfAResenderThatStallsForFiveSeconds", unitTest, []patch{
			{"drain.Drain.Lingers", `d.lull.lingering`, `false`},
		}},
		{"R22/a_late_write_opens_a_lingering_connection", "server.TestNoStopCutsAPipelineThatStallsForLong", unitTest, []patch{
			{"drain.lull.look", `l.open = l.open || l.lingering`, ``},
		}},
		{"R22/a_resender_gets_a_farewell", "server.TestGoRedisResendsNoPipelineThatAStopCuts", unitTest, []patch{
			{"server.conn.noteLastReply", `c.lastWords = c.library.Farewell()`, ``},
		}},
		{"R22/a_nameless_go-redis_is_warned", "server.TestGoRedisWithoutANameResendsNoPipelineThatAStopCuts", unitTest, []patch{
			{"profile.Profile.FarewellInPipeline", `return unfinished`, `return ""`},
		}},
		{"R22/an_edge_warns_a_nameless_go-redis", "edge.TestAStopThatCutsAPipelineWarnsAClientThatOnlyLooksLikeGoRedis", unitTest, []patch{
			{"edge.conn.lastWords", `FarewellInPipeline()`, `Farewell()`},
		}},
		{"R22/a_farewell_precedes_the_news", "server.TestAHoldDrainsOnlyOnceItsFarewellsAreAcknowledged", unitTest, []patch{
			{"server.conn.look", `isQuiet && !d.OwesFarewell(&v)`, `isQuiet`},
		}},
		{"R22/a_hand-back_closes_unnamed_followers", "sentinel.TestAHandBackRunsNoWriteOfAnUnnamedFollowerThatStallsOrIsSlow", unitTest, []patch{
			{"sentinel.unnamedClients.gather", `u.anywhere |= profile.Resender(c.Unnamed)`, `_ = c`},
		}},
		{"R22/a_node_ends_a_standoff", "server.TestGoRedisResendsNoPipelineThatIsTooLargeToSpool", unitTest, []patch{
			{"server.conn.noteLastReply", `c.lastWords = c.library.Overflow(profile.TooLarge)`, ``},
		}},
		{"edge/a_standoff_outlasts_a_shortage", "server.TestGoRedisResendsNoPipelineThatIsTooLargeForAnEdge", unitTest, []patch{
			{"edge.conn.awaitClient", `!usesTags`, `usesTags && false`},
		}},
		{"edge/an_edge_ends_a_standoff", "server.TestGoRedisResendsNoPipelineThatIsTooLargeForAnEdge", unitTest, []patch{
			{"edge.conn.lastWords", `c.overflow.hasHappened.Load()`, `false`},
		}},
		{"edge/a_wait_for_a_node_is_no_standoff", "server.TestAnEdgeGivesUpNoPipelineThatWaitsForItsNode", unitTest, []patch{
			{"edge.conn.mustOverflow", `!c.mayRunAhead()`, `true`},
		}},
		{"edge/a_stop_knows_a_resender_by_its_library", "edge.TestAStopStartsNoWriteOfAFirstPipeline", unitTest, []patch{
			{"edge.conn.lookForLull", `p.library.Resender() != 0`, `false`},
		}},
	}...)
}
