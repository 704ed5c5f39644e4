package mutants

// These guards keep failed reads and silent nodes from stopping backups or spoiling restores.
func init() {
	table = append(table, []mutant{
		{"vault/a_failing_voter_withdraws_its_report", "keeper.TestAVoterThatCannotReachARenewedLocationStopsNoOther", unitTest, []patch{
			{"keeper.location.noteFailure", `l.failures > emptyRounds`, `false`},
		}},
		{"vault/an_unreadable_object_is_damaged", "keeper.TestAnObjectThatCannotBeReadIsMended", unitTest, []patch{
			{"keeper.Keeper.readBack", `seen.failures >= maxReadFailures`, `false`},
		}},
		{"vault/an_outage_condemns_nothing", "keeper.TestNothingIsCondemnedWhileNoObjectCanBeRead", unitTest, []patch{
			{"keeper.Keeper.readBack", `!hasRead`, `false`},
		}},
		{"vault/only_a_sound_object_is_readmitted", "rebuild.TestACondemnedObjectThatIsStillDamagedIsPassedOver", unitTest, []patch{
			{"rebuild.Request.readmitSuspects", `err == nil && isIntact`, `err == nil || isIntact`},
		}},
		{"vault/a_silent_node_may_date_late", "clocks.TestTheSkewCoversTheDatesOfAReaderThatWakes", unitTest, []patch{
			{"clocks.Clocks.Skew", `p.HeardAt() != 0`, `false`},
		}},
	}...)
}
