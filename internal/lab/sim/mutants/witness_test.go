package mutants

// These are the guards that use the backups against old disks, and keep data from a name whose removal a node may have missed.
func init() {
	const (
		oldFile    = "sim.TestR14TheBackupsStopAnOldDiskWithAnOldFile"
		noSnapshot = "sim.TestR15ANodeThatMissedARemovalSendsNoSnapshot"
	)
	table = append(table, []mutant{
		{"witness/the_heartbeat_stops_a_restart", oldFile + "/prompt", wrongAnswer, []patch{
			{"restart.Judge.mayLackBackedUpSlots", `j.isLostToARestart(v, v.BackedUp())`, `false`},
		}},
		{"witness/a_restart_waits_for_the_first_look", oldFile + "/slow", wrongAnswer, []patch{
			{"restart.Judge.awaitsBackups", `v.Heartbeat.IsUnread`, `false`},
		}},
		{"witness/a_readers_tail_is_not_enough", "sim.TestR14TheBackupsStopARollbackOfAllVoters", wrongAnswer, []patch{
			{"restart.Judge.isLostToARestart", `p.IsVoter() && `, ``},
			// A reader notes how far its log is chosen, which leaves only its last second of writes to that guard.
			{"fork.Restarts.RecordAtReader", `rs.noted = chosen`, ``},
		}},
		{"witness/the_heartbeat_stops_a_recovery", "sim.TestR14TheBackupsStopARecoveryOfAnOldDiskAndARemovedVoter", wrongAnswer, []patch{
			{"admin.Survey.witnessOfLaterLog", `n.BackedUp > highest`, `false`},
		}},
		{"witness/a_hung_location_is_given_up", "sim.TestTheBackupsHoldUpNoRestartFromGoodDisks/hung", noProgress, []patch{
			{"restart.Judge.awaitsBackups", `lookPatience`, `time.Hour`},
		}},
		{"witness/an_earlier_era_says_nothing", "sim.TestAHeartbeatFromBeforeARecoveryHoldsUpNoRestart", noProgress, []patch{
			{"restart.View.BackedUp", `own != 0 && `, `false && `},
		}},
		{"R15/an_old_word_does_not_vouch", noSnapshot, wrongAnswer, []patch{
			{"removal.Word.Vouches", `now < w.AskedAt+wordLasts`, `true`},
		}},
		{"R15/later_members_do_not_vouch", noSnapshot, wrongAnswer, []patch{
			{"removal.Word.Vouches", `w.Members <= members`, `true`},
		}},
		{"R15/an_unsettled_change_holds_up_no_restart", "sim.TestR15AChangeThatWasNeverChosenKeepsNoLogFromARestart", noProgress, []patch{
			{"removal.Word.Vouches", `!w.IsLed`, `false`},
		}},
		{"R15/a_source_that_refuses_is_left", "sim.TestR15ASourceThatRefusesItsSnapshotIsLeftAtOnce", noProgress, []patch{
			{"feeding.Feeder.ChooseSource", `slices.Contains(c.refusers, p.Node)`, `false`},
		}},
		{"R15/no_snapshot_without_a_majoritys_word", "node.TestANodeThatMayMissRemovalsBeginsNoTransfer", unitTest, []patch{
			{"node.loop.whileWelcome", `l.Status().MayMissRemovals`, `false`},
		}},
		{"R15/no_log_without_a_majoritys_word", "sim.TestR15ANodeThatMissedARemovalSendsNoLog", wrongAnswer, []patch{
			{"replica.Replica.feed", `!r.mayMissRemovals()`, `true`},
		}},
		{"R15/a_process_that_has_joined_gets_the_log", "sim.TestR15SurvivorsWithoutAMajorityStillShareTheirLog", noProgress, []patch{
			{"feeding.Feeder.Feed", ` || p.Member().Incarnation == p.Incarnation`, ``},
		}},
	}...)
}
