package mutants

// These guards keep an export whole and within its user's rights, and an undo from losing later writes.
func init() {
	const (
		changed = "export.TestAnExportThatIsChangedIsRefusedWithTheCause"
		cut     = "export.TestAnExportThatIsCutAnywhereIsRefused"
		since   = "cluster.TestAnUndoKeepsWhatWasWrittenSince"
	)
	table = append(table, []mutant{
		{"undo/a_rewritten_unit_is_left", since, unitTest, []patch{{"movein.change.flags", `c.isRewritten`, `false`}}},
		{"undo/a_rewrite_during_the_run_is_named", "cluster.TestAnUndoNamesWhatWasWrittenAgainWhileItRan", unitTest, []patch{
			{"movein.undoer.noteUndone", `p.value != nil`, `false`},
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
