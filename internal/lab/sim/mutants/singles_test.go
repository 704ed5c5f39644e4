package mutants

// Like those in backstops_test.go, each of these guards is, or once was, one of several that another mutant removes.
func init() {
	table = append(table, []mutant{
		{"singles/grant_names_its_holder", "lease.TestHolderUntil", unitTest, []patch{
			{"lease.Holder.Granted", `g.Holder != h.self || `, ``},
		}},
		{"singles/roll_needs_every_voter", "paxos.TestRollNeedsAllAtOneInstant", unitTest, []patch{
			{"paxos.Roll.Complete", `!known || entry.answered <= r.changedAt`, `known && entry.answered <= r.changedAt`},
		}},
		{"singles/leader_orders_a_write_once", "replica.TestALeaderOrdersOnlyAnOriginsNextWrite", unitTest, []patch{
			{"replica.leader.isNext", `w.Seq == `, `w.Seq != 0 && w.Seq <= `},
		}},
		{"singles/ledger_applies_a_write_once", "replica.TestOnlyAnOriginsNextWriteTakesEffect", unitTest, []patch{
			{"replica.ledger.apply", `w.Seq == last+1`, `w.Seq <= last+1`},
		}},
		{"singles/backlog_is_excused", "route.TestALeaderIsExcusedABacklogOnlyOnAFullLink", unitTest, []patch{
			{"route.gauge.backlogDelay", `!g.isFull(now, load)`, `true`},
		}},
		{"singles/large_write_is_excused", "route.TestALeaderIsExcusedALargeWrite", unitTest, []patch{
			{"route.Router.Path", `largeWriteDelay(leader, load)`, `0`},
		}},
		{"singles/late_log_pays_the_toll", "lending.TestOnlyATakeoverSparesAUserTheTollForAWait", unitTest, []patch{
			{"lending.Lender.TakeBack", `l.terms.TakingOver`, `l.terms.Brief`},
		}},
		{"singles/late_log_leaves_no_room", "lending.TestOnlyATakeoverExcusesAWriteWithoutRoom", unitTest, []patch{
			{"lending.Lender.LeavesRoom", `l.terms.TakingOver`, `l.terms.Brief`},
		}},
		{"singles/patterns_keep_to_the_rights", "notify.TestAMessageTriesNoPatternOfAUserWhoMayNotHearIt", unitTest, []patch{
			{"notify.topics.match", `wants(user, message)`, `wants(user, message) || true`},
		}},
		{"singles/no_ticket_behind_a_write", "sequence.TestNoReadBehindAWriteGetsATicket", unitTest, []patch{
			{"sequence.Queue.issueTickets", `case Write, Barrier:`, `case Barrier:`},
		}},
		{"singles/seal_names_its_process", "recovery.TestASealTakesOrdersOnlyInTurn", unitTest, []patch{
			{"recovery.Seal.seal", `!slices.Contains(o.Founders, s.self)`, `slices.Contains(o.Founders, wire.Peer{})`},
		}},
		{"singles/tail_ends_at_a_void", "recovery.TestATailEndsBeforeItsFirstVoidEntry", unitTest, []patch{
			{"recovery.describe", `paxos.IsVoid(e)`, `false`},
		}},
		{"singles/lost_history_is_a_known_past", "machine.TestOnlyADiskOfAnEarlierReleaseHasAnUnknownPast", unitTest, []patch{
			{"machine.Boot.NextHistory", `b.SavedHistory`, `false`},
		}},
		{"singles/loop_asks_if_it_may_block", "apply.TestTheLoopRunsOnlyAFewQuickCommands", unitTest, []patch{
			{"apply.Applier.Nudge", `!a.cfg.MayBlock()`, `true`},
		}},
		{"singles/only_a_slot_without_a_command_is_quick", "apply.TestTheLoopRunsOnlyAFewQuickCommands", unitTest, []patch{
			{"apply.Slot.isQuick", `s.Op == nil`, `true`},
		}},
		{"singles/overdrawn_is_over_the_limits", "kv.TestReleasedLevelsKeepTheirResults", unitTest, []patch{
			{"kv.call.withinLimits", `c.overdrawn()`, `false`},
		}},
		{"singles/failed_command_drops_its_changes", "kv.TestAnEntryHasTheKeysThatItChanged", unitTest, []patch{
			{"kv.op.call", `o.changes = nil`, ``},
		}},
		{"singles/long_unchosen_write_is_stuck", "replica.TestAWriteThatIsLongUnchosenCountsAsStuck", unitTest, []patch{
			{"replica.Replica.stuckWrite", `own[0].since+stuckAfter`, `own[0].since+time.Hour`},
		}},
		{"singles/no_grant_before_joining", "phase.TestWhatEachPhaseMayDo", unitTest, []patch{
			{"phase.State.MayGrant", `s.HasJoined() && `, ``},
		}},
		{"singles/only_named_keys_are_announced", "replica.TestOnlyAWriteThatNamesItsKeysIsAnnounced", unitTest, []patch{
			{"replica.canAnnounce", ` && !f.Total && len(f.Keys) > 0`, ``},
		}},
		{"singles/order_names_its_process", "replica.TestAnOrderForAnotherProcessIsStale", unitTest, []patch{
			{"replica.Moment.isStale", `seen.Incarnation != self || `, ``},
		}},
		{"singles/empty_disk_obeys_no_order", "sim.TestR14ADiskThatBeganEmptyObeysNoOrder", failure{"seal", `the order ended with <nil>`}, []patch{
			{"replica.Replica.Recover", ` || !r.flags().Has(wire.WholeDisk)`, ``},
		}},
		{"singles/joined_majority_ignores_a_later_era", "replica.TestANodeThatHearsAJoinedMajorityIgnoresALaterEra", unitTest, []patch{
			{"replica.Replica.meet", `r.hearsJoinedMajority()`, `false`},
		}},
		{"singles/replaced_only_without_voters", "replica.TestOnePeerOfALaterEraReplacesOnlyANodeThatLacksVoters", unitTest, []patch{
			{"replica.Replica.isReplacedBy", ` && r.lacksVoters()`, ``},
		}},
		{"singles/step_begins_a_quarantine", "sim.TestR9SoleVoterSteps", wrongAnswer, []patch{
			{"clocktrust.Judge.Read", `j.steppedAt = now.Mono`, ``},
		}},
		{"singles/step_forgets_the_estimates", "clocktrust.TestNoExchangeFromBeforeAStepRestoresTrust", unitTest, []patch{
			{"clocktrust.Judge.Read", `j.forgetEstimates()`, ``},
		}},
		{"singles/fault_is_no_update", "clocktrust.TestAReadingWithAFaultIsNoUpdateAfterAStep", unitTest, []patch{
			{"clocktrust.daemon.take", `r.Fault != ""`, `false`},
		}},
		{"singles/milestones_can_differ", "lineage.TestLogsDifferByTheirMilestonesAlone", unitTest, []patch{
			{"lineage.Differ", `Lineage(a.Milestones).Differs(b.Milestones, through)`, `false`},
		}},
		{"singles/forked_peer_is_not_fed", "feeding.TestAPeerThatHasForkedIsNotFed", unitTest, []patch{
			{"feeding.Feeder.mayBeFed", `p.Fork == nil`, `true`},
		}},
		{"singles/frozen_process_proposes_nothing", "phase.TestWhatEachPhaseMayDo", unitTest, []patch{
			{"phase.State.MayPropose", `s.Current()`, `s.reached`},
		}},
	}...)
}
