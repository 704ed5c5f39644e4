package mutants

func init() { table = append(table, heirMutants...) }

var (
	// anyVoucher lets every voter vouch, and at any time, since the seal's time is on another clock.
	anyVoucher = patch{"replica.Replica.heirs", `seal.Voucher != r.self.Peer || r.hasLapsed(seal)`, `!seal.NamesVoucher()`}

	// anySeal takes a seal for that of the incarnation which the log names.
	anySeal = patch{"replica.Replica.heirs", `seal := p.report.Seal`, `seal := p.report.Seal; seal.Acceptor = p.member.Incarnation`}

	// noSealNeeded vouches for every process that the log does not name.
	noSealNeeded = patch{"replica.Replica.heirs", `seal := p.report.Seal`,
		`seal := wire.Seal{Acceptor: p.member.Incarnation, Voucher: r.self.Peer, At: r.now.Mono}; if p.Incarnation == seal.Acceptor || seal.Acceptor == 0 { continue }`}
)

const (
	sealedCopyAfterARecovery = "sim.TestR22SealedCopyCannotReviveTheEraBeforeARecovery"
	voucherHasStopped        = `p.latest().Seal.Acceptor == seal.Voucher.Incarnation`
)

var heirMutants = []mutant{
	{"R22/heir_votes", "sim.TestCleanRestartBesideADeadVoterGoesOn", noProgress, []patch{
		{"paxos.Decided", `joined = appendHeirs(joined, view, v, votes)`, ``},
	}},
	{"R22/heir_promises", "sim.TestR22HeirTakesPartInATakeover", noProgress, []patch{
		{"replica.Replica.promise", `p.Heirs = r.heirs()`, ``},
	}},
	{"R22/busy_voucher", "sim.TestR22StopWaitsForABusyVoucher", noProgress, []patch{
		{"replica.Replica.Left", `r.awaitsVoucher()`, `false`},
	}},
	{"R22/needs_a_seal", "sim.TestR22DiskWithoutASealIsNoHeir", fork, []patch{noSealNeeded}},
	{"R22/needs_the_latest_seal", "sim.TestR22SealOfAnEarlierStopDoesNotCount", fork, []patch{anySeal}},
	{"R22/one_voucher", "sim.TestR22OnlyTheNamedVoterVouches", fork, []patch{anyVoucher}},
	{"R22/one_voucher_for_two_copies", "sim.TestR22TwoCopiesOfASealedDiskDoNotBothGoOn", fork, []patch{anyVoucher}},
	{"R22/one_voucher_by_seeds", "sim.TestSealedTwinSeeds", fork, []patch{anyVoucher}},
	{"R22/beside_the_voucher", "paxos.TestHeirCountsOnlyBesideItsVoucher", unitTest, []patch{
		{"paxos.appendHeirs", `min(voteOf(heir.Peer, votes), voucher.Slot)`, `voteOf(heir.Peer, votes)`},
	}},
	{"R22/heir_of_the_named_acceptor", "paxos.TestHeirCountsOnlyBesideItsVoucher", unitTest, []patch{
		{"paxos.appendHeirs", ` && m.Incarnation == heir.Of`, ``},
	}},
	{"R22/heir_of_a_voter", "paxos.TestHeirCountsOnlyBesideItsVoucher", unitTest, []patch{
		{"paxos.appendHeirs", `m.Voter && `, ``},
	}},
	{"R22/seal_lapses", sealedCopyAfterARecovery + "/steady_clocks", fork, []patch{
		{"replica.Replica.hasLapsed", `r.now.Mono >= seal.At+sealSpan || `, ``},
	}},
	{"R22/recovery_waits", sealedCopyAfterARecovery + "/steady_clocks", fork, []patch{
		{"replica.Replica.consents", ` && !r.isSealed()`, ``},
	}},
	{"R22/seal_outlasts_a_restart", sealedCopyAfterARecovery + "/steady_clocks", fork, []patch{
		{"replica.Replica.save", `Seal: d.seal`, `Seal: map[bool]wire.Seal{true: d.seal}[r.life.joined]`},
	}},
	{"R22/silent_voucher_has_not_restarted", sealedCopyAfterARecovery + "/steady_clocks", fork, []patch{
		{"replica.Replica.breakSeal", voucherHasStopped, `p.silent && r.now.Mono > r.life.startedMono+time.Second`},
	}},
	{"R22/twin_does_not_end_the_wait", "sim.TestR22TwinOfTheVoucherDoesNotFreeADiskForARecovery", fork, []patch{
		{"replica.Replica.breakSeal", voucherHasStopped, `p.aliveAt > 0`},
	}},
	{"R22/recovery_waits_by_seeds", "sim.TestSealedCopiesAfterAnOutage", fork, []patch{
		{"replica.Replica.consents", ` && !r.isSealed()`, ``},
	}},
	{"R22/restart_waits", "sim.TestR22TwinOfTheVoucherDoesNotFreeADiskForARestart", fork, []patch{
		{"replica.Replica.promise", `r.isSealed()`, `false`},
		{"replica.Replica.replaceLeader", `r.countVoters(r.hasLostVoucher) > 0`, `false`},
	}},
	{"R22/orderly_stop_ends_the_wait", "sim.TestR22OrderlyStopOfAllRestartsAtOnce", timing, []patch{
		{"replica.Replica.breakSeal", voucherHasStopped, `false`},
	}},
	{"R22/restart_ends_the_seal", "sim.TestR22RestartWithTheVoucherDoesNotWait", timing, []patch{
		{"replica.Replica.adopt", `r.life.sealsEndedAt = r.now.Mono`, ``},
	}},
	{"R22/wait_allows_for_slew", sealedCopyAfterARecovery + "/slewed_clocks", fork, []patch{
		{"replica.Replica.breakSeal", `sealOutlasted`, `sealSpan`},
	}},
	{"R22/restarted_voucher_ends_the_wait", "sim.TestR22VoucherThatRestartsDoesNotVouch", timing, []patch{
		{"replica.Replica.breakSeal", voucherHasStopped, `false`},
	}},
	{"R22/order_ends_the_wait", "sim.TestR22RecoveryWithTheVoucherDoesNotWait", timing, []patch{
		{"replica.Replica.breakSeal", `p.latest().OrderedAt > seal.At`, `false`},
	}},
	{"R22/order_ends_the_seal", "sim.TestR22VoucherThatWasToldToRecoverNoLongerVouches", fork, []patch{
		{"replica.Replica.hasLapsed", ` || r.life.sealsEndedAt > seal.At`, ``},
	}},
	{"R22/useless_heir", "sim.TestR22UselessHeirDoesNotHoldUpARestart", noProgress, []patch{
		{"replica.Replica.heirs", `named == seal.Acceptor || named == p.Incarnation`, `named != 0`},
	}},
}
