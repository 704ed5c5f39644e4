package mutants

// These are the guards of a local read: its ticket, its wait, the check after its look, and the index of marks.
func init() {
	const (
		checked = "gate.TestAReadIsCheckedAfterItsLook"
		plain   = "gate.TestTicketsMatchAPlainSearch"
		raced   = "gate.TestConcurrentReadsAreNeitherTornNorStale"
	)
	table = append(table, []mutant{
		{"R7/no_truncation", "sim.TestR7MarksOutliveTheirBallot", wrongAnswer, []patch{
			{"replica.Replica.adopt", `r.log.Adopt(lead.Ballot)`, `r.log.Adopt(lead.Ballot); r.cfg.Gate.Expire(-1)`},
			{"gate.Gate.Expire", `g.index.sweep(g.applied.load())`, `if since == -1 { clear(g.index.buckets) }`},
		}},
		{"R7/a_new_ballot_hides_no_mark", "gate.TestOverwrittenMark", unitTest, []patch{
			{"gate.index.search", `newest = e.mark.highest`, `return e.mark.highest`},
		}},
		{"R7/nor_the_highest_marked_slot", plain, unitTest, []patch{
			{"gate.Gate.newMark", `slot > g.marked.load()`, `true`},
		}},
		{"R7/marks_end_with_a_snapshot", "sim.TestR7MarksEndWhenASnapshotPassesThem", timing, []patch{
			{"apply.Applier.StartFrom", `a.cfg.Gate.Finish(c.Slot)`, ``},
		}},
		{"R9/a_slot_that_starts_is_in_effect", "gate.TestStampTakesEffectByEitherClockOrWhenExposed", unitTest, []patch{
			{"gate.span.isInEffect", `s.lowest <= at.started`, `false`},
		}},
		{"invariant/readers_are_told_of_a_start", "sim.TestR7ReceivedWriteHoldsReads", brokenInvariant, []patch{
			{"apply.runner.start", `r.cfg.Gate.Start(s.Number)`, ``},
		}},
		{"invariant/no_mark_is_left", "sim.TestR7ReceivedWriteHoldsReads", brokenInvariant, []patch{
			{"apply.runner.finish", `r.cfg.Gate.Finish(s.Number)`, ``},
		}},

		{"R20/lease_at_its_ticket", "gate.TestNoTicketWithoutALease", unitTest, []patch{
			{"gate.Gate.Ticket", `!p.allowsAll(now, keys)`, `false`},
		}},
		{"R20/ticket_covers_every_key", "sim.TestMultiKeyReadWaitsForItsLastKey", wrongAnswer, []patch{
			{"gate.Gate.newest", `range keys`, `range keys[:min(len(keys), 1)]`},
		}},
		{"R20/waits_for_its_ticket", "sim.TestR7ReceivedWriteHoldsReads", wrongAnswer, []patch{
			{"gate.Gate.redeem", `shown.last < awaited`, `false`},
		}},
		{"R20/a_queued_read_keeps_its_ticket", "server.TestQueuedReadsTakeEffectInOrder", unitTest, []patch{
			{"sequence.Queue.ticketInTurn", `q.commands[0].place().ticket`, `q.gate.Ticket(q.Now(), nil)`},
		}},
		{"R20/waits_for_no_later_write", "sim.TestHeldReadIsNotStarved", timing, []patch{
			{"gate.Gate.resumeFreed", `h := s.freed[0]`, `h := s.freed[0]; h.ticket = g.Ticket(g.clock(), h.keys)`},
		}},
		{"R20/check_after_the_look", raced, unitTest, []patch{
			{"gate.Gate.redeem", `g.overlapped(keys, shown)`, `0`},
		}},
		{"R20/check_of_one_key_too", "gate.TestAReadIsCheckedAfterItsLook", unitTest, []patch{
			{"gate.Gate.overlapped", `started <= shown.last`, `started <= shown.last || len(keys) == 1`},
		}},
		{"R20/check_of_the_epoch", checked, unitTest, []patch{
			{"gate.Gate.redeem", `g.permit.Load().epoch != p.epoch`, `false`},
		}},
		{"R20/no_look_while_closed", "gate.TestMultiKeyReadOfBusyKeys", unitTest, []patch{
			{"gate.Gate.redeem", `len(p.keys) == 0`, `false`},
		}},
		{"R20/check_of_what_is_swept", checked, unitTest, []patch{
			{"gate.Gate.overlapped", `g.index.hasSwept(shown.live)`, `false`},
		}},
		{"R20/check_covers_applied_marks", checked, unitTest, []patch{
			{"gate.Gate.newest", `beyond.live`, `g.index.live.Load()`},
		}},
		{"R20/wait_for_the_rest_of_a_slot", "gate.TestAReadResumedInTheMiddleOfASlotWaitsForItsEnd", unitTest, []patch{
			{"gate.Gate.resumeFreed", `verdict == Held`, `false`},
		}},
		{"R20/no_wait_for_an_idle_applier", "gate.TestAReadIsNotLeftToAnApplierThatHasJustFinished", unitTest, []patch{
			{"gate.Gate.park", `slot <= g.applied.load()`, `false`},
		}},
		{"R23/a_script_reads_its_whole_group", "sim.TestR23AScriptWaitsForWritesToKeysThatItDoesNotName", wrongAnswer, []patch{
			{"gate.Gate.id", `roster.Unit(key)`, `key[:]`},
		}},

		{"index/a_page_waits_for_its_highest_slot", "gate.TestAPageStaysUntilItsHighestSlotIsApplied", unitTest, []patch{
			{"gate.index.add", `max(page.highest, m.highest)`, `m.highest`},
		}},
		{"index/a_head_keeps_other_keys", plain, unitTest, []patch{
			{"gate.index.add", `before&0xff|`, ``},
			{"gate.Gate.id", `maphash.Bytes(g.seed, key)`, `maphash.Bytes(g.seed, key)>>3 | uint64(key[0])<<61`},
		}},
		{"index/a_bucket_keeps_other_keys", plain, unitTest, []patch{
			{"gate.index.add", `other == older`, `true`},
		}},
		{"index/a_leap_has_its_lowest_slot", plain, unitTest, []patch{
			{"gate.span.join", `min(s.lowest, other.lowest)`, `s.lowest`},
		}},
		{"index/a_leap_has_its_highest_slot", plain, unitTest, []patch{
			{"gate.span.join", `max(s.highest, other.highest)`, `s.highest`},
		}},
		{"index/a_leap_has_its_earliest_monotonic_time", plain, unitTest, []patch{
			{"gate.earliest", `min(a.From.Mono, b.From.Mono)`, `a.From.Mono`},
		}},
		{"index/a_leap_has_its_earliest_wall_time", plain, unitTest, []patch{
			{"gate.earliest", `min(a.From.Wall, b.From.Wall)`, `a.From.Wall`},
		}},
		{"index/a_leap_has_its_earliest_true_time", plain, unitTest, []patch{
			{"gate.earliest", `cmp.Or(a.TrueStop, b.TrueStop)`, `a.TrueStop`},
		}},

		{"table/no_read_beside_a_writer", "table.TestAReadWithoutTheLockGivesWayToAWriter", unitTest, []patch{
			{"table.seqlock.isStill", `since%2 == 0`, `true`},
			{"table.shard.tryGet", `!loadsKeepOrder`, `false`},
		}},
		{"table/no_read_across_a_write", "table.TestAReadWithoutTheLockGivesWayToAWriter", unitTest, []patch{
			{"table.seqlock.isStill", `l.version.Load() == since`, `true`},
		}},
	}...)
}
