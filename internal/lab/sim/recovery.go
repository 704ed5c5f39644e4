package sim

import (
	"context"
	"io"
	"math"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/data/migrate"
	"github.com/perchdb/perch/internal/protocol/recovery"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/config"
)

// RecoveryChaos is [Chaos] for a cluster that keeps losing its majority, and whose operators
// run `perch recover` whenever they like. The commands fail, are interrupted, are repeated
// and overlap. Every disk is good, so no acknowledged write may be lost.
func RecoveryChaos(seed uint64, trace io.Writer, messages bool) Result {
	return recoveryChaos(recoveryOptions(seed, trace, messages))
}

func recoveryChaos(options Options) Result {
	return Play(options, func(w *World) {
		w.playRecoveries(recoveryFaults(w), (*nemesis).outage, (*nemesis).outage, (*nemesis).outageDuringSnapshot)
	})
}

// LossyRecoveryChaos is RecoveryChaos with one old disk at a time. A recovery may then lose
// the writes that the disk lacks, but no others, and the members must still end with one log and one state.
func LossyRecoveryChaos(seed uint64, trace io.Writer, messages bool) Result {
	return lossyRecoveryChaos(recoveryOptions(seed, trace, messages))
}

func lossyRecoveryChaos(options Options) Result {
	return Play(options, func(w *World) {
		w.boundLosses()
		w.playLossyRecoveries()
	})
}

func (w *World) playLossyRecoveries() {
	kinds := where(recoveryFaults(w), func(f fault) bool { return f.name != "membership" })
	w.playRecoveries(kinds, (*nemesis).outage, (*nemesis).forgetWrites, (*nemesis).forgetWrites)
	w.demandProgress()
	w.ledger.newest = w.AwaitLeader().disk.checkpoint() // A lost log may have been longer.
}

// acceptLosses turns off the checks that assume one log for the whole run.
func (w *World) acceptLosses() {
	w.ledger = ledger{newest: w.ledger.newest}
	w.acknowledged = math.MinInt
}

func (w *World) acceptsLosses() bool { return w.ledger.entries == nil }

// forgetWrites lets a bare majority choose writes. One of it then forgets them, and takes
// the place of the rest beside the voters that never had them.
func (n *nemesis) forgetWrites() {
	w := n.World
	voters := shuffled(w, w.Voters())
	majority := len(voters)/2 + 1
	forgetful := voters[0]
	disk := forgetful.CopyDisk()
	for _, node := range voters[majority:] {
		node.Crash()
	}
	n.later(w.between(time.Second, 2*time.Second), func() {
		for _, node := range voters[1 : len(voters)-majority+1] {
			n.takeAway(node)
		}
		n.damage(forgetful, disk)
		for _, node := range voters[majority:] {
			n.restart(node, w.between(0, time.Second))
		}
	})
}

func recoveryOptions(seed uint64, trace io.Writer, messages bool) Options {
	options := drawOptions(seed)
	options.Voters = []int{3, 3, 3, 4, 5, 5}[seed%6]
	options.Trace = trace
	options.Messages = messages
	return options
}

// recoveryFaults draws some of the usual faults that damage no disk.
func recoveryFaults(w *World) []fault {
	harmless := []string{"pause", "crash", "quick restart", "slow disk", "trim", "cut", "partition", "delay", "late lane", "bad link", "membership"}
	usual := where(faults, func(f fault) bool { return slices.Contains(harmless, f.name) })
	return shuffled(w, usual)[:pick(w, 2, 2, 4, len(usual))]
}

func (w *World) playRecoveries(faults []fault, outages ...func(*nemesis)) {
	n := w.playOutages(faults, outages...)
	w.Run(w.between(0, 2*time.Second))
	n.traffic.stopped = true
	w.finishRecovery()
}

// playOutages plays faults, outages and operators for a while, and then heals the cluster.
func (w *World) playOutages(faults []fault, outages ...func(*nemesis)) *nemesis {
	n := &nemesis{World: w, traffic: w.startTraffic(), faults: faults, copies: map[*Node]*Disk{}}
	n.traffic.silence = 0.8 // The runs are long, and many of their writes end in doubt.
	n.gap = w.scale(time.Second, 8*time.Second)
	w.Logf("faults: %s, one every %v", describeAll(faults, func(f fault) string { return f.name }), n.gap)
	n.later(w.between(0, time.Second), n.next)
	n.later(0, n.operate)
	if w.options.SplitsVoters {
		n.keepTrimming()
	}
	n.later(w.between(0, time.Second), func() { n.repeatOutages(outages) })
	n.strikeRecoveries(pick(w, 0.3, 0.9))
	w.Run(w.between(15*time.Second, 30*time.Second))
	n.stopped = true
	if w.chance(0.5) {
		w.interruptCommands()
	}
	w.Heal()
	return n
}

// outage leaves a bare majority of voters, and restarts some of those, so that only an
// operator can make them go on.
func (n *nemesis) outage() {
	w := n.World
	voters := shuffled(w, w.Voters())
	majority := len(voters)/2 + 1
	for _, absent := range voters[majority:] {
		n.takeAway(absent)
	}
	n.later(pick(w, 0, n.span()), func() {
		for _, survivor := range pick(w, voters[:majority], some(w, voters[:majority])) {
			n.bounce(survivor)
		}
	})
}

// takeAway keeps a node out, in one of several ways, for about as long as a recovery needs.
func (n *nemesis) takeAway(node *Node) {
	span := n.between(2*time.Second, 6*time.Second)
	switch n.rand.IntN(4) {
	case 0:
		node.Crash()
		n.restart(node, span)
	case 1:
		node.Pause()
		n.later(span, node.Wake)
	default:
		self := []*Node{node}
		links := pick(n.World, node.Links(), node.Links(), From(self, n.nodes), From(n.nodes, self))
		links.Cut(Drop)
		n.later(span, links.Mend)
	}
}

// outageDuringSnapshot makes a node need a snapshot that takes seconds, and then brings an outage.
func (n *nemesis) outageDuringSnapshot() {
	for _, node := range n.nodes {
		node.SnapshotRate = slowSnapshot / 3
	}
	n.trim(pick(n.World, n.nodes...))
	n.later(n.span(), n.outage)
}

// repeatOutages brings the next outage soon after the voters have got over the last.
func (n *nemesis) repeatOutages(outages []func(*nemesis)) {
	wait := n.between(100*time.Millisecond, time.Second)
	if all(n.Voters(), func(v *Node) bool { return v.Status().Flags.Has(wire.HasJoined) && v.Leased() }) {
		pick(n.World, outages...)(n)
		wait += 2 * time.Second
	}
	n.later(wait, func() { n.repeatOutages(outages) })
}

// operate plays operators who look at the cluster now and then, and recover it at once.
func (n *nemesis) operate() {
	w := n.World
	running := where(w.operators.commands, func(c *Command) bool { return !c.Ended })
	if len(running) < 2 && !slices.ContainsFunc(w.nodes, (*Node).Serving) {
		w.probeIf(len(running) > 0, "two recoveries at once")
		if !w.acceptsLosses() {
			w.operators.clockError = pick(w, 0, 0, time.Hour, -time.Hour)
		}
		c := w.PerchRecover().Unsteady()
		c.OnEnd = func() { w.probeIf(c.Err == nil, "perch recover succeeded") }
	}
	n.later(w.scale(50*time.Millisecond, time.Second), n.operate)
}

// strikeRecoveries lets a fault hit a founder, at any step of an attempt.
func (n *nemesis) strikeRecoveries(chance float64) {
	w := n.World
	var last wire.Era
	var target recovery.Step // None once the attempt has been struck, or if it is spared
	var watch func()
	watch = func() {
		n.later(5*time.Millisecond, watch)
		for _, founder := range w.nodes {
			if founder.disk.vote.Attempt > last {
				last = founder.disk.vote.Attempt
				w.probes["sealed for a recovery"]++
				target = pick(w, recovery.Sealed, recovery.Staging, recovery.Committing, recovery.Started)
				if !w.chance(chance) {
					target = recovery.None
				}
			}
			if target != recovery.None && founder.hasReached(last, target) {
				target = recovery.None
				other := pick(w, w.Voters()...)
				step := w.RoundTrip(founder, other) + healthySync
				n.later(w.between(0, pick(w, healthySync, step)), func() { n.spoil(pick(w, founder, other)) })
			}
		}
	}
	watch()
}

func (n *Node) hasReached(attempt wire.Era, step recovery.Step) bool {
	vote := n.disk.vote
	if vote.Attempt != attempt || !n.Up() {
		return false
	}
	return !vote.Sealed || n.Status().Recovery.Step >= step
}

// spoil strikes a node, and may bring all absent ones back in its place.
func (n *nemesis) spoil(victim *Node) {
	w := n.World
	w.probes["struck a founder that is "+victim.Status().Recovery.Step.String()]++
	if w.chance(0.5) {
		w.Links().Mend()
		for _, node := range w.Others(victim) {
			node.Wake()
			n.restart(node, 0)
		}
	}
	if w.chance(0.5) {
		w.interruptCommands()
	}
	pick(w, n.takeAway, n.takeAway, n.bounce)(victim)
}

// PerchRecover starts the real command, and answers yes.
func (w *World) PerchRecover() *Command { return w.perchRecover(w.File()) }

func (w *World) perchRecover(file *config.Cluster) *Command {
	return w.Perch(file, "recover", func(ctx context.Context, c *admin.Client) error {
		return c.Recover(ctx, func(_, _ []string) error { return nil })
	})
}

// finishRecovery runs the command once more if the healed cluster still asks for it. That
// is the way forward from a recovery that stopped halfway. A voter that lags behind a majority
// which serves gets neither this help nor more time.
func (w *World) finishRecovery() {
	serving := func() bool { return len(where(w.Voters(), (*Node).Serving)) > len(w.Voters())/2 }
	if !w.Until(recoverWithin/2, serving) {
		w.probes["a failed recovery was finished by another"]++
		_ = w.PerchRecover().Wait(recoverWithin) // demandProgress judges the outcome
	}
}

// setAside empties a node that says that it has diverged. It fails the run unless the disks bear that out.
// Some other era must have started, and a majority of its voters or the node's own must be in it.
// Unless a recovery may have lost writes, the node's log must not be known to agree with that era's.
func (n *Node) setAside() {
	w := n.world
	own := n.chosenLog()
	replaces := func(guide *Node) bool {
		log := guide.chosenLog()
		if log.Era == own.Era || !recovery.HasStarted(log) {
			return false
		}
		if !w.acceptsLosses() && recovery.Compare(own, log) == recovery.Agree {
			return false
		}
		isMajority := func(voters []*Node) bool {
			there := where(voters, func(v *Node) bool { return v.disk.vote.Promised.Era >= log.Era && v != n })
			return len(there) > len(voters)/2
		}
		return isMajority(n.knownVoters()) || (log.Era > own.Era && isMajority(guide.savedVoters()))
	}
	if !slices.ContainsFunc(w.nodes, replaces) {
		w.Failf("wrong answer: %s set its data aside, though no majority has replaced it", n)
	}
	w.probes["set its data aside after a forced recovery"]++
	n.SwapDisk(&Disk{})
	n.Start()
}

// chosenLog returns what a node knows to be chosen, or would know if it started now.
func (n *Node) chosenLog() wire.ChosenLog {
	if s := n.Status(); n.Up() {
		return wire.ChosenLog{Era: s.Lead.Ballot.Era, Through: s.Chosen, Lineage: s.Lineage}
	}
	if n.disk.checkpoint() == nil {
		return wire.ChosenLog{}
	}
	through, log := migrate.KnownChosen(n.disk.boot())
	return wire.ChosenLog{Era: n.disk.vote.Promised.Era, Through: through, Lineage: log}
}

// savedVoters is knownVoters for a node that may be down.
func (n *Node) savedVoters() (voters []*Node) {
	if n.Up() {
		return n.knownVoters()
	}
	for _, name := range roster.VotersOf(n.disk.checkpoint().Members) {
		voters = append(voters, n.world.Node(name))
	}
	return voters
}

// knownVoters returns the voters as of a node's last chosen slot.
func (n *Node) knownVoters() (voters []*Node) {
	for _, name := range roster.VotersOf(n.Status().Members) {
		voters = append(voters, n.world.Node(name))
	}
	return voters
}
