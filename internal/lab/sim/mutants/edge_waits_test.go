package mutants

func init() {
	table = append(table, []mutant{
		{"edge/a_wait_for_tracking_counts", "edge.TestTheWaitForTrackingCountsTowardsTheDeadline", unitTest, []patch{
			{"edge.feed.call", `c.noteOldInput()`, ``},
		}},
		{"edge/an_untried_pop_gets_no_stale_null", "edge.TestAPopThatHasNotLookedGetsNullOnlyIfItsKeysAreAbsent", unitTest, []patch{
			{"edge.request.endUntried", `count.Int == 0`, `count.Int >= 0`},
		}},
		{"relay/a_long_pipeline_arrives_together", "relay.TestABacklogOfSingleCommandsIsNoLongPipeline", unitTest, []patch{
			{"relay.Relay.noteAdded", ` && c.Arrived.Sub(first.Arrived) <= together`, ``},
		}},
		{"edge/a_listener_ends_with_its_right", "edge.TestAListenerEndsOnceItsUserMayReadLess", unitTest, []patch{
			{"edge.feed.followRights", `f.readable = readable`, ``},
		}},
	}...)
}
