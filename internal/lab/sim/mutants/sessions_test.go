package mutants

// The guards of R27.
func init() {
	const (
		outlives = "sim.TestNoCopyOutlivesItsSession"
		restarts = "sim.TestARestartOrASnapshotKeepsSessions"
		model    = "dedup.TestNoWriteRunsTwiceAndARestartChangesNothing"
	)
	table = append(table, []mutant{
		{"R27/below_the_floor_has_no_effect", "sim.TestSeedsWithSessions", wrongAnswer, []patch{
			{"dedup.sessions.find", `w.Number < s.floor`, `false`},
		}},
		{"R27/the_floor_itself_is_kept", outlives, wrongAnswer, []patch{
			{"dedup.sessions.find", `kept.number == w.Number`, `kept.number == w.Number && w.Number > s.floor`},
		}},
		{"R27/a_floor_never_falls", outlives, wrongAnswer, []patch{
			{"dedup.sessions.keep", `max(s.floor, w.Floor)`, `w.Floor`},
		}},
		{"R27/a_session_lasts_thirty_ticks", outlives, wrongAnswer, []patch{
			{"dedup.sessions.expire", `>= all.oldest`, `> all.oldest`},
		}},
		{"R27/an_unknown_number_faces_R16", outlives, wrongAnswer, []patch{
			{"kv.op.admitOnce", `r.form == 0`, `r.form == 0 || r.form == formOnceSession`},
		}},
		{"R27/a_floor_passes_no_unanswered_write", outlives, noProgress, []patch{
			{"once.Number.Release", ` && s.released[passed]`, ``},
		}},
		{"R27/floors_are_saved", restarts, fork, []patch{
			{"dedup.recordReader.readCharged", `r.Number - r.varint()`, `0 * r.varint()`},
		}},
		{"R27/refunds_are_saved", restarts, wrongAnswer, []patch{
			{"dedup.sessions.replay", `s.count > kept`, `false`},
		}},
		{"R27/a_full_share_takes_the_write_that_empties_it", restarts, noProgress, []patch{
			{"dedup.sessions.netCost", `cost -= kept.refund().Short`, ``},
		}},
		{"R27/the_filter_has_each_new_number", "dedup.TestABusySessionKnowsItsRepeatsInAnyOrder", unitTest, []patch{
			{"dedup.session.push", `s.recent != nil`, `false`},
		}},
		{"R27/the_filter_has_the_numbers_before_it", "dedup.TestABusySessionKnowsItsRepeatsInAnyOrder", unitTest, []patch{
			{"dedup.session.makeRecent", `s.highest-kept.number < s.recent.span()`, `false`},
		}},
		{"R27/the_filter_says_nothing_of_old_numbers", "dedup.TestABusySessionKnowsItsRepeatsInAnyOrder", unitTest, []patch{
			{"dedup.session.mayHaveRun", `s.highest-number >= s.recent.span() ||`, ``},
		}},
		{"R27/the_highest_floor_is_saved", model, unitTest, []patch{
			{"dedup.Record.addNumber", `w.Number-s.floor`, `w.Number-w.Floor`},
		}},
		{"R27/a_restart_keeps_replies_that_were_held_back", model, unitTest, []patch{
			{"dedup.sessions.replay", `s.count > kept`, `s.at(s.head).number < s.floor`},
		}},
		{"R27/a_floor_is_forgotten_before_it_is_swept", model, unitTest, []patch{
			{"dedup.sessions.lookUp", `all.expire(all.last)`, ``},
		}},
		{"R27/a_session_is_its_users_own", "kv.TestNoUserCanReachAnothersSession", unitTest, []patch{
			{"dedup.sessions.lookUp", `uint64(w.Owner)`, `0`},
		}},
		{"R27/long_replies_pay_for_the_disk", "kv.TestARisingFloorDoesNotLetLongRepliesFillTheDisk", unitTest, []patch{
			{"dedup.numbered.refund", ` - int64(n.size()/4)`, ``},
		}},
		{"tokens/whole_fingerprints_are_compared", "dedup.TestTokensWithOneHashAreToldApart", unitTest, []patch{
			{"dedup.tokens.find", `kept == *token`, `kept != (Fingerprint{})`},
		}},
		{"tokens/old_entries_keep_their_charges", "kv.TestALogOfFormat5KeepsItsResults", unitTest, []patch{
			{"kv.retry.describe", `oldOverhead(r.owner, token)`, `0`},
		}},
	}...)
}
