package mutants

// These guards give a log entry one result, on every node and in every release.
func init() {
	table = append(table, []mutant{
		{"result/filter_is_not_asked_about_a_staged_key", "kv.TestOneLogHasOneResult", unitTest, []patch{
			{"kv.call.mayBeIndexed", `staged.oldDeadline != 0`, `staged.oldDeadline != 0 || c.op.machine.deadlines.keys.mayHave(c.hashes[i])`},
		}},
		{"result/old_mset_counts_each_value", "kv.TestAnMSETOfTheFirstReleaseCountsEachValueOfACollidingKey", unitTest, []patch{
			{"kv.call.setPairs", `c.inLegacyTransaction()`, `false`},
		}},
		{"result/older_releases_are_locked_out", "store.TestOpeningAnOlderFolderLocksOlderReleasesOut", unitTest, []patch{
			{"store.Store.load", `format != owner.Format`, `!exists`},
		}},
		{"result/a_lost_reply_is_no_error", "kv.TestARepeatOfAWriteThatFailedGetsItsErrorEvenIfNoLongReplyFits", unitTest, []patch{
			{"kv.gistOf", `reply[0] != '-'`, `true`},
		}},
		{"disk/sole_voter_stops_at_a_cut_log", "store.TestACutLogIsDamageIfNoOtherVoterHasIt", unitTest, []patch{
			{"store.Store.checkChains", `s.options.Irreplaceable`, `false`},
		}},
		{"disk/log_notes_a_saved_history", "store.TestALostHistoryIsToldFromOneThatWasNeverKept", unitTest, []patch{
			{"store.logDB.save", `save.History != nil`, `false`},
		}},
		{"disk/a_cut_log_is_remembered", "store.TestACutLogIsRememberedUntilTheNodeJoins", unitTest, []patch{
			{"store.Store.checkChains", `s.log.noteLoss`, `s.log.forget`},
		}},
		{"disk/no_file_is_reused", "store.TestNoCrashReplaysAUsersOldValueAsABatch", unitTest, []patch{
			{"store.Store.pebbleOptions", `freshCleaner{}`, `pebble.DeleteCleaner{}`},
		}},
		{"disk/a_split_mark_counts", "store.TestDamageIsFoundWhereverTheLastBatchBegins", unitTest, []patch{
			{"store.walWalk.findsLaterBatch", `w.hasSplitMark(block)`, `false`},
		}},
		{"disk/a_key_is_not_a_later_record", "store.TestAKeyThatLooksLikeARecordMakesNoTornManifestDamage", unitTest, []patch{
			{"store.isTorn", `!isWithin(content, at, next)`, `true`},
		}},
		{"disk/a_key_cannot_end_a_manifest", "store.TestAKeyThatLooksLikeARecordMakesNoTornManifestDamage", unitTest, []patch{
			{"store.endsWhole", `len(bytes.TrimLeft(content[at-at%sectorSize:], "\x00")) > 0`, `true`},
		}},
		{"disk/a_false_length_hides_no_record", "store.TestDamageToAChecksumAndALengthIsNoTornManifest", unitTest, []patch{
			{"store.isTorn", `endsWhole(content, next)`, `false`},
		}},
		{"disk/damaged_log_is_not_a_torn_one", "store.TestOpenReportsDamageThatLaterWritesFollow", unitTest, []patch{
			{"store.Store.openPebble", `name == logName`, `false`},
		}},
		{"disk/a_value_is_not_a_later_batch", "store.TestAValueThatLooksLikeABatchMakesNoTornWriteDamage", unitTest, []patch{
			{"store.walWalk.hasMarkedBatch", `len(w.mark) != markSize`, `false`},
		}},
		{"result/oversized_step_stops_its_transaction", "kv.TestAStepWithTooLargeAReplyStopsItsTransaction", unitTest, []patch{
			{"kv.runSteps", `!c.op.lax`, `false`},
		}},
		{"result/used_token_advances_no_fence", "kv.TestAUsedTokenAdvancesNoFence", unitTest, []patch{
			{"kv.op.callOnce", `o.lax && `, ``},
		}},
		{"result/old_entries_keep_their_faults", "kv.TestAUsedTokenAdvancesNoFence", unitTest, []patch{
			{"kv.parser.parseMetered", `command[0] == formMeteredLax`, `false`},
		}},
		{"result/old_refused_copy_advances_no_fence", "kv.TestARefusedCopyOfAnEarlierReleaseAdvancesNoFence", unitTest, []patch{
			{"kv.op.callOnce", ` && refusal == nil`, ``},
		}},
	}...)
}
