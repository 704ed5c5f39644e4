package mutants

// These are the guards of batches (R26), and of the writes that wait for room.
func init() {
	table = append(table, []mutant{
		{"R26/each_command_has_a_number", "kv.TestAWriteBehindAWatchInItsBatchBreaksIt", unitTest, []patch{
			{"kv.batchOp.Apply", `m.batch.extra++`, ``},
		}},
		{"R26/numbers_outlast_a_restart", "kv.TestBatchingChangesNoResult", unitTest, []patch{
			{"kv.Machine.endBatch", `m.batch.current() != m.batch.first`, `false`},
		}},
		{"R26/an_unsound_command_is_checked_again", "kv.TestABatchChecksItsCommandsAgainIfOneIsUnsound", unitTest, []patch{
			{"kv.batchOp.applyOp", `!b.hasUnreadable`, `true`},
		}},
		{"R29/a_head_is_written_below_its_level", "kv.TestAFieldsNewValueLeavesItsHashsHeadUnwritten", unitTest, []patch{
			{"kv.forest.writeHead", `< version.SteadyHeads`, `< version.SteadyHeads*0`},
		}},
		{"R26/every_key_is_marked", "sim.TestR26ABatchMarksAllItsKeys", wrongAnswer, []patch{
			{"kv.batchOp.receiveShort", `append(all.Keys, s.key)`, `append(all.Keys, append(all.Keys, s.key)[0])`},
		}},
		{"R26/every_key_of_an_op_is_marked", "kv.TestABatchMarksTheKeysThatItMayWrite", unitTest, []patch{
			{"kv.batchOp.include", `!f.Writes`, `!f.Writes || all.Writes`},
		}},
		{"R26/a_flush_is_not_hidden", "kv.TestABatchMarksTheKeysThatItMayWrite", unitTest, []patch{
			{"kv.batchOp.include", `all.Total || f.Total`, `f.Total`},
		}},
		{"R26/a_lone_write_keeps_its_place", "sim.TestR26AWriteThatGoesAlonePassesNoBatch", wrongAnswer, []patch{
			{"replica.origin.proposeAlone", `o.seal()`, ``},
		}},
		{"R26/a_held_write_keeps_its_place", "sim.TestR26AHeldWritePassesNoneThatIsGathering", wrongAnswer, []patch{
			{"replica.sendNotices", `r.origin.endBatch()`, ``},
		}},
		{"R26/each_caller_gets_its_reply", "sim.TestR26WritesOfOneRoundShareSlots", wrongAnswer, []patch{
			{"replica.proposal.claimInTime", `takeDone(command)`, `takeDone(len(p.callers)-1-command)`},
		}},
		{"R26/one_audience_keeps_the_stop_time", "sim.TestR26ANarrowKeyCostsItsBatchNoStopTime", timing, []patch{
			{"replica.Replica.apply", `!awaitsThisNode`, `(!awaitsThisNode || len(needs.Audiences) > 1)`},
		}},
		{"inbox/a_refusal_takes_waiting_writes_along", "sim.TestAWriteThatWaitedInVainTakesItsPipelineAlong", wrongAnswer, []patch{
			{"inbox.Inbox.Drain", `w.veto.Stands()`, `false`},
		}},
		{"inbox/a_connection_has_one_line", "inbox.TestAConnectionKeepsItsOrderAcrossALogin", unitTest, []patch{
			{"inbox.Write.line", `w.Place.Line != 0`, `false`},
		}},
		{"inbox/writes_wait", "sim.TestABriefPauseAnywhereRefusesNoWrite", noProgress, []patch{
			{"inbox.Inbox.Drain", `origin.HoldsBack(w.user, w.isRead, diskLags)`, `false`},
		}},
		{"inbox/stuck_writes_are_not_waited_for", "sim.TestAFullNodeThatIsCutOffRefusesAtOnce", timing, []patch{
			{"replica.Replica.HoldsBack", `stuck == nil`, `true`},
		}},
		{"inbox/slowness_is_not_always_a_queue", "sim.TestWritesThatAreSlowWithoutAQueueAreNotRefused", stall, []patch{
			{"pressure.Gauge.Weigh", `g.baseline.Time()`, `0`},
		}},
	}...)
}
