package sim

import (
	"context"
	"io"
	"math"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// RecoveryChaos is [Chaos] for a cluster that keeps losing its majority, and whose operators
// run `perch recover` whenever they like. The commands fail, are interrupted, are repeated
// and overlap. Every disk is good, so no acknowledged write may be lost.
func RecoveryChaos(seed uint64, trace io.Writer, messages bool) Result {
	return Play(recoveryOptions(seed, trace, messages), func(w *World) {
		w.playRecoveries(recoveryFaults(w), (*nemesis).outage, (*nemesis).outage, (*nemesis).outageDuringSnapshot)
	})
}

// LossyRecoveryChaos is RecoveryChaos with one old disk at a time. A recovery may then lose
// the writes that the disk lacks, but no others, and the members must still end with one log and one state.
func LossyRecoveryChaos(seed uint64, trace io.Writer, messages bool) Result {
	return Play(recoveryOptions(seed, trace, messages), func(w *World) {
		w.boundLosses()
		kinds := where(recoveryFaults(w), func(f fault) bool { return f.name != "membership" })
		w.playRecoveries(kinds, (*nemesis).outage, (*nemesis).forgetWrites, (*nemesis).forgetWrites)
		w.demandProgress()
		w.ledger.newest = w.AwaitLeader().disk.checkpoint() // A lost log may have been longer.
	})
}

// acceptLosses turns off the checks that assume one log for the whole run.
func (w *World) acceptLosses() {
	w.ledger = ledger{newest: w.ledger.newest}
	w.acknowledged = math.MinInt
	w.replacers = map[wire.Ballot][]*Node{}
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
		c := w.PerchRecover().Unsteady()
		c.OnEnd = func() { w.probeIf(c.Err == nil, "perch recover succeeded") }
	}
	n.later(w.scale(50*time.Millisecond, time.Second), n.operate)
}

// strikeRecoveries lets a fault hit a node of a forced ballot, at any step of that ballot.
func (n *nemesis) strikeRecoveries(chance float64) {
	w := n.World
	var last wire.Ballot
	w.Intercept(func(from, _ *Node, m *wire.Message) (drop bool, delay time.Duration) {
		r, ok := m.Body.(*wire.Report)
		if !ok || r.Lead.Ballot.Quorum != wire.Forced || r.Lead.Ballot.Compare(last) <= 0 {
			return false, 0
		}
		last = r.Lead.Ballot
		w.probes["forced ballot"]++
		if w.chance(chance) {
			other := pick(w, w.Voters()...)
			step := w.RoundTrip(from, other)/2 + healthySync
			n.later(w.between(0, pick(w, step, 6*step)), func() { n.spoil(pick(w, from, from, other)) })
		}
		return false, 0
	})
}

// spoil strikes a node, and may bring all absent ones back in its place.
func (n *nemesis) spoil(victim *Node) {
	w := n.World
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
func (w *World) PerchRecover() *Command {
	return w.Perch(w.File(), "recover", func(ctx context.Context, c *admin.Client) error {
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

// setAside empties a node that says that it has diverged. It fails the run unless the disks
// bear that out: a majority of the voters must be in a later ballot of another era.
func (n *Node) setAside() {
	w := n.world
	own := n.Status().Lead.Ballot
	replaces := func(voter *Node) bool {
		vote := voter.disk.vote
		return vote.Whole && isLaterEra(vote.Promised, own)
	}
	if voters := n.votersAgainst(own); len(where(voters, replaces)) <= len(voters)/2 {
		w.Failf("wrong answer: %s set its data aside, though only %v of %v have replaced it", n, where(voters, replaces), voters)
	}
	w.probes["set its data aside after a forced recovery"]++
	n.SwapDisk(&Disk{})
	n.Start()
}

func isLaterEra(b, than wire.Ballot) bool { return b.Compare(than) > 0 && !b.Era.SameLog(than.Era) }

// votersAgainst returns the voters of whom a majority must have replaced a ballot. The leader that said so may
// have stopped leading while its report was on the way. If no other has taken its place, chosenVoters may then go by
// the very log that was lost, so the voters are those that this leader had.
// That is no excuse while a majority of the node's own voters runs in its era.
func (n *Node) votersAgainst(replaced wire.Ballot) []*Node {
	w := n.world
	own := n.knownVoters()
	runs := func(voter *Node) bool {
		s := voter.Status()
		return s.Flags.Has(wire.HasJoined) && s.Lead.Ballot.Era.SameLog(replaced.Era)
	}
	if len(where(own, runs)) > len(own)/2 {
		return w.chosenVoters()
	}
	leader := w.Leader()
	goesOn := leader != nil && (leader.Serving() || isLaterEra(leader.Status().Lead.Ballot, replaced))
	if voters := w.replacers[replaced]; voters != nil && !goesOn {
		return voters
	}
	return w.chosenVoters()
}

// noteProof remembers the voters of a leader that claims to have replaced ballots, where a log may have been lost.
func (w *World) noteProof(from wire.NodeID, report *wire.Report) {
	if len(report.Replaced) == 0 || !w.acceptsLosses() {
		return
	}
	if !report.Flags.Has(wire.Leading) || report.Lead.Ballot.Quorum != wire.Joined {
		return // Only the leader of a joined majority can vouch.
	}
	leader := w.Node(from)
	if leader.Status().Lead != report.Lead {
		return // A relay passes on an old report.
	}
	for _, ballot := range report.Replaced {
		w.replacers[ballot] = leader.knownVoters()
	}
}

// chosenVoters returns the voters as of the leader's last chosen slot, if no checkpoint is that new.
// A change of voters holds from when it is chosen, and is saved only once it is released. Where
// a log may have been lost, the newest checkpoint may be of that log, so only the leader can tell.
func (w *World) chosenVoters() []*Node {
	leader := w.Leader()
	if leader == nil {
		return w.Voters()
	}
	if !w.acceptsLosses() && leader.Status().Chosen <= w.ledger.newest.Slot {
		return w.Voters()
	}
	return leader.knownVoters()
}

// knownVoters returns the voters as of a node's last chosen slot.
func (n *Node) knownVoters() (voters []*Node) {
	for _, name := range roster.VotersOf(n.Status().Members) {
		voters = append(voters, n.world.Node(name))
	}
	return voters
}
