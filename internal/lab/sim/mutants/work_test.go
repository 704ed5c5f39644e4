package mutants

// These are the guards that bound the work of commands.
func init() {
	table = append(table, []mutant{
		{"work/window", "sim.TestCostlyTransactionsTakeNoLease", noProgress, []patch{
			{"intake.Intake.start", `admission.Excess(estimate.Work, t.Size)`, `admission.Excess(0, t.Size)`},
		}},
		{"work/allowance", "sim.TestCommandsThatTurnOutCostlyAreStopped", noProgress, []patch{
			{"kv.quote.Commit", `q.variable`, `false`},
		}},
		{"work/pause_between_commands", "apply.TestASlotsChangesComeAtItsEnd", unitTest, []patch{
			{"apply.runner.execute", `result.Work`, `0`},
		}},
		{"work/pause_lets_leases_shorten", "sim.TestLeasesAreLongerOnlyUntilWritesOfManyKeysProveQuick", timing, []patch{
			{"apply.runner.execute", `result.Work`, `0`},
		}},
		{"work/flush_is_costly", "sim.TestPipelinedFlushesTakeNoLease", noProgress, []patch{
			{"kv.tariffOf", `fixed: workPerFlush`, `fixed: 0`},
		}},
		{"work/the_loop_reads_no_disk", "sim.TestKeysThatTheLoadersMissedTakeNoLease", timing, []patch{
			{"apply.Applier.Nudge", `!a.cfg.MayBlock()`, `true`},
			{"apply.Slot.isQuick", `s.Op == nil`, `true`},
		}},
		{"work/light_users_are_spared", "sim.TestALightUserDoesNotWaitWithAHeavyOne", timing, []patch{
			{"replica.Replica.HoldsBack", `r.intake.IsLight(user)`, `false`},
		}},
		{"work/floods_spare_the_slowest_disk", "sim.TestAFloodDoesNotOutrunTheSlowestDisk", stall, []patch{
			{"debt.Follow", `min(healthy, healthyDisk)`, `healthy`},
		}},
		{"work/small_floods_spare_a_shared_disk", "sim.TestASmallerFloodDoesNotOutrunAVerySlowDisk", stall, []patch{
			{"intake.Intake.healthyDisk", `in.hasLightWriter(now)`, `false`},
		}},
		{"work/floods_spare_a_node_that_rests", "sim.TestLargeWritesAtOtherNodesDoNotOutrunAVerySlowDisk", stall, []patch{
			{"intake.describe", ` || p.Is(wire.HasJoined|wire.Current)`, ``},
		}},
		{"work/ticks_are_no_user", "sim.TestAUserWhoIsAloneIsNotHeldBackForASlowDisk", timing, []patch{
			{"intake.Intake.Charge", `bill.User != machine.Unmetered && bill.Keys > 0`, `true`},
		}},
		{"work/wide_writes_lengthen_leases", "sim.TestLeasesAreLongerOnlyUntilWritesOfManyKeysProveQuick", timing, []patch{
			{"pressure.Gauge.LeaseStretch", `now < g.stretch.wideUntil`, `false`},
		}},
		{"work/quick_wide_writes_lengthen_no_lease", "sim.TestLeasesAreLongerOnlyUntilWritesOfManyKeysProveQuick", timing, []patch{
			{"intake.Intake.ExpectWide", `!in.accounts.RunsWideQuickly(user)`, `true`},
		}},
		{"work/far_leases_are_lengthened_less", "sim.TestAWriteOfManyKeysDelaysNoTakeover", timing, []patch{
			{"pressure.Gauge.LeaseStretch", `maxStretch-table.Farthest()`, `maxStretch`},
			{"replica.limitStretch", `min(length, limit)`, `length`}, // a second guard
		}},
		{"work/equal_users_wait_for_no_disk", "intake.TestOnlyALightWriterMakesAVerySlowDiskCount", unitTest, []patch{
			{"intake.Intake.hasLightWriter", `heavy.Spares(user)`, `heavy.Spares(user) || len(in.pacing.writers) > 1`},
		}},
		{"work/wide_writes_are_timed", "sim.TestWritesOfManyKeysTakeNoLeaseFromStarvedNodes", stall, []patch{
			{"intake.Intake.Charge", `outcome.Took`, `0`},
		}},
		{"work/wide_writes_have_a_window", "sim.TestAUsersFirstWriteOfManyKeysGoesAlone", stall, []patch{
			{"intake.Intake.fits", `t.keys >= admission.WideKeys`, `false`},
		}},
		{"work/line_keeps_a_connections_order", "sim.TestACostlyCommandKeepsItsPlaceInItsPipeline", wrongAnswer, []patch{
			{"intake.Intake.mayPass", `q.has(t.Connection)`, `false`},
		}},
		{"work/line_refuses_the_rest_of_a_pipeline", "sim.TestACommandThatWaitsTooLongTakesItsPipelineWithIt", wrongAnswer, []patch{
			{"intake.Intake.refuse", `t.Connection != 0`, `false`},
		}},
		{"work/overdrawn_has_no_effect", "kv.TestTheLimitsOnWork", unitTest, []patch{
			{"kv.call.withinLimits", `c.overdrawn()`, `false`},
			{"kv.op.call", `o.changes = nil`, ``},
		}},
		{"work/too_much_work_uses_its_token", "kv.TestACommandThatIsTooMuchWorkUsesItsToken", unitTest, []patch{
			{"kv.op.outgrown", ` && o.allowance < maxWork`, ``},
		}},
		{"work/overdrawn_keeps_its_token", "kv.TestACommandThatOutgrowsItsAllowanceHasNoEffect", unitTest, []patch{
			{"kv.op.callOnce", `o.outgrown()`, `false`},
		}},
		{"work/outgrown_exec_replies_null", "kv.TestAWatchedExecThatOutgrowsItsAllowanceRepliesNull", unitTest, []patch{
			{"kv.guardedOp.Run", `o.outgrown()`, `false`},
		}},
		{"work/old_entries_keep_old_limits", "kv.TestEntriesOfTheFirstReleaseKeepTheirResults", unitTest, []patch{
			{"kv.call.head", `c.inLegacyTransaction()`, `false`},
		}},
		{"work/overwrite_drops_the_deadline", "kv.TestAPlainSetLeavesNoDeadlineInTheIndex", unitTest, []patch{
			{"kv.keyFilter.mayHave", `bits == nil`, `true`},
		}},
		{"work/held_reads", "server.TestCostlyHeldReadsLeaveTheLoopOnceTheirUserIsOverItsRate", unitTest, []patch{
			{"server.heldRate.charge", `work <= cheapHeldWork`, `true`},
		}},
	}...)
}
