package mutants

// The guards that keep a change of master, or a close, from making a stock client apply a write twice.
func init() {
	table = append(table, []mutant{
		{"sentinel/rueidis_gets_no_long_run_of_events", "sentinel.TestAClientThatResubscribesGetsNoLongRunOfEvents", unitTest, []patch{
			{"sentinel.session.unsubscribe", `s.resubscribes = true`, ``},
		}},
		{"sentinel/abandoned_node_sends_readers_away", "sentinel.TestANodeThatIsCutOffSendsItsReadersAwayThoughNoPeerWasServing", unitTest, []patch{
			{"sentinel.directory.isStray", `d.isAbandoned()`, `false`},
		}},
		{"sentinel/late_writers_are_sent_away", "sentinel.TestAMasterThatIsCutOffSendsLateWritersAwayToo", unitTest, []patch{
			{"master.Keeper.notePermit", `reached && k.MayHaveSeat()`, `reached && k.unsureFor < 2*AbandonAfter && k.MayHaveSeat()`},
		}},
		{"R22/permit_lapses", "sim.TestR22ACutOffMasterRepeatsNoWrite", wrongAnswer, []patch{
			{"master.Reading.Permit", `now < r.WritesUntil`, `true`},
		}},
		{"R22/no_permit_while_vacant", "sim.TestR22AMasterThatIsWronglyGivenUpRepeatsNoWrite", wrongAnswer, []patch{
			{"master.Keeper.Reading", `!slices.ContainsFunc(k.ownSeats(), isVacant)`, `true`},
		}},
		{"R22/successor_waits", "sim.TestR22ACutOffMasterRepeatsNoWrite", wrongAnswer, []patch{
			{"master.Keeper.tendOthersSeat", `wait := vacancy`, `wait := Validity`},
		}},
		{"R22/only_death_shortens_the_wait", "sim.TestR22ACutOffMasterRepeatsNoWrite", wrongAnswer, []patch{
			{"master.Keeper.tendOthersSeat", `if died {`, `if true {`},
		}},
		{"R22/change_is_conditional", "master.TestAChangeAppliesOnlyToTheTermThatItStates", unitTest, []patch{
			{"master.Record.Apply", `seat.Term == next.Seat(seat.Region).Term`, `true`},
		}},
		{"R22/replaced_master_evicts", "sim.TestR22AWokenMasterThatWasReplacedStartsNoWrite", wrongAnswer, []patch{
			{"master.Keeper.EndRead", `k.clients.Evict()`, ``},
		}},
		{"R22/cut_off_master_evicts", "sim.TestR22ACutOffMasterSendsItsClientsAway", noProgress, []patch{
			{"master.Keeper.notePermit", `k.clients.Evict()`, ``},
		}},
		{"R22/sentinel_needs_a_recent_read", "sim.TestR22ALostMajorityMovesNoMaster", wrongAnswer, []patch{
			{"master.Reading.Master", `now < r.Until`, `true`},
		}},
		{"R22/sentinel_names_only_the_seated", "sim.TestR22NoAnswerWithTheOldMasterArrivesBehindTheNews", wrongAnswer, []patch{
			{"master.Reading.Master", `seat.State == Seated`, `seat.Term != 0`},
		}},
		{"R22/closing_outlasts_late_answers", "sim.TestR22NoAnswerWithTheOldMasterArrivesBehindTheNews", wrongAnswer, []patch{
			{"master.Keeper.advance", `now-k.watch(seat.Region).seenAt < ClosingTime`, `false`},
		}},
		{"R22/move_drains", "sim.TestR22AStopRepeatsNoWriteOfAClientThatStallsAndHearsNothing", wrongAnswer, []patch{
			{"master.Keeper.advance", `overdue || k.clients.Drained() && k.clients.Seal()`, `true`},
		}},
		{"R22/move_awaits_answers", "sim.TestR22AStopAndAHandBackRepeatNoWrite", wrongAnswer, []patch{
			{"master.Keeper.advance", `k.clients.Seal()`, `true`},
		}},
		{"R22/hand-back_gives_notice", "sim.TestR22AStopAndAHandBackRepeatNoWrite", wrongAnswer, []patch{
			{"master.Keeper.finish", `now-m.toldAt >= Notice`, `true`},
		}},
		{"R22/hand-back_awaits_every_sentinel", "sim.TestR22ASentinelThatFreezesInAHandBackRepeatsNoWrite", wrongAnswer, []patch{
			{"master.Keeper.finish", `advice.HaveTold(m.namedIn)`, `true`},
		}},
		{"R22/untold_hand-back_closes", "sim.TestR22ASentinelThatFreezesInAHandBackRepeatsNoWrite", wrongAnswer, []patch{
			{"master.Keeper.finish", `k.clients.Abandon()`, ``},
		}},
		{"R22/sentinels_say_what_they_told", "sentinel.TestAHandBackClosesItsConnectionsIfASentinelFreezesInIt", unitTest, []patch{
			{"sentinel.advice.HaveTold", `c.Told < version`, `false`},
		}},
		{"R22/port_closes_after_the_last_answer", "sentinel.TestAMasterThatStopsWhileItIsCutOffFirstAnswersItsWrites", unitTest, []patch{
			{"sentinel.Sentinel.Withdraw", `s.mayBeMaster()`, `false`},
		}},
		{"R22/calling_off_awaits_the_log", "sim.TestR22AHandBackThatIsCalledOffRepeatsNoWrite", wrongAnswer, []patch{
			{"master.Keeper.callOff", `len(changes) == 0`, `true`},
		}},
		{"R22/master_reclaims", "sim.TestR22AShortFreezeMovesNoMaster", timing, []patch{
			{"master.Keeper.tendOwnSeats", `seat.State != Seated,`, `false,`},
		}},
		{"R22/leader_is_patient", "sim.TestR22AShortFreezeMovesNoMaster", timing, []patch{
			{"master.Keeper.tendOthersSeat", `w.missedFor >= patience`, `w.missedFor > 0`},
		}},
		{"R22/overtaken_read_is_ignored", "master.TestAnOvertakenReadChangesNothingAndARecoveryDoes", unitTest, []patch{
			{"master.Keeper.EndRead", `if overtaken {`, `if false && overtaken {`},
		}},
		{"R22/no_majority_no_blame", "master.TestTimeWithoutAMajorityCountsAgainstNoMaster", unitTest, []patch{
			{"master.Keeper.Step", `w.missedFor = 0`, `_ = w`},
		}},
		{"R22/read_goes_through_the_gate", "sim.TestR22ALostMajorityMovesNoMaster", wrongAnswer, []patch{
			{"kv.Machine.TryMasters", `return record, verdict == gate.Answered`, `_ = verdict; return m.Masters(), true`},
		}},
		{"R22/change_is_released_like_a_write", "kv.TestTheRecordOfTheMastersIsReadAndWrittenLikeAKey", unitTest, []patch{
			{"kv.mastersOp.Footprint", `Writes: o.writes`, `Writes: false`},
		}},
		{"R22/lull_outlasts_a_stall", "sim.TestR22AStopRepeatsNoWriteOfAClientThatStallsAndHearsNothing", wrongAnswer, []patch{
			{"drain.lull.look", `s.now-l.lastWrite >= OpenFor && (l.whole >= wholeLooks || silentFor >= Silence)`, `silentFor >= time.Second`},
		}},
		{"R22/lone_write_awaits_silence", "server.TestNoPartingCutsAPipelineThatBeginsInItAndStalls", unitTest, []patch{
			{"drain.lull.look", `s.waiting && silentFor >= Silence`, `s.waiting && silentFor >= time.Second`},
		}},
		{"R22/lull_is_answered", "server.TestAHoldStopsNewWritesAndDrainsTheRest", unitTest, []patch{
			{"drain.Drain.IsQuiet", `d.lull.answered >= d.lull.owed`, `true`},
		}},
		{"R22/replies_are_acknowledged", "server.TestAHandoverWaitsUntilItsRepliesAreAcknowledged", unitTest, []patch{
			{"server.conn.hasDelivered", `c.lender == nil`, `true`},
		}},
		{"R22/no_write_starts_just_before_a_time-out", "server.TestAHandoverMakesNoPlainClientRepeatAWriteAtItsTimeOut", unitTest, []patch{
			{"drain.Drain.decide", `waited < afterTimeOut`, `false`},
		}},
		{"R22/staying_write_awaits_silence", "server.TestAHandoverCutsNoStalledPipelineOfAConnectionThatStays", unitTest, []patch{
			{"drain.lull.look", `s.waiting && silentFor >= Silence`, `s.waiting && (silentFor >= Silence || !l.open && silentFor >= time.Second)`},
		}},
		{"R22/no_lull_inside_a_command", "server.TestAPartingWaitsForAClientThatStallsInsideACommand", unitTest, []patch{
			{"server.conn.look", `_, v.HasMore = c.Input()`, ``},
		}},
		{"R22/lone_write_is_not_refused", "server.TestNoPartingRefusesAClientThatSendsOneCommandAtATime", unitTest, []patch{
			{"drain.lull.look", `s.now-silentFor+Silence > s.waitingSince+MaxWait`, `true`},
		}},
		{"R22/plain_client_writes_in_a_hand-back", "server.TestAHandoverFailsNoCommandOfAPlainGoRedisThatNeverRetries", unitTest, []patch{
			{"drain.lull.look", `|| s.stays`, ``},
		}},
		{"R22/held_write_is_dropped", "server.TestAHeldWriteIsDroppedIfItsClientHangsUp", unitTest, []patch{
			{"server.conn.look", `c.isDeserted()`, `false`},
		}},
		{"R22/queued_write_is_dropped", "server.TestAWriteThatAwaitsItsTurnIsDroppedIfItsClientHangsUpInAHold", unitTest, []patch{
			{"server.conn.isDeserted", `c.hasQueuedWhatWouldBeHeld()`, `false`},
		}},
		{"R22/held_write_keeps_the_promise", "server.TestAHoldKeepsNoWriteWaitingBeyondThePromise", unitTest, []patch{
			{"drain.Drain.decide", `waited < MaxPause`, `true`},
		}},
		{"R22/evicted_connection_is_barred", "server.TestAnEvictedConnectionStartsNoWrite", unitTest, []patch{
			{"server.evict", `c.barred.Store(true)`, ``},
		}},
		{"R22/refused_writer_is_sent_away", "server.TestAnEvictedConnectionIsClosedEvenIfItsWritesAreRefused", unitTest, []patch{
			{"server.conn.postpone", `c.barred.Load()`, `false`},
		}},
		{"R22/record_is_of_one_cluster", "sentinel.TestARestoredClusterNamesNoMasterOfTheOriginal", unitTest, []patch{
			{"master.Record.Of", `r.Cluster == cluster`, `true`},
		}},
		{"R22/reads_between_writes_are_given_up", "server.TestANodeInDoubtAnswersItsWritesBeforeTheyAreSentAgain", unitTest, []patch{
			{"server.conn.send", ` || p.Between()`, ``},
		}},
		{"R22/slow_read_behind_a_write_is_given_up", "server.TestANodeInDoubtGivesUpASlowReadBehindAWrite", unitTest, []patch{
			{"server.conn.giveUpWrites", `c.barrierRead != nil`, `false`},
		}},
		{"R22/server_asks_for_the_permit", "server.TestAWriteStartsOnlyWithAPermit", unitTest, []patch{
			{"server.conn.drainView", `c.server.options.Permit(c.now().Mono)`, `drain.Run`},
		}},
		{"R22/server_gives_up_in_time", "server.TestANodeInDoubtAnswersItsWritesBeforeTheyAreSentAgain", unitTest, []patch{
			{"server.conn.giveUpWrites", `case p.sent:`, `case false:`},
		}},
		{"R22/sentinel_gives_up_in_time", "sentinel.TestANodeThatIsCutOffAnswersItsWritesInTime", unitTest, []patch{
			{"sentinel.Sentinel.answerLateWrites", `now >= reading.WritesUntil`, `false`},
		}},
		{"R22/news_spares_late_subscribers", "sentinel.TestLateNewsGoesOnlyToThoseWhoCannotHaveHeardIt", unitTest, []patch{
			{"sentinel.session.AppendMessages", `s.listeningSince > e.unheard`, `false`},
		}},
		{"R22/old_news_is_not_sent", "sentinel.TestNewsThatHasWaitedIsNotSent", unitTest, []patch{
			{"sentinel.session.AppendMessages", `time.Since(e.at) > master.Validity`, `false`},
		}},
		{"R22/cut_off_sentinel_drops_subscribers", "sentinel.TestASentinelThatIsCutOffNamesNoMaster", unitTest, []patch{
			{"sentinel.Sentinel.setDirectory", `s.events.dropSubscribers()`, ``},
		}},
		{"R22/unnamed_writers_need_the_operator", "sentinel.TestAStandInWithUnnamedWritersWaitsForTheOperatorAndEverySentinel", unitTest, []patch{
			{"sentinel.advice.obstacle", `a.now.After(s.homeRequestEnds)`, `false`},
		}},
		{"R22/hand-back_needs_every_sentinel", "sentinel.TestAStandInWithUnnamedWritersWaitsForTheOperatorAndEverySentinel", unitTest, []patch{
			{"sentinel.advice.obstacle", `c.silentFor > 0 || !c.Serving`, `false`},
		}},
		{"R22/refusal_alone_is_no_death", "sentinel.TestAVigilTakesOnlyACloseAndThenARefusalForDeath", unitTest, []patch{
			{"sentinel.vigil.keep", `(dying || v.died.Load())`, `true`},
		}},
		{"R22/removed_node_lists_nothing", "sentinel.TestARemovedNodeNamesNoMaster", unitTest, []patch{
			{"sentinel.Sentinel.lookUp", `d.isOfMember()`, `true`},
		}},
		{"transaction/lull_awaits_the_exec", "server.TestNoPartingComesBetweenAWatchAndItsExec", unitTest, []patch{
			{"drain.Drain.lookForLull", `d.awaits(v.Now, v.Transaction)`, `false`},
		}},
		{"transaction/watch_begins_a_pipeline", "server.TestAHandoverAnswersAnExecThatIsQueuedBehindItsWatch", unitTest, []patch{
			{"drain.Drain.start", `e.Role == Multi`, `e.Role.opensTransaction()`},
			{"server.conn.noteStart", ` || p.is(kv.Watch)`, ``},
		}},
		{"transaction/watch_is_held", "server.TestNoPartingComesBetweenAWatchAndItsExec", unitTest, []patch{
			{"drain.Drain.judge", `e.Role == Other`, `e.Role == Other || e.Role.opensTransaction()`},
		}},
		{"transaction/stray_waits_without_limit", "server.TestAStrayIsNeverClosedInsideATransaction", unitTest, []patch{
			{"drain.Drain.Leave", `isUrgent &&`, ``},
		}},
		{"transaction/last_watch", "server.TestAHandoverEndsAlthoughAWatchDoesNot", unitTest, []patch{
			{"drain.transactions.judge", `t.UrgedFor(now) > lastWatch`, `false`},
		}},
		{"transaction/late_exec_is_null", "server.TestAWatchedExecThatMissesAHandoverRepliesNullAtOnce", unitTest, []patch{
			{"drain.Drain.judgeInParting", `e.Role != Write`, `e.Role.opensTransaction()`},
		}},
		{"transaction/queued_watch_is_dropped", "server.TestAQueuedWatchIsDroppedIfItsClientHangsUpInAHold", unitTest, []patch{
			{"server.conn.hasQueuedWhatWouldBeHeld", `p.role() != drain.Other`, `p.isResendable()`},
		}},
	}...)
}
