package mutants

// These guards keep scheduled backups whole, and stop a restore where it was asked to.
func init() {
	table = append(table, []mutant{
		{"vault/a_running_node_notices_a_fork", "keeper.TestAForkBeginsANewTimeline", unitTest, []patch{
			{"keeper.Keeper.work", `!s.follow(t)`, `!s.follow(t) && false`},
		}},
		{"vault/a_new_shift_notices_a_fork", "keeper.TestAForkBeginsANewTimeline", unitTest, []patch{
			{"keeper.Keeper.beginShift", `!continues`, `!continues && false`},
		}},
		{"vault/only_released_entries_are_kept", "keeper.TestAnotherTakesOverWithNoGap", unitTest, []patch{
			{"keeper.Keeper.readLog", `min(wire.Slot(len(entries)), last-after)`, `len(entries)`},
		}},
		{"vault/pruning_counts_too", "keeper.TestAClockThatJumpsAheadNeitherEmptiesTheVaultNorStopsTheBackups", unitTest, []patch{
			{"vault.Catalog.KeptFrom", `len(fulls) > max(r.MinFulls, 1)`, `len(fulls) > 1`},
		}},
		{"vault/a_future_backup_puts_off_no_other", "keeper.TestAClockThatJumpsAheadNeitherEmptiesTheVaultNorStopsTheBackups", unitTest, []patch{
			{"keeper.Keeper.isFullDue", `last.Sub(now) > k.schedule.Every`, `false`},
		}},
		{"vault/an_outage_is_no_turn", "keeper.TestANodeThatLacksTheLogLeavesNoGapAfterTheVaultWasFull", unitTest, []patch{
			{"keeper.Keeper.skipIfAllLack", `err != nil`, `false`},
		}},
		{"vault/a_failure_outlasts_a_takeover", "keeper.TestAFailedFullBackupIsReportedUntilOneSucceeds", unitTest, []patch{
			{"keeper.Keeper.beginShift", `k.beat.Failure != ""`, `false`},
		}},
		{"vault/a_late_round_takes_no_duty_back", "keeper.TestANodeThatWasPausedInARoundLeavesTheDutyToItsSuccessor", unitTest, []patch{
			{"keeper.Keeper.writeHeartbeat", `k.isReplacedBy(last, role)`, `false`},
		}},
		{"vault/an_outage_fills_no_disk", "store.TestADiskThatFillsUpKeepsNoLogForTheBackups", unitTest, []patch{
			{"store.Store.lastUnkept", `s.space.free.Load() < 2*s.space.headroom.Load()`, `false`},
		}},
		{"vault/a_write_with_no_date_is_doubted", "kv.TestAWriteWithNoDateNeverPassesATimeLimitUnnoticed", unitTest, []patch{
			{"kv.Cut.judge", `millis != 0`, `true`},
		}},
		{"vault/an_empty_location_waits_for_peers", "keeper.TestANodeWithoutTheVolumeWritesNothingAndSaysSo", unitTest, []patch{
			{"keeper.location.isUsable", `l.empty == 0`, `true`},
		}},
		{"vault/an_emptied_location_is_given_time", "keeper.TestAClusterThatRestartsWithoutItsVolumeSaysSo", unitTest, []patch{
			{"keeper.location.isUsable", `l.hasBegun`, `false`},
		}},
		{"vault/a_heartbeat_may_go_back", "keeper.TestAVolumeThatIsRolledBackIsFilledAtOnce", unitTest, []patch{
			{"keeper.Keeper.isReplacedBy", `beat.Slot < k.beat.Slot`, `false`},
		}},
		{"vault/a_volume_may_return", "keeper.TestAVolumeThatIsMountedAgainHasNoGap", unitTest, []patch{
			{"keeper.Keeper.isReplacedBy", `beat.Slot < k.beat.Slot || beat.Location != k.beat.Location`, `false`},
		}},
		{"vault/a_lost_object_is_noticed", "keeper.TestAnObjectThatIsLostOrDamagedBringsAWarningAndAFullBackup", unitTest, []patch{
			{"keeper.Keeper.review", `s.base == l.base`, `false`},
		}},
		{"vault/objects_are_read_back", "keeper.TestAnObjectThatIsLostOrDamagedBringsAWarningAndAFullBackup", unitTest, []patch{
			{"vault.Vault.IsIntact", `t.hash.Sum64() == o.Receipt.Checksum`, `true`},
		}},
		{"vault/a_stray_is_set_apart", "keeper.TestALateObjectOfALostLogIsSetApart", unitTest, []patch{
			{"keeper.Keeper.review", `!o.Contradicts(s.history)`, `true`},
		}},
		{"vault/a_dropped_run_is_traced", "keeper.TestManyTakeoversDuringAnOutageLeaveNoGap", unitTest, []patch{
			{"keeper.Keeper.traceBack", `from.Digest == 0`, `true`},
		}},
		{"vault/a_trace_must_meet_the_lineage", "keeper.TestALogThatCannotBeComparedBeginsATimelineOnlyAfterARecovery", unitTest, []patch{
			{"lineage.Lineage.TraceBack", `traced[len(traced)-1] == l[0]`, `true`},
		}},
		{"vault/any_voter_fills_a_gap", "keeper.TestAVoterThatMissedItsTurnFillsTheGap", unitTest, []patch{
			{"keeper.Keeper.canFillGap", `k.beat.Lacked == 0`, `true`},
		}},
		{"vault/every_voter_tries_a_full_backup", "keeper.TestEveryVoterTriesAFullBackupThatFails", unitTest, []patch{
			{"keeper.Keeper.mayRelieve", `i >= 0`, `i >= 0 && false`},
		}},
		{"vault/a_fast_clock_is_doubted", "kv.TestASkewedClockNeverMovesAWriteAcrossATimeLimitUnnoticed", unitTest, []patch{
			{"kv.Cut.judge", `max(c.span.Skew.Ahead, `, `max(0, `},
		}},
		{"vault/a_slow_clock_is_doubted", "kv.TestASkewedClockNeverMovesAWriteAcrossATimeLimitUnnoticed", unitTest, []patch{
			{"kv.Cut.judge", `late <= -c.earliness(o)`, `late <= 0`},
		}},
		{"vault/an_overtaken_write_is_doubted", "kv.TestASkewedClockNeverMovesAWriteAcrossATimeLimitUnnoticed", unitTest, []patch{
			{"kv.Cut.Enter", `!span.IsSkewKnown`, `false`},
		}},
		{"vault/one_clock_dates_no_full_backup", "rebuild.TestTheDateOfAFullBackupWithNoReceiptIsNotTrusted", unitTest, []patch{
			{"rebuild.run.start", `full.Receipt.SentBy.IsZero()`, `false`},
		}},
		{"vault/an_earlier_stray_blocks_nothing", "rebuild.TestAStraySegmentBeforeTheFullBackupBlocksNothing", unitTest, []patch{
			{"rebuild.Request.rebuildFrom", `o.Last < full.Last`, `false`},
		}},
	}...)
}
