package mutants

// These are the guards that keep slow commands out of the log.
func init() {
	table = append(table, []mutant{
		{"loads/begin_at_receipt", "sim.TestAPipelineOfSmallCommandsDoesNotOutrunTheLoaders", stall, []patch{
			{"preload.Preloader.Receive", `load.ForReply && !isOwn`, `!load.Requested`},
		}},
		{"loads/wide_commands_ask_first", "sim.TestAWideCommandWaitsForEveryNodesLoaders", timing, []patch{
			{"preload.Preloader.Prepare", `max(len(load.Keys), onDisk)-load.Supplied > maxKeys`, `false`},
		}},
		{"loads/peers_are_waited_for", "sim.TestAWideCommandWaitsForEveryNodesLoaders", timing, []patch{
			{"preload.Preloader.IsServed", `slices.Contains(report.Loading, slot)`, `false`},
		}},
		{"loads/a_sick_disk_is_not_waited_for", "sim.TestAWideCommandWaitsOnlyBrieflyForASickDisk", noProgress, []patch{
			{"intake.Intake.HasLoaded", `mono >= w.until`, `false`},
		}},
		{"loads/users_keep_to_the_loaders_rate", "sim.TestAPipelineOfSmallCommandsDoesNotOutrunTheLoaders", timing, []patch{
			{"preload.Preloader.charge", `onDisk > 0`, `false`},
		}},
		{"loads/expiry_waits_too", "sim.TestAMassExpiryDoesNotOutrunTheLoaders", timing, []patch{
			{"replica.orderChores", `r.preloader.IsNeeded()`, `false`},
		}},
		{"loads/a_connection_keeps_its_order", "sim.TestACommandThatWaitsForItsKeysKeepsItsPlace/many_keys", wrongAnswer, []patch{
			{"intake.Queue.has", `connection != 0`, `false`},
		}},
		{"loads/wide_commands_wait_apart", "sim.TestAWideCommandHoldsUpNoOtherConnectionOfItsUser", timing, []patch{
			{"intake.ticket.awaits", `t.loads.Request != nil`, `false`},
		}},
		{"loads/users_take_turns", "loader.TestUsersTakeTurns", unitTest, []patch{
			{"loader.Queue.Take", `q.turn++`, ``},
		}},
		{"loads/a_write_voids_a_header_being_loaded", "kv.TestALoaderKeepsNoHeaderThatAWriteHasReplaced", unitTest, []patch{
			{"kv.Machine.Fetch", `m.largeHeaders.fill(key, entry, record)`, `_ = entry; m.largeHeaders.fill(key, m.largeHeaders.reserve(key), record)`},
		}},
		{"work/costly_commands_are_spaced", "sim.TestCostlyCommandsLeaveGapsForOtherUsers", timing, []patch{
			{"admission.Accounts.Gap", `excess < spacedWork`, `true`},
		}},
		{"work/scripts_have_a_budget", "sim.TestDeepPipelinesOfEndlessScriptsAreCutShort", stall, []patch{
			{"kv.op.adjustAllowance", `lead > maxScriptLead`, `lead < 0`},
		}},
		{"work/the_budget_of_scripts_is_saved", "kv.TestAUsersScriptsStopOnceTheyHaveHeldUpTheLog", unitTest, []patch{
			{"kv.Machine.Reload", `loadScriptBudgets(m.state)`, `scriptBudgets{}`},
		}},
		{"apply/no_checkpoint_has_half_a_slot", "apply.TestASlotsChangesComeAtItsEnd", unitTest, []patch{
			{"apply.Applier.run", `if isFinished`, `if isFinished || true`},
		}},
	}...)
}
