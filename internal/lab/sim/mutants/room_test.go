package mutants

// These are the guards against full disks.
func init() {
	table = append(table, []mutant{
		{"room/writes_are_refused", "sim.TestFullDisksRefuseOnlyWhatAddsData", unbounded, []patch{
			{"intake.Intake.CheckWrite", `!in.hasRoomFor(quote)`, `false`},
		}},
		{"room/deletions_go_on", "sim.TestFullDisksRefuseOnlyWhatAddsData", noProgress, []patch{
			{"intake.Intake.hasRoomFor", `in.LacksRoom(quote.NeedsRoom())`, `true`},
		}},
		{"room/expiry_is_paced", "sim.TestExpiryIsPacedWhileRoomIsScarce", unbounded, []patch{
			{"replica.choreLine.isFull", `l.room.IsPaced(r.now.Mono)`, `false`},
		}},
		{"room/expiry_waits_for_room", "sim.TestExpiryLeavesTheLastRoomToDeletions", unbounded, []patch{
			{"intake.Intake.AdmitsChore", `c.overdrawn >= choreOverdraft`, `false`},
		}},
		{"room/reads_end_no_keys_without_room", "sim.TestReadsOfOverdueKeysLeaveTheLastRoomToDeletions", unbounded, []patch{
			{"kv.quote.FitTo", `q.op.meter == formEndingRead`, `false`},
		}},
		{"room/reads_need_room_at_level_1", "sim.TestReadsOfOverdueKeysNeedRoomAtLevelOne", unbounded, []patch{
			{"kv.quote.NeedsRoom", `q.op.meter == formEndingRead`, `false`},
		}},
		{"room/logged_reads_are_paced", "sim.TestReadsThroughTheLogArePacedOnFullDisks", unbounded, []patch{
			{"intake.Intake.HasRoomForLoggedRead", `in.room.reads.isAfter(mono+readBurst)`, `false`},
		}},
		{"room/every_step_counts", "sim.TestFullDisksRefuseOnlyWhatAddsData", unbounded, []patch{
			{"kv.quote.NeedsRoom", `min(room, command.needsRoom())`, `max(room, command.needsRoom())`},
		}},
		{"room/rewrites_are_paced", "sim.TestRewritesSlowDownOnFullDisks/allowed", unbounded, []patch{
			{"intake.Intake.bearsFullSpeed", `in.room.level == machine.Ample`, `true`},
		}},
		{"room/small_disks_are_paced", "sim.TestRewritesSlowDownOnFullDisks/small_disks", unbounded, []patch{
			{"intake.Intake.bearsFullSpeed", `!isTight`, `(true || isTight)`},
		}},
		{"room/plain_writes_are_paced", "sim.TestPlainWritesSlowDownOnSmallDisks", unbounded, []patch{
			{"intake.Intake.pace", `work /= tightSpeedup`, `work = 0`},
		}},
		{"room/plain_writes_have_their_own_pace", "sim.TestSmallWritesPassPacedRewrites", timing, []patch{
			{"intake.Intake.isPaced", `in.hasPlainPace(excess)`, `false`},
		}},
		{"room/waiting_writes_are_paced", "sim.TestRewritesSlowDownOnFullDisks/already_waiting", unbounded, []patch{
			{"intake.Intake.fits", `in.isPaced(v.Mono, t, excess)`, `false`},
		}},
		{"room/watches_take_room", "sim.TestWatchesAreRefusedWithDeletions", unbounded, []patch{
			{"kv.Command.needsRoom", `c.Kind == Watch`, `false`},
		}},
		{"room/a_stream_that_cannot_fit_gives_way", "sim.TestAStreamThatCannotFitGivesWayOnceTheDisksAreFull", unbounded, []patch{
			{"kv.squeeze.limit", `s.squeezed`, `false`},
		}},
		{"room/the_stream_stays_while_there_is_room", "sim.TestAStreamThatCannotFitGivesWayOnceTheDisksAreFull", wrongAnswer, []patch{
			{"kv.squeeze.review", `s.squeezed || full`, `full || !full`},
		}},
		{"room/the_stream_outlasts_a_pause", "sim.TestOnePauseBesideOneFullDiskCostsTheStreamNothing", wrongAnswer, []patch{
			{"intake.Intake.DisksAreFull", `len(table.View().Voters)`, `table.CountVoters(peers.Any)`},
		}},
		{"room/a_minority_stops_nothing", "sim.TestAFullDiskStopsWritesOnlyIfItsVoterIsNeeded", noProgress, []patch{
			{"intake.Intake.WatchRoom", `table.CountVoters(peers.Any)-scarce >= table.View().Majority()`, `false`},
		}},
		{"room/silent_voters_have_none", "sim.TestAFullDiskStopsWritesOnlyIfItsVoterIsNeeded", unbounded, []patch{
			{"intake.Intake.WatchRoom", `table.CountVoters(peers.Any)`, `len(table.View().Voters)`},
		}},
	}...)
}
