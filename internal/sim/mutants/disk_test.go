package mutants

// These are the guards that keep one node's disk from holding up the others.
func init() {
	const hung = "sim.TestADiskFallsBehindTheLog/lone_voter/hung"
	table = append(table, []mutant{
		{"disk/lease_goes_first", hung, noProgress, []patch{
			{"replica.Replica.refusesLog", `!r.backlog.outrun || r.permit.wanting || !r.diskIsFull()`, `!r.diskIsFull()`},
		}},
		{"disk/log_is_refused", hung, unbounded, []patch{
			{"replica.Replica.pushBack", `r.refusesLog()`, `false`},
		}},
		{"disk/receives_while_needed", "sim.TestReadersLeaveAFeedWhoseDiskIsFullWithoutAGap", timing, []patch{
			{"replica.Replica.watchBacklog", `r.isNeeded()`, `false`},
		}},
		{"disk/old_feed_lingers", "sim.TestReadersLeaveAFeedWhoseDiskIsFullWithoutAGap", timing, []patch{
			{"replica.Replica.feeds", `p.feed.active`, `false`},
		}},
		{"disk/held_reads_go_elsewhere", "sim.TestANodeWhoseDiskIsFullKeepsNoClientWaiting", timing, []patch{
			{"replica.Replica.expireReads", `r.backlog.outrun`, `false`},
		}},
		{"disk/shared_trouble_costs_no_lease", "sim.TestALeaseOutlastsAFullDiskIfMostAreBehind", timing, []patch{
			{"replica.Replica.watchBacklog", `r.mostDisksAreBehind()`, `false`},
		}},
		{"disk/overdraft_is_bounded", "sim.TestTheOverdraftOfAFullDiskIsBounded", unbounded, []patch{
			{"replica.Replica.watchBacklog", `r.overdrawn(leasedOverdraft)`, `false`},
		}},
		{"R10/takeover_readmits_nobody", "sim.TestATakeoverReadmitsNoHolderThatIsFarBehind", timing, []patch{
			{"replica.Replica.lateness", `p.report.Received < r.takeover.chosenBefore`, `false`},
		}},
	}...)
}

// These keep a rebuild from costing more than it must.
func init() {
	const rebuilt = "sim.TestARegionIsRebuiltFromOneFarSnapshot/started_0s_apart"
	table = append(table, []mutant{
		{"rebuild/empty_neighbours_meet", rebuilt, timing, []patch{
			{"replica.Replica.pickSource", `r.peer(node)`, `_ = node`},
		}},
		{"rebuild/a_latecomer_asks_first", "sim.TestARegionIsRebuiltFromOneFarSnapshot/started_700ms_apart", timing, []patch{
			{"replica.Replica.pickSource", `p.survey.Seq == 0`, `false`},
		}},
		{"rebuild/nobody_queues", "sim.TestNeighboursWaitOutALongTransfer", timing, []patch{
			{"replica.Replica.waitsForNeighbour", `!r.isSending(source)`, `true`},
		}},
		{"rebuild/a_stuck_transfer_is_not_announced", "sim.TestNobodyWaitsForANeighbourThatIsStuck/hung", noProgress, []patch{
			{"replica.Replica.findSnapshot", `r.awake > c.heardAt+sourcePatience`, `false`},
		}},
		{"rebuild/region_warms_up_first", "sim.TestARebuiltRegionWarmsUpBeforeWritesWaitForIt", timing, []patch{
			{"replica.Replica.shouldWarmUpFirst", `slices.ContainsFunc(r.peers, rebuilding)`, `slices.ContainsFunc(r.peers[:0], rebuilding)`},
		}},
	}...)
}

// These keep a region from depending on one node for the log.
func init() {
	table = append(table, []mutant{
		{"R12/a_quiet_feed_is_left", "sim.TestAFrozenFeedIsReplaced", timing, []patch{
			{"replica.Replica.mayFeedReader", `p.ward`, `false`},
		}},
		{"R12/the_next_feed_is_near", "sim.TestAFrozenFeedIsReplaced", timing, []patch{
			{"replica.Replica.feedCost", `last.ward`, `false`},
		}},
		{"R12/a_feed_catches_up_first", "sim.TestReadersDoNotGoBackToAFeedThatIsBehind", timing, []patch{
			{"replica.Replica.logReaches", `r.sameRegion(p)`, `false`},
		}},
		{"R12/a_deaf_leader_is_left", "sim.TestReadersLeaveADeafLeader", noProgress, []patch{
			{"replica.Replica.current", `r.life.majorityAt >= r.life.watchedAt`, `true`},
		}},
	}...)
}
