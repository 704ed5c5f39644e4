package mutants

// These are the guards against full disks.
func init() {
	table = append(table, []mutant{
		{"room/writes_are_refused", "sim.TestFullDisksRefuseOnlyWhatAddsData", unbounded, []patch{
			{"replica.Replica.Submit", `r.life.room != machine.Ample`, `false`},
		}},
		{"room/deletions_go_on", "sim.TestFullDisksRefuseOnlyWhatAddsData", noProgress, []patch{
			{"replica.Replica.Submit", `r.lacksRoom(quote.NeedsRoom())`, `true`},
		}},
		{"room/expiry_is_paced", "sim.TestExpiryIsPacedWhileRoomIsScarce", unbounded, []patch{
			{"replica.choreLine.isFull", `r.now.Mono < l.room.pacedUntil`, `false`},
		}},
		{"room/expiry_waits_for_room", "sim.TestExpiryLeavesTheLastRoomToDeletions", unbounded, []patch{
			{"replica.choreRoom.admits", `c.overdrawn >= choreOverdraft`, `false`},
		}},
		{"room/reads_end_no_keys_without_room", "sim.TestReadsOfOverdueKeysLeaveTheLastRoomToDeletions", unbounded, []patch{
			{"kv.quote.FitTo", `q.op.meter == formEndingRead`, `false`},
		}},
		{"room/reads_need_room_at_level_1", "sim.TestReadsOfOverdueKeysNeedRoomAtLevelOne", unbounded, []patch{
			{"kv.quote.NeedsRoom", `q.op.meter == formEndingRead`, `false`},
		}},
		{"room/logged_reads_are_paced", "sim.TestReadsThroughTheLogArePacedOnFullDisks", unbounded, []patch{
			{"replica.Replica.readThroughLog", `r.readsOutrunTheDisks()`, `false`},
		}},
		{"room/every_step_counts", "sim.TestFullDisksRefuseOnlyWhatAddsData", unbounded, []patch{
			{"kv.quote.NeedsRoom", `min(room, command.needsRoom())`, `max(room, command.needsRoom())`},
		}},
		{"room/rewrites_are_paced", "sim.TestRewritesSlowDownOnFullDisks/allowed", unbounded, []patch{
			{"replica.Replica.bearsFullSpeed", `r.life.room == machine.Ample`, `true`},
		}},
		{"room/small_disks_are_paced", "sim.TestRewritesSlowDownOnFullDisks/small_disks", unbounded, []patch{
			{"replica.Replica.bearsFullSpeed", `!tight`, `(true || tight)`},
		}},
		{"room/plain_writes_are_paced", "sim.TestPlainWritesSlowDownOnSmallDisks", unbounded, []patch{
			{"replica.Replica.pace", `work /= tightSpeedup`, `work = 0`},
		}},
		{"room/plain_writes_have_their_own_pace", "sim.TestSmallWritesPassPacedRewrites", timing, []patch{
			{"replica.Replica.isPaced", `r.hasPlainPace(excess)`, `false`},
		}},
		{"room/waiting_writes_are_paced", "sim.TestRewritesSlowDownOnFullDisks/already_waiting", unbounded, []patch{
			{"replica.Replica.hasRoom", `r.isPaced(t, excess)`, `false`},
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
			{"replica.disksAreFull", `len(view.Voters)`, `r.peers.CountVoters(peers.Any)`},
		}},
		{"room/a_minority_stops_nothing", "sim.TestAFullDiskStopsWritesOnlyIfItsVoterIsNeeded", noProgress, []patch{
			{"replica.Replica.clusterRoom", `r.peers.CountVoters(peers.Any)-scarce >= r.chosen.view.Majority()`, `false`},
		}},
		{"room/silent_voters_have_none", "sim.TestAFullDiskStopsWritesOnlyIfItsVoterIsNeeded", unbounded, []patch{
			{"replica.Replica.clusterRoom", `r.peers.CountVoters(peers.Any)`, `len(r.chosen.view.Voters)`},
		}},
	}...)
}
