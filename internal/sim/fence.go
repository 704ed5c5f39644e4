package sim

import (
	"io"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/wire"
)

// This file has the runs in which leases are guarded, and the faults that aim at R18 and R19.

// FenceChaos is Chaos in a cluster that has several nodes in a region. Besides their
// other faults, holders are fenced, and guardians freeze, restart and are cut off.
func FenceChaos(seed uint64, trace io.Writer, messages bool) Result {
	const ms = time.Millisecond
	options := drawOptions(seed)
	w := newWorld(Options{Seed: seed ^ 0xfe9ce}) // only for its generator
	options.Voters = min(options.Voters, 5)
	options.Readers = pick(w, 1, 2, 2, 2, 3, 3, 4, 4)
	options.ReaderRegions = 1
	if options.Readers == 4 {
		options.ReaderRegions = pick(w, 1, 2)
	}
	// A stale read needs a local grant that is live, so long ones leave more room for it.
	options.Tuning.LocalGrant = pick(w, 0, 0, w.scale(30*ms, 2000*ms))
	options.Tuning.LeaseMargin = pick(w, options.Tuning.LeaseMargin, w.scale(300*ms, 2000*ms))
	options.Tuning.LargeCluster = pick(w, 0, 0, 1)
	if w.chance(0.25) {
		options.MaxClockOffset = 0
		options.DaemonError = pick(w, 50*time.Microsecond, ms, 20*ms)
	}
	return chaos(options, trace, messages)
}

var guardianFaults = []fault{
	{"holder or guardian froze briefly", (*nemesis).hiccup},
	{"neighbours froze together", (*nemesis).freezeNeighbours},
	{"guardians restarted", (*nemesis).bounceNeighbours},
	{"holder was cut off from guardians", (*nemesis).estrange},
	{"holder fell behind", (*nemesis).holdBack},
	{"region fell behind", (*nemesis).holdBackRegion},
	{"holder returned to guardians that were behind", (*nemesis).fenceBehind},
	{"local grants came late", (*nemesis).delayLocalGrants},
	{"guardian's reports were lost", (*nemesis).muffle},
	{"clock rate changed", (*nemesis).changeRate},
}

// attackGuardians brings a steady supply of those faults on the regions with readers. They
// come in quick runs at one node, since a fence and a return take only tens of milliseconds.
func (n *nemesis) attackGuardians() {
	w := n.World
	if w.options.ReaderRegions == 0 {
		return
	}
	faults := some(w, guardianFaults)
	faults = append(faults, guardianFaults[0])
	gap := w.scale(200*time.Millisecond, 2*time.Second)
	var strike func()
	strike = func() {
		node := pick(w, where(w.nodes, func(node *Node) bool { return node.region < w.options.ReaderRegions })...)
		for range 1 + w.rand.IntN(3) {
			f := pick(w, faults...)
			n.later(pick(w, 0, w.between(0, 300*time.Millisecond)), func() {
				node.logf("%s", f.name)
				n.probes[f.name]++
				f.strike(n, node)
			})
		}
		n.later(w.between(0, 2*gap), strike)
	}
	n.later(w.between(0, gap), strike)
}

func (w *World) regionOf(n *Node) []*Node {
	return where(w.nodes, func(other *Node) bool { return other.Region == n.Region })
}

// someNeighbours draws a few of a node's neighbours, and often all.
func (n *nemesis) someNeighbours(node *Node) []*Node {
	neighbours := where(n.regionOf(node), func(other *Node) bool { return other != node })
	return pick(n.World, neighbours, some(n.World, neighbours))
}

// briefly ends a fault after about as long as a local grant lasts, or a write takes.
func (n *nemesis) briefly(node *Node, end func()) {
	n.later(n.scale(20*time.Millisecond, 1500*time.Millisecond), func() {
		end()
		for _, after := range []time.Duration{0, 3 * time.Millisecond, 15 * time.Millisecond} {
			n.After(after, func() { n.traffic.sweep(node) })
		}
	})
}

func (n *nemesis) hiccup(node *Node) {
	pick(n.World, node.Pause, node.Stall)()
	n.briefly(node, node.Wake)
}

func (n *nemesis) freezeNeighbours(node *Node) {
	for _, neighbour := range n.someNeighbours(node) {
		n.hiccup(neighbour)
	}
}

func (n *nemesis) bounceNeighbours(node *Node) {
	for _, neighbour := range n.someNeighbours(node) {
		n.bounce(neighbour)
	}
}

// interfere drops or delays the messages that match, briefly, whichever way they travel.
func (n *nemesis) interfere(node *Node, delay time.Duration, matches func(*wire.Message) bool) {
	n.briefly(node, n.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) {
		if !matches(m) {
			return false, 0
		}
		return delay == 0, delay
	}))
}

func is[B wire.Body](m *wire.Message) bool {
	_, ok := m.Body.(B)
	return ok
}

// requestsOf picks out a holder's requests for local grants from some nodes.
func requestsOf(holder *Node, to ...*Node) func(*wire.Message) bool {
	return func(m *wire.Message) bool {
		return is[*wire.LocalRenew](m) && m.From.Node == holder.Name && slices.Contains(to, holder.world.byName[m.To])
	}
}

// refuse has guardians answer a holder and grant it nothing, so that it keeps its terms.
func refuse(holder *Node, guardians ...*Node) (stop func()) {
	return holder.world.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) {
		if requestsOf(holder, guardians...)(m) {
			m.Body = &wire.LocalRenew{Sent: m.Body.(*wire.LocalRenew).Sent}
		}
		return false, 0
	})
}

func (n *nemesis) estrange(holder *Node) {
	guardians := n.someNeighbours(holder)
	if n.chance(0.5) {
		links := append(From([]*Node{holder}, guardians), From(guardians, []*Node{holder})...)
		links.Cut(pick(n.World, Drop, Hold))
		n.briefly(holder, links.Mend)
		return
	}
	n.interfere(holder, 0, requestsOf(holder, guardians...))
}

func (n *nemesis) holdBack(node *Node) {
	n.interfere(node, 0, func(m *wire.Message) bool { return is[*wire.Append](m) && m.To == node.Name })
}

func (n *nemesis) holdBackRegion(node *Node) {
	for _, neighbour := range append(n.someNeighbours(node), node) {
		n.holdBack(neighbour)
	}
}

// fenceBehind has the holders of a region fenced, and back, while the log reaches none of them.
func (n *nemesis) fenceBehind(holder *Node) {
	region := n.regionOf(holder)
	for _, node := range region {
		n.briefly(node, refuse(node, region...))
	}
	n.interfere(holder, 0, func(m *wire.Message) bool { return is[*wire.Append](m) && n.byName[m.To].region == holder.region })
}

func (n *nemesis) delayLocalGrants(holder *Node) {
	delay := n.scale(5*time.Millisecond, time.Second)
	n.interfere(holder, delay, func(m *wire.Message) bool { return is[*wire.LocalGrant](m) && m.To == holder.Name })
}

func (n *nemesis) muffle(holder *Node) {
	guardians := n.someNeighbours(holder)
	n.interfere(holder, 0, func(m *wire.Message) bool {
		return is[*wire.Report](m) && slices.Contains(guardians, n.byName[m.From.Node])
	})
}

// changeRate goes nearly as far as R1 allows. Stop times allow for far less, so a cluster
// that has them keeps to the rates of real crystals.
func (n *nemesis) changeRate(node *Node) {
	most := maxDrift
	if n.options.NoClockBound && n.options.DaemonError == 0 && !n.options.BoundsDiffer {
		most = 0.01
	}
	for _, neighbour := range n.regionOf(node) {
		neighbour.SetDrift(pick(n.World, -most, most))
	}
}

// probeTerms notes a process's first request on some terms.
func (w *World) probeTerms(holder *Node, terms wire.Terms) {
	if p := holder.process; p != nil && !terms.Plain() && !slices.Contains(p.terms, terms) {
		w.probeIf(len(p.terms) > 0, "guardians changed")
		p.terms = append(p.terms, terms)
	}
}
