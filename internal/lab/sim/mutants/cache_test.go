package mutants

// The guards of the cache in the Go client and the edge.
func init() {
	const (
		stops   = "cache.TestOnlyTheEntriesOfAParentThatStopsAreLost"
		dropped = "cache.TestAWriteDropsEveryAnswerAboutItsKey"
		shared  = "cache.TestGetAndMGetShareTheirValues"
	)
	table = append(table, []mutant{
		{"cache/get_needs_a_sub-lease", stops, unitTest, []patch{
			{"cache.Cache.Get", `!read.IsCurrent(c.memory.now())`, `false`},
		}},
		{"cache/other_reads_need_a_sub-lease", stops, unitTest, []patch{
			{"cache.Cache.look", ` || !read.IsCurrent(c.memory.now())`, ``},
		}},
		{"cache/the_clock_comes_last", "cache.TestTheClockIsReadAfterTheEntries", unitTest, []patch{
			{"cache.Cache.look", `IsCurrent(c.memory.now())`, `IsCurrent(now)`},
			{"cache.Cache.look", `read := c.child.Begin()`, `now := c.memory.now(); read := c.child.Begin()`},
		}},
		{"cache/a_batch_needs_sub-leases", stops, unitTest, []patch{
			{"cache.Cache.AnswerAll", `r.read.IsCurrent(now)`, `now > 0`},
		}},
		{"cache/a_batch_reads_the_clock_last", "cache.TestTheClockIsReadAfterTheEntries", unitTest, []patch{
			{"cache.Cache.AnswerAll", `now := c.memory.now()`, ``},
			{"cache.Cache.AnswerAll", `labels := b.labels`, `now := c.memory.now(); labels := b.labels`},
		}},
		{"cache/a_tag_drops_its_key", dropped, unitTest, []patch{
			{"cache.Memory.drop", `m.unlink(&b[n])`, ``},
		}},
		{"cache/an_answer_needs_its_own_anchor", dropped, unitTest, []patch{
			{"cache.Cache.findAnswer", ` || a.serial() != e.serial()`, ``},
		}},
		{"cache/null_from_mget_does_not_answer_get", shared, unitTest, []patch{
			{"cache.Cache.putValues", `reply = nil`, ``},
		}},
		{"cache/errors_are_not_kept", shared, unitTest, []patch{
			{"cache.Cache.Fill", `reply[0] == '-' || `, ``},
		}},
		{"cache/an_answer_has_one_key", "cache.TestOnlyMGetIsCachedWithSeveralKeys", unitTest, []patch{
			{"cache.questionOf", `, resp.Is(args[0], "EXISTS")`, ``},
		}},
		{"cache/users_are_kept_apart", "cache.TestUsersInOneMemoryAreKeptApart", unitTest, []patch{
			{"cache.New", `m.owners++`, `m.owners = 1`},
		}},
		{"cache/a_queued_read_hits_only_in_turn", "relay.TestNoReadOfAPipelineShowsLessThanTheOneBefore", unitTest, []patch{
			{"relay.Relay.foresee", `case outlook == Cached:`, `case outlook == Cached: if hit := c.Cached.Recall(); hit != nil { c.finish(hit, false) }`},
		}},
		{"cache/a_read_hits_on_arrival_only_in_turn", "edge.TestAHitWaitsForTheMissAheadOfIt", unitTest, []patch{
			{"edge.conn.takeHit", ` || !c.hasTurn()`, ``},
		}},
		{"cache/a_step_is_no_hit", "edge.TestAStepOfATransactionIsNoHit", unitTest, []patch{
			{"edge.conn.isPlainRead", `, c.multi.IsOpen()`, ``},
		}},
	}...)
}
