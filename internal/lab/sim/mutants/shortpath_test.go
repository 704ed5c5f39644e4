package mutants

// These are the cases that the short path for SETs must leave to an op, and what it must do as an op would.
func init() {
	for _, m := range []struct {
		name  string
		patch patch
	}{
		{"old_levels", patch{"kv.Machine.isUsualFor", `m.Level() < version.Grown`, `m.Level() < 0*version.Grown`}},
		{"keyspace_events", patch{"kv.Machine.isUsualFor", ` || m.Events() != 0`, ``}},
		{"held_time", patch{"kv.Machine.isUsualFor", ` || m.scripts.clock.isHeld()`, ``}},
		{"old_watches", patch{"kv.Machine.isUsualFor", ` || len(m.watches.byHash) > 0`, ``}},
		{"suspensions", patch{"kv.Machine.isUsualFor", `len(m.suspended) > 0`, `false`}},
		{"receipts", patch{"kv.Machine.isUsualFor", `!isPush &&`, `(true || isPush) &&`}},
		{"the_history_of_pops", patch{"kv.Machine.isUsualFor", ` && !m.pops.Follows(hash)`, ``}},
		{"the_escrow", patch{"kv.Machine.isUsualFor", ` && !m.escrow.Follows(s.key)`, ``}},
		{"guessed_times", patch{"kv.shortSet.parse", ` || stated.doubt >= totalDoubt`, ``}},
		{"reserved_keys", patch{"kv.shortSet.isSound", ` && isClientKey(s.key)`, ``}},
		{"overdrafts", patch{"kv.Machine.applyShort", `r.work > s.allowance || `, ``}},
		{"the_clock_moves", patch{"kv.Machine.applyShort", `clock.moveTo(r.clock)`, ``}},
		{"old_deadlines", patch{"kv.Machine.foresee", `m.deadlines.keys.mayHave(r.hash)`, `false`}},
		{"other_types", patch{"kv.Machine.foresee", ` || old.exists() && old.kind != typeString`, ``}},
		{"stale_dates", patch{"kv.Machine.foresee", ` && r.clock-s.time <= maxClockLead`, ``}},
		{"past_deadlines", patch{"kv.shortRun.findDeadline", ` && r.deadline > now`, ``}},
		{"overdue_keys", patch{"kv.Machine.readShort", `max(r.clock, m.scripts.clock.at(s.time))`, `0`}},
		{"keys_that_may_be_due", patch{"kv.Machine.readShort", `max(r.clock, m.scripts.clock.at(s.time))`, `r.clock`}},
		{"old_marks", patch{"kv.Machine.takeShortInput", `m.window.Covers(s.envelope.mark)`, `true`}},
		{"bulky_inputs", patch{"kv.Machine.takeShortInput", ` || len(record) >= window.Bulky`, ` || len(record) >= 99*window.Bulky`}},
		{"missing_inputs", patch{"kv.Machine.readSpreadShort", `return record, isKnown`, `return record, true`}},
		{"shallow_inputs", patch{"kv.Machine.readSpreadShort", `!s.isBlind() && r.depth < depthHead || `, ``}},
		{"heads_for_values", patch{"kv.Machine.readSpreadShort", ` || limit > maxRecordHeader && r.depth < depthWhole`, ``}},
		{"old_ticks", patch{"kv.Machine.rememberIfNew", `m.Once.Admits(m.tickOf(&s.retry), m.ticks.now) && `, ``}},
		{"full_quotas", patch{"dedup.Store.AddIfNew", `!s.hasAmpleRoom(w)`, `false`}},
		{"repeats_under_a_token", patch{"dedup.Store.AddIfNew", `; isKnown {`, `; isKnown && false {`}},
		{"repeats_in_a_session", patch{"dedup.Store.AddIfNew", `status != Unknown`, `status == BelowFloor`}},
		{"entries_are_redated", patch{"kv.Machine.settleShort", `r.clock > s.time`, `false`}},
	} {
		table = append(table, mutant{"short_path/" + m.name, "kv.TestTheShortPathChangesNoResult", unitTest, []patch{m.patch}})
	}
}
