package mutants

// These guards keep scheduled backups whole, and stop a restore where it was asked to.
func init() {
	table = append(table, []mutant{
		{"vault/a_running_node_notices_a_fork", "keeper.TestAForkBeginsANewTimeline", unitTest, []patch{
			{"keeper.Keeper.work", `!s.leadsTo(t)`, `false`},
		}},
		{"vault/a_new_shift_notices_a_fork", "keeper.TestAForkBeginsANewTimeline", unitTest, []patch{
			{"keeper.Keeper.beginShift", `t.continues(latest)`, `true`},
		}},
		{"vault/only_released_entries_are_kept", "keeper.TestAnotherTakesOverWithNoGap", unitTest, []patch{
			{"keeper.Keeper.storeSegment", `min(s.end+wire.Slot(len(entries)), t.slot)`, `s.end+wire.Slot(len(entries))`},
		}},
		{"vault/pruning_counts_too", "keeper.TestAClockThatJumpsAheadNeitherEmptiesTheVaultNorStopsTheBackups", unitTest, []patch{
			{"vault.Catalog.expired", `len(fulls) > max(minFulls, 1)`, `len(fulls) > 1`},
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
			{"kv.Limited.judge", `date != 0`, `true`},
		}},
	}...)
}
