package mutants

// These guards keep an export whole and within its user's rights, and an undo from losing later writes.
func init() {
	const (
		changed = "export.TestAnExportThatIsChangedIsRefusedWithTheCause"
		cut     = "export.TestAnExportThatIsCutAnywhereIsRefused"
		since   = "cluster.TestAnUndoKeepsWhatWasWrittenSince"
		race    = "cluster.TestAnUndoKeepsWhatIsWrittenJustBeforeItsScript"
		proof   = "cluster.TestAnUndoWithoutProofWritesNothing"
		random  = "cluster.TestAnUndoAmidRandomWritesLosesNoneAndHidesNothing"
	)
	table = append(table, []mutant{
		{"undo/a_named_unit_is_left", random, unitTest, []patch{{"movein.change.flags", `c.isNamed`, `false`}}},
		{"undo/a_write_ends_its_watch", race, unitTest, []patch{{"kv.Machine.addToStream", `len(m.fenceWatches.held) > 0`, `false`}}},
		{"undo/it_reads_the_log_behind_its_watch", race, unitTest, []patch{{"movein.laterWrites.catchUp", `l.ended > begunBefore`, `l.ended > min(begunBefore, 1)`}}},
		{"undo/a_shared_reading_begins_after_the_watch", "movein.TestAReadingIsSharedOnlyByThoseWhoWaitedForItsStart", unitTest, []patch{
			{"movein.laterWrites.catchUp", `l.ended > begunBefore`, `l.ended >= max(begunBefore, 1)`},
		}},
		{"undo/another_run_ends_its_watch", "cluster.TestASupersededUndoWritesNothingMore", unitTest, []patch{
			{"kv.fenceWatches.endLane", `w.lane == l`, `false`},
		}},
		{"undo/it_needs_the_same_history", proof, unitTest, []patch{{"movein.laterWrites.readOn", `read.FromHistory != l.history`, `false`}}},
		{"undo/it_needs_all_later_writes", proof, unitTest, []patch{{"movein.laterWrites.miss", `!l.acceptsGap`, `false`}}},
		{"undo/a_reading_stops_at_a_trim", "kv.TestNamesStopAtAGapInTheStream", unitTest, []patch{{"kv.namesQuery.appendReply", `e.position != reached+1`, `false`}}},
		{"undo/a_past_deadline_deletes", since, unitTest, []patch{{"kv.namer.changesOnlyDeadline", `amount > now`, `amount > now || true`}}},
		{"undo/an_ended_key_is_not_refilled", since, unitTest, []patch{{"movein.change.guards", `!c.key.hasEnded`, `false`}}},
		{"undo/a_renewed_key_is_not_removed", since, unitTest, []patch{{"movein.change.guards", ` || c.key.isReplaced`, ``}}},
		{"undo/no_purchase_gets_a_shorter_life", since, unitTest, []patch{{"movein.change.guards", `c.shortensLife`, `false`}}},
		{"undo/a_script_protects_its_group", since, unitTest, []patch{{"movein.undoneKey.wholeNames", `group != nil`, `group != nil && false`}}},
		{"undo/a_renewed_key_has_not_ended", since, unitTest, []patch{{"movein.laterWrites.provesNone", `l.hasAny(names)`, `false`}}},
		{"salvage/only_chosen_entries_fill_a_gap", "node.TestOtherFoldersGiveTheChosenLogThatALaterOneHasTrimmed", unitTest, []patch{
			{"node.piecedLog.isChosen", `e.Author == lineage`, `0 != lineage`},
		}},
		{"export/it_needs_its_last_line", cut, unitTest, []patch{{"export.Copy", `json.Unmarshal(last, &s) != nil`, `json.Unmarshal(last, &s) != nil && false`}}},
		{"export/its_checksum_counts", changed, unitTest, []patch{{"export.Reader.checkEnd", ` || r.line.checksum != r.tally.checksum()`, ``}}},
		{"export/its_keys_are_in_order", changed, unitTest, []patch{{"export.Reader.checkPlace", `order >= 0`, `order > 0`}}},
		{"export/a_missing_page_fails_it", "kv.TestUnpackingFailsIfAnyPageIsMissing", unitTest, []patch{
			{"kv.Unpacker.unpackLarge", "first {\n\t\t\treturn u.damaged()", "first {\n\t\t\treturn nil"},
		}},
		{"export/it_needs_the_right_to_read", "cluster.TestAnExportNeedsTheRightToReadItsPrefix", unitTest, []patch{
			{"admin.toRead", `u.May(access.Read, []byte(prefix))`, `u.MaySome(access.Read)`},
		}},
		{"export/it_follows_a_barrier", "cluster.TestANodeThatIsCutOffGivesNoExport", unitTest, []patch{
			{"admin.handlers.awaitFitToExport", `h.node.AwaitAcknowledged(ctx)`, `ctx.Err()`},
		}},
		{"export/an_ended_key_deletes_no_new_one", "cluster.TestAnImportKeepsTheKeysMadeSince", unitTest, []patch{
			{"movein.cursor.advance", `c.part.Deadline > c.now`, `true`},
		}},
		{"export/too_much_work_is_split", "cluster.TestAnImportSplitsWhatIsTooMuchWork", unitTest, []patch{
			{"movein.copier.writeBatch", `isTooMuchWork(refusal)`, `false`},
		}},
		{"export/an_undo_revives_no_deleted_key", since, unitTest, []patch{{"movein.change.flags", `c.needsKey`, `false`}}},
		{"export/an_undo_ends_no_new_key", since, unitTest, []patch{
			{"movein.keyDifference.addReplacement", `, after: spell(d.before.deadline)})`, `})`},
		}},
		{"export/an_undo_ends_no_new_member", since, unitTest, []patch{{"movein.keyDifference.add", `; isShortened {`, `; isShortened && false {`}}},
		{"export/no_new_member_ends_with_an_undone_key", since, unitTest, []patch{{"movein.keyDifference.addReplacement", `d.after.deadline != 0`, `false`}}},
		{"export/an_undo_ends_no_new_value", since, unitTest, []patch{{"movein.keyDifference.addValue", `(isLong || !isRedated)`, `true`}}},
	}...)
}
