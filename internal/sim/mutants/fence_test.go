package mutants

// These break each clause of R18 and R19, and each of the policies that make fencing quick.
func init() {
	var (
		noLocalGrant = []patch{{"lease.Holder.backedUntil", `terms.Plain()`, `true`}}
		noLocalFloor = []patch{{"lease.Guardian.Grant", `floor: highest`, `floor: Position{}`}}
		oneGuardian  = []patch{{"release.Evidence.fenced", `min(`, `max(`}}
		anySlot      = []patch{{"release.Evidence.word", `return report.Highest`, `return ^wire.Slot(0)`}}
		oneDebt      = []patch{{"lease.Grantor.Grant", `slices.Index(g.owes, owed)`,
			`slices.IndexFunc(g.owes, func(d wire.Debt) bool { return d.Holder == holder })`}}
	)
	table = append(table, []mutant{
		{"R18/local_grant", "sim.TestR18GuardedGrantNeedsALocalOne", wrongAnswer, noLocalGrant},
		{"R18/a_debt_for_each_set_of_terms", "sim.TestR18EachSetOfTermsIsADebt", wrongAnswer, oneDebt},
		{"R18/a_floor_for_each_set_of_terms", "sim.TestR18NewTermsHaveTheirOwnFloor", wrongAnswer, []patch{
			{"lease.Grantor.Grant", `i = len(g.debts)`, `i = len(g.debts); for _, d := range g.debts { if d.Holder == holder { highest = d.floor } }`},
		}},
		{"R18/grant_states_its_terms", "sim.TestR18GuardedGrantNeedsALocalOne", wrongAnswer, []patch{
			{"replica.Replica.onRenew", `Terms: req.Terms, `, ``},
		}},
		{"R18/named_guardian", "sim.TestR18OnlyANamedGuardianBacksAGrant", wrongAnswer, []patch{
			{"lease.Holder.backedUntil", `_, guardian := range terms`, `guardian := range h.local`},
		}},
		{"R18/guardians_incarnation", "lease.TestBackedLease", unitTest, []patch{
			{"lease.Holder.GrantedLocally", `if until :=`, `guardian.Incarnation = 1; if until :=`},
		}},
		{"R18/holders_incarnation", "lease.TestBackedLease", unitTest, []patch{
			{"lease.Holder.GrantedLocally", `g.Holder != h.self || `, ``},
		}},
		{"R18/local_debts_are_to_one_incarnation", "lease.TestLocalFloorIsFromTheStartOfTheRun", unitTest, []patch{
			{"lease.Guardian.Grant", `slices.Index(g.guards, holder)`, `len(g.guards) - 1`},
		}},
		{"R18/holder_counts_from_the_request", "sim.TestR18LateLocalGrantsAreSpent", wrongAnswer, []patch{
			{"replica.Replica.onLocalGrant", `r.holder.GrantedLocally(from.Peer, g)`, `late := *g; late.Sent = r.now.Mono; r.holder.GrantedLocally(from.Peer, &late)`},
		}},
		{"R18/drift", "sim.TestR18LocalDebtsAllowForDrift", wrongAnswer, []patch{
			{"lease.Guardian.Grant", `+drift`, `+0*drift`},
		}},
		{"R18/unnoticed_suspend", "lease.TestLocalDebtOutlastsItsLongestGrant", unitTest, []patch{
			{"lease.Guardian.Grant", `+clockSlack`, ``},
		}},
		{"R18/local_debt_is_never_shortened", "lease.TestLocalDebtOutlastsItsLongestGrant", unitTest, []patch{
			{"lease.Guardian.Grant", `max(d.until, `, `(`},
		}},
		{"R18/local_floor", "sim.TestR18LocalGrantWaitsForItsFloor", wrongAnswer, noLocalFloor},
		{"R18/local_floor_is_the_highest_slot", "sim.TestR18LocalGrantWaitsForItsFloor", wrongAnswer, []patch{
			{"replica.Replica.onLocalRenew", `r.log.Highest()`, `r.log.Chosen()`},
		}},
		{"R18/floor_is_received_at_the_guardians_ballot", "sim.TestR18FloorIsReceivedAtTheGuardiansBallot/holder", wrongAnswer, []patch{
			{"lease.Progress.hasMarked", `received.Ballot == floor.Ballot && `, ``},
		}},
		{"R18/stamps_below_a_local_floor", "sim.TestR18StampsBelowALocalFloorAreSpent", wrongAnswer, []patch{
			{"replica.Replica.onLocalGrant", `r.raiseFloor(g.Floor)`, ``},
		}},
		{"R18/stamps_that_came_without_a_lease", "sim.TestR18StampsBelowALocalFloorAreSpent", wrongAnswer, []patch{
			{"replica.permit.isLive", `now < p.until`, `true`},
		}},

		{"R19/first_guardian_alone", "sim.TestR19OneGuardianCannotFence/first", wrongAnswer, oneGuardian},
		{"R19/second_guardian_alone", "sim.TestR19OneGuardianCannotFence/second", wrongAnswer, []patch{
			{"release.Evidence.fenced", `debt.Terms[0]`, `debt.Terms[1]`},
		}},
		{"R19/owes_no_local_grant", "sim.TestR19OneGuardianCannotFence/first", wrongAnswer, []patch{
			{"release.Evidence.word", `slices.Contains(report.Guards, holder.Incarnation)`, `slices.Contains(report.Guards, 0)`},
		}},
		{"R19/holds_the_slot", "sim.TestR19GuardiansMustHoldTheSlot", wrongAnswer, anySlot},
		{"R19/ballot_of_a_word", "sim.TestR18FloorIsReceivedAtTheGuardiansBallot/guardians_too", wrongAnswer, []patch{
			{"release.Evidence.word", `report.Lead.Ballot.Compare(e.Ballot) < 0`, `false`},
		}},
		{"R19/that_incarnation", "sim.TestR19WordOfAnotherIncarnationDoesNotCount", wrongAnswer, []patch{
			{"release.Evidence.word", `incarnation != guardian.Incarnation`, `incarnation == 0`},
		}},
		{"R19/in_one_report", "sim.TestR19GatheredReceiptIsNoGuardiansWord", wrongAnswer, []patch{
			{"release.Evidence.word", `return report.Highest`, `return max(report.Highest, report.Received)`},
		}},
		{"R19/each_debt", "sim.TestR18EachSetOfTermsIsADebt", wrongAnswer, []patch{
			{"release.Evidence.vouched", `debt := &report.Owes[i]`,
				`debt := &report.Owes[slices.IndexFunc(report.Owes, func(d wire.Debt) bool { return d.Holder == report.Owes[i].Holder })]`},
		}},
		{"R19/plain_debt", "sim.TestR18EachSetOfTermsIsADebt", wrongAnswer, []patch{
			{"release.Evidence.fenced", `return 0`, `return ^wire.Slot(0)`},
		}},

		// These cost only time.
		{"fence/writes_go_on", "sim.TestAFrozenNodeIsFenced/reader_paused", timing, []patch{
			{"release.Evidence.fenced", `debt.Terms.Plain()`, `true`},
		}},
		{"fence/voters_take_the_guardians_word", "sim.TestAFrozenNodeIsFenced/leader_paused", timing, []patch{
			{"replica.Replica.leaderIsFenced", `leader == nil`, `true`},
		}},
		{"fence/holder_that_is_behind", "sim.TestWritesDoNotWaitForAWokenNodeToCatchUp", timing, []patch{
			{"replica.Replica.keepsUp", `r.cfg.Tuning.Lenient`, `true`},
		}},
		{"fence/both_guardians_gone", "sim.TestANodeOutlivesBothOfItsGuardians", noProgress, []patch{
			{"guardians.Choice.forgetUnfit", `+patienceForBoth`, `+patience`},
		}},
		{"fence/timely_stamps_stand", "sim.TestAFrozenNeighbourHoldsUpNoReads/3s", timing, []patch{
			{"replica.Replica.raiseFloor", ` && !s.timely`, ``},
		}},
		{"fence/no_probation", "sim.TestANoisyNodeIsBackAtOnce", noProgress, []patch{
			{"replica.Replica.watchHolders", `p.isFenced()`, `false`},
		}},
		{"fence/no_plain_grant_while_behind", "sim.TestWritesDoNotWaitForANodeThatReturnsBehind", timing, []patch{
			{"replica.Replica.mayGrant", `holder.absent &&`, `false &&`},
		}},
		{"fence/stretch", "sim.TestBusyHostsKeepTheirLeases/one_host_for_all", timing, []patch{
			{"guardians.Stretch.Extra", `return s.hiccup`, `return 0`},
		}},
		{"fence/reads_await_a_renewal", "sim.TestBusyHostsKeepTheirLeases/one_host_for_all", timing, []patch{
			{"forward.Forwarder.awaitRenewal", `!routes.Guarded`, `true`},
		}},
		{"fence/sole_guardian", "sim.TestANoisyNodeWithOneNeighbourCostsWritesLittle", timing, []patch{
			{"guardians.Choice.Review", `c.Stutters(now)`, `false`},
		}},
		{"fence/noisy_feed", "sim.TestANodeThatStuttersNeitherLeadsNorFeeds/far_voter", timing, []patch{
			{"health.Stutter.Expected", `now < s.until`, `false`},
		}},
		{"fence/noisy_leader", "sim.TestANodeThatStuttersNeitherLeadsNorFeeds/leader/65", timing, []patch{
			{"replica.Replica.betterLeader", `r.stutters(r.self)`, `false`},
		}},

		// Random seeds alone must find the plainest of these.
		{"R18/seeds/local_grant", "sim.TestFenceSeeds", wrongAnswer, noLocalGrant},
		{"R18/seeds/local_floor", "sim.TestFenceSeeds", wrongAnswer, noLocalFloor},
		{"R18/seeds/one_debt", "sim.TestFenceSeeds", wrongAnswer, oneDebt},
		{"R19/seeds/one_guardian", "sim.TestFenceSeeds", wrongAnswer, oneGuardian},
		{"R19/seeds/any_slot", "sim.TestFenceSeeds", wrongAnswer, anySlot},
	}...)
}
