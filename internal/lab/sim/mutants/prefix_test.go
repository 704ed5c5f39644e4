package mutants

// These show that the scenarios of what a reader sees can fail. Some of the guards have a unit test too.
func init() {
	releaseEarly := patch{"release.Tracker.fallDue", `w.due = true`, `for _, e := range t.unreleased { e.due = e.due || e.slot <= w.slot }`}
	ignoreTicket := patch{"gate.Gate.redeem", `shown.last < awaited`, `false`}
	skipCheck := patch{"gate.Gate.redeem", `g.overlapped(keys, shown)`, `0 * shown.last`}
	// Only a barrier is as short as a command of one byte.
	skipBarrier := patch{"replica.Replica.Submit", `r.sampler.NoteWrite(quote)`, `if m := r.cfg.Machine; quote.Size() == m.Quote([]byte{0}).Size() {
		quote.Footprint()
		done(quote.(interface{ Run(bool) []byte }).Run(true), nil)
		return
	}`}
	table = append(table, []mutant{
		{"R5/log_order_for_readers", "sim.TestAReaderSeesOnlyPrefixesOfTheLog", wrongAnswer, []patch{
			releaseEarly,
			{"stamping.Turn.Stamp", `!isRead`, `!isRead || string(f.Keys[0]) == "near"`}, // a second guard
		}},
		{"R5/log_order_for_scans", "sim.TestScansAgreeWithGet", wrongAnswer, []patch{releaseEarly}},
		{"trap/stream_waits_for_all_before", "sim.TestStreamIncludesEveryAcknowledgedWrite", wrongAnswer, []patch{skipBarrier}},
		{"trap/scan_waits_for_all_before", "sim.TestAScanWaitsForAWriteThatIsCarriedOutLate", wrongAnswer, []patch{skipBarrier}},
		{"trap/many_keys_wait_for_each", "sim.TestMultiKeyReadWaitsUntilEachOfItsKeysIsWritten", wrongAnswer, []patch{ignoreTicket, skipCheck}},
		{"R23/a_look_is_checked_for_its_whole_group", "gate.TestAReadStartsAfreshIfAnyKeyOfItsGroupChanges", unitTest, []patch{
			{"gate.Gate.id", `roster.Unit(key)`, `key[:]`},
		}},
	}...)
}
