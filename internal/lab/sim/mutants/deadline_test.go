package mutants

// These are the guards that have an edge answer before a stock client sends its pipeline again.
func init() {
	table = append(table, []mutant{
		{"relay/a_deadline_holds_on_a_line", "relay.TestOnlyALongPipelineGetsMoreTimeForItsProgress", unitTest, []patch{
			{"relay.Relay.expireFrom", `r.isLeftToHost(i)`, `r.isSent(i)`},
		}},
		{"relay/a_long_pipeline_gets_more_time", "relay.TestOnlyALongPipelineGetsMoreTimeForItsProgress", unitTest, []patch{
			{"relay.Relay.noteProgress", ` || r.isInLongPipeline(c)`, ``},
		}},
		{"relay/a_deadline_counts_from_arrival", "relay.TestTheTimeBeforeTheRelayCounts", unitTest, []patch{
			{"relay.Relay.Add", `c.Arrived.IsZero()`, `true`},
		}},
		{"edge/a_login_counts_towards_the_deadline", "edge.TestTheWaitForALoginCountsTowardsTheDeadline", unitTest, []patch{
			{"edge.conn.newRelayed", `command.Arrived = c.arrivedAt`, ``},
		}},
		{"relay/a_stalled_line_is_left", "sim.TestAnEdgeLeavesALineThatHasStalled", noProgress, []patch{
			{"relay.Relay.watchLine", `r.move(true)`, ``},
		}},
		{"relay/a_failed_read_leaves_its_line", "relay.TestNothingWaitsBehindABlockedReadThatHasFailed", unitTest, []patch{
			{"relay.Relay.expireFrom", `r.move(true)`, ``},
		}},
		{"relay/a_kept_read_is_not_in_doubt", "relay.TestAForbiddenReadBetweenWritesIsNotInDoubt", unitTest, []patch{
			{"relay.Relay.forbidsWriteInDoubt", ` && !c.isKept`, ``},
		}},
		{"relay/a_pop_awaits_its_outcome", "relay.TestAPopWaitsForTheOutcomeOfItsAttempt", unitTest, []patch{
			{"relay.Relay.deadlineOf", `c.IsPop`, `false`},
		}},
		{"edge/a_late_refusal_is_not_withheld", "sequence.TestASilenceBeforeARefusalCountsAsItsPause", unitTest, []patch{
			{"sequence.Queue.lookForPause", ` || q.hasLongSilence()`, ``},
		}},
		{"edge/a_blocked_read_keeps_its_start", "edge.TestABlockingReadThatMovesKeepsItsStart", unitTest, []patch{
			{"blocking.Read.First", `r.NeedsPosition()`, `false`},
		}},
		{"R20/far_reads_travel_together", "sim.TestWithoutTheLinkAPipelineGoesThroughTheLogTogether", timing, []patch{
			{"sequence.Queue.planRead", `f.lastTrip >= farTrip`, `false`},
		}},
		{"edge/a_go_clients_blocked_read_keeps_its_start", "client.TestABlockingReadThatMovesKeepsItsStart", unitTest, []patch{
			{"client.Client.follow", `0; read.NeedsPosition();`, `0; false;`},
		}},
	}...)
}
