package mutants

// The guards of detours through two peers, and those that shorten a takeover.
func init() {
	table = append(table, []mutant{
		{"R11/two_relays", "sim.TestR11AVoterTwoRelaysFromTheLeaderTakesWrites", noProgress, []patch{
			{"route.Router.pickWay", `r.pickTwoRelays(to, relays)`, `Detour{}`},
		}},
		{"R11/a_link_must_work_both_ways", "sim.TestALinkThatIsCutOneWayIsLeftBothWays/from_the_leader", timing, []patch{
			{"route.Router.pickWay", `!to.comesOnlyRound`, `true`},
		}},
		{"stalls/parcels_are_smaller_over_TCP", "sim.TestLeaderPausesBehindAMiddlingValueOverTCP/400000", timing, []patch{
			{"shipping.Shipper.Pack", `!p.Route.HasDatagrams()`, `false`},
		}},
		{"stalls/whole_values_take_turns", "sim.TestLeaderPausesAmidABurstOfLargeValues/600ms", timing, []patch{
			{"pressure.Gauge.HoldsLarge", `flight.Bytes+size > bound`, `bound < 0`},
		}},
		{"stalls/a_parcel_is_no_surge", "sim.TestAStreamOfLargeValuesUnseatsNoLeader", timing, []patch{
			{"replica.Replica.noteOrdered", `!r.shipper.WentAhead(r.awake, w.Command)`, `true`},
		}},
		{"R11/a_busy_link_may_pause", "sim.TestAVoterThatCatchesUpKeepsALinkThatPauses", timing, []patch{
			{"linking.Links.stuckHop", `router.WasBusy(v.Now)`, `load.IsBusy()`},
		}},
		{"R11/feed_is_heard_directly", "sim.TestR11AReaderKeepsItsFeedBesideABlindDetour", noProgress, []patch{
			{"feeding.Feeder.compareFeeds", `f.self.Report().Hears(a.Node)`, `f.self.Report().Hears(b.Node)`},
			{"route.Node.isDoubtfulWayTo", `n.comesOnlyRound || !n.hears(to)`, `false`}, // a second guard
		}},
		{"removed/is_no_second_relay", "sim.TestR15ARemovedNameIsNoSecondRelay/ballot", wrongAnswer, []patch{
			{"replica.Replica.turnsAway", `r.shutsOut(m.Then)`, `false`},
		}},
		{"removed/second_relay_stops_nobody", "sim.TestR15ARemovedNameIsNoSecondRelay/stop", fork, []patch{
			{"replica.Replica.takesWordOf", `!r.shutsOut(m.Then)`, `true`},
		}},
		{"stalls/leader_is_the_last_relay", "sim.TestLeaderPausesWhileOtherLinksAreCut/two_links_of_aps", timing, []patch{
			{"route.Router.detourLength", `via.Name == r.leader`, `false`},
		}},
		{"stalls/misses_save_a_wait", "sim.TestLeaderPausesWhileOtherLinksAreCut/one_far_link", timing, []patch{
			{"leadership.Adviser.wantsChange", `a.isLost`, `false`},
		}},
		{"stalls/misses_alone_unseat_nobody", "sim.TestAShortFreezeUnseatsNoLeader", timing, []patch{
			{"leadership.Adviser.wantsChange", `a.isLost`, `true`},
		}},
		{"stalls/ranking_is_steady", "sim.TestJitterDoesNotReorderTheBackups", timing, []patch{
			{"leadership.succession.Rank", `*placeWorth`, `*0`},
		}},
		{"stalls/old_complaints_count", "sim.TestOldComplaintsCountWhenAThirdVoterPauses", timing, []patch{
			{"leadership.Adviser.lacksMajority", `v.Now > a.contentAt.Add(calmSpell)`, `false`},
		}},
		{"stalls/detour_must_bring_the_log", "sim.TestAVoterThatIsBehindOnADetourDelaysNoTakeover", timing, []patch{
			{"leadership.Adviser.isServed", `n.Admitted`, `true`},
		}},
		{"stalls/part_of_a_message_is_progress", "sim.TestOneHugeWriteCostsNoDetour", timing, []patch{
			{"route.arrival.isLarge", `a.bytes >= largeMessage`, `false`},
		}},
		{"stalls/a_large_message_has_a_wake", "route.TestALinkIsExcusedJustAfterALargeMessage", unitTest, []patch{
			{"route.Node.IsSendingLargeMessage", `now < n.arrival.wakeEnds`, `false`},
		}},
		{"parcels/omitted_bytes_are_checked", "sim.TestOmittedBytesAreNotTakenFromAnotherBallot", fork, []patch{
			{"parcel.Store.Restore", `sha256.Sum256(end) != o.Digest`, `end == nil`},
		}},
		{"parcels/missing_bytes_lose_the_message", "parcel.TestAParcelIsLeftOutOnlyForItsHolderAndOnlyForAWhile", unitTest, []patch{
			{"parcel.Store.Restore", `sha256.Sum256(end) != o.Digest`, `end != nil && sha256.Sum256(end) != o.Digest`},
		}},
		{"parcels/sender_compares_the_bytes", "sim.TestTwoLargeValuesOfOneSizeAreNotMixedUp", wrongAnswer, []patch{
			{"parcel.Store.heldEndOf", `bytes.HasSuffix(command, p.body)`, `len(command) == headSize+len(p.body)`},
		}},
		{"parcels/repeat_is_whole", "parcel.TestATailIsLeftOutOnlyOnce", unitTest, []patch{
			{"parcel.Tail.spend", `t.after = slot`, ``},
		}},
		{"parcels/large_value_goes_ahead", "sim.TestLeaderPausesBehindALargeValue", timing, []patch{
			{"shipping.Shipper.IsOnItsWay", `shipment.Digest != nil`, `false`},
		}},
		{"parcels/wait_is_no_reason_to_refuse", "sim.TestAConnectionKeepsItsOrderBehindAParcel", noProgress, []patch{
			{"intake.Queue.timeout", `q.hadParcel`, `false`},
		}},
		{"parcels/tail_is_left_out", "sim.TestATakeoverDoesNotSendTheTailAgain", timing, []patch{
			{"parcel.Tail.LeaveBallot", `peer.Lead.Ballot != ballot`, `true`},
		}},
		{"stalls/queued_log_is_no_sign_of_life", "sim.TestLeaderPausesBehindABurstOnNarrowLinks", timing, []patch{
			{"route.life.hear", `&& hasDatagrams`, `&& false`},
			{"route.life.hear", `now.Add(-l.queue)`, `now`}, // a second guard
		}},
		{"stalls/overtaken_log_is_old", "sim.TestAQueuedLogDelaysNoTakeoverOverTCP", timing, []patch{
			{"route.life.hear", `now.Add(-l.queue)`, `now`},
		}},
		{"stalls/general_loss_is_excused", "sim.TestLossesOnAllLinksUnseatNoLeaderOverTCP", timing, []patch{
			{"route.Router.RepairDelay", `lossy <= sound`, `lossy >= sound`},
		}},
		{"stalls/standing_queue_is_excused", "sim.TestTheQueueThatABurstLeavesCostsNoTakeover", timing, []patch{
			{"route.gauge.standingQueue", `now < g.drainsUntil`, `false`},
		}},
		{"stalls/log_after_a_cut_is_excused", "sim.TestTheLogThatFollowsACutIsNotTakenForASickLeader", timing, []patch{
			{"route.cutDelay", `load.SinceCut < cutDrain`, `false`},
		}},
		{"stalls/a_cut_blames_no_link", "sim.TestACutIsNotHeldAgainstALink", timing, []patch{
			{"linking.Links.stuckHop", `, l.cfg.Monitor.DeafAt()`, ``},
		}},
		{"stalls/general_loss_bars_no_holder", "sim.TestLossesOnAllLinksUnseatNoLeaderOverTCP", timing, []patch{
			{"monitor.Monitor.lags", `m.router.RepairDelay(&p.Route)`, `time.Duration(0)`},
		}},
		{"stalls/relays_work_both_ways", "sim.TestADetourAvoidsASecondLinkThatIsCutOneWay", timing, []patch{
			{"route.Node.isDoubtfulWayTo", `n.comesOnlyRound || !n.hears(to)`, `false`},
		}},
		{"stalls/a_burst_goes_ahead", "sim.TestLeaderPausesBehindSeveralMiddlingValuesOverTCP", timing, []patch{
			{"parcel.Store.JoinsBurst", `now < s.burstEnds`, `isQuiet`},
		}},
		{"stalls/datagrams_excuse_no_silence", "sim.TestLeaderPausesBehindABurstOnNarrowLinks", timing, []patch{
			{"route.Router.Path", `!leader.reading.Datagrams`, `true`},
		}},
		{"stalls/burst_goes_by_bytes", "sim.TestABurstOfFewSlotsCostsNoTakeover", timing, []patch{
			{"route.Surges.Note", `s.excess >= limit`, `false`},
		}},
	}...)
}
