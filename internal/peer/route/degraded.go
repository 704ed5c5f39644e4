package route

import (
	"cmp"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

// A link can be of no use without being silent: reports are small, and pass where the log
// does not. A node that finds such a link calls the peer silent, and both ends then go
// round it as if it were dead (R11).

const (
	// A link is degraded if in Patience it carries neither all that was waiting, nor MinCarried
	// bytes. One that carries more is only busy, and a detour would add to the load.
	Patience   = 2 * time.Second
	MinCarried = 512 << 10

	// minRate is the same in bytes a second.
	minRate = MinCarried / float64(Patience/time.Second)

	// Probes are this far apart, so that they do not pile up on a narrow link. A degraded
	// one is tested sooner, if it has nothing left to return.
	probeInterval = 40 * time.Second
	retestAfter   = 10 * time.Second
)

var padding = make([]byte, MinCarried)

// A Flow is what should come over one link, such as the log. It is measured from end to end,
// since a proxy or a deep queue can take bytes from the sender without delivering them.
type Flow struct {
	node    *Node
	since   awake.Time
	awaited uint64 // the last item that was waiting then
	carried int    // bytes, since then
}

// Carry counts bytes that have come.
func (f *Flow) Carry(bytes int) { f.carried += bytes }

// StuckFor returns for how long the flow has made too little progress, given the last item that
// has come and the last that is wanted. With no node, there is no link to blame.
func (f *Flow) StuckFor(now awake.Time, n *Node, has, wants uint64) time.Duration {
	if n == nil || n != f.node || has >= f.awaited || f.carried >= MinCarried {
		*f = Flow{node: n, since: now, awaited: wants}
	}
	return now.Sub(f.since)
}

// IsDegraded reports whether this node has given up its link with n.
func (n *Node) IsDegraded() bool { return n.degraded }

// Blame gives up the link with a peer, once another has proved better. If none does, the
// narrow part is this node's own, or the whole network's.
//
// With needsProof the link must fail the same test too. That is for a peer that may itself be waiting for a third.
func (r *Router) Blame(now awake.Time, suspect *Node, needsProof bool) {
	other := r.yardstick(now, suspect)
	if other == nil || suspect.degraded {
		return
	}
	if now > other.probe.passedAt.Add(probeInterval) {
		r.test(now, other)
		return
	}
	if needsProof && !suspect.probe.isOverdue(now) {
		r.test(now, suspect)
		return
	}
	// A link that has failed the test which this one passed is no better, and must not become the detour.
	for _, n := range r.Peers {
		if !n.degraded && (n == suspect || n.probe.isOverdue(now)) {
			n.degraded = true
			n.probe = probe{next: now.Add(retestAfter)}
			r.Log.Warn("going round a link that only trickles", "peer", n.Name)
		}
	}
}

// yardstick returns a voter whose direct link can be compared with that of a suspect, or nil.
func (r *Router) yardstick(now awake.Time, suspect *Node) *Node {
	other := func(n *Node) bool { return n != suspect && n.Voter && n.way.IsDirect() && !n.probe.isOverdue(now) }
	apart := func(n *Node) bool { return other(n) && !r.sharesWay(n, suspect) }
	// A voter that the log is not reaching may well fail the test, which would cost Patience.
	well := func(n *Node) bool { return apart(n) && n.is(wire.Current) }
	return cmp.Or(r.nearest(well), r.nearest(apart), r.nearest(other))
}

// nearest returns the nearest peer that is not silent and meets a condition, or nil.
func (r *Router) nearest(meets func(*Node) bool) (best *Node) {
	for _, n := range r.Peers {
		if !n.Silent && meets(n) && (best == nil || r.roundTripTo(n) < r.roundTripTo(best)) {
			best = n
		}
	}
	return best
}

// probe is the testing of one link with padding. To test it with the log would stall
// every write each time that it failed.
type probe struct {
	sentAt, passedAt, next awake.Time
}

// isOverdue reports whether the last test is a recent one, and its padding has not come back in time.
func (p *probe) isOverdue(now awake.Time) bool {
	return p.passedAt < p.sentAt && now > p.sentAt.Add(Patience) && now < p.next
}

// Retest finds out when degraded links have mended.
func (r *Router) Retest(now awake.Time) {
	for _, n := range r.Peers {
		if n.degraded {
			r.test(now, n)
		}
	}
}

// test probes the direct way to a peer, unless that was done lately.
func (r *Router) test(now awake.Time, n *Node) {
	if now >= n.probe.next {
		n.probe.sentAt = now
		n.probe.next = now.Add(probeInterval)
		r.sendPadding(now, n, len(padding))
	}
}

func (r *Router) sendPadding(now awake.Time, to *Node, bytes int) {
	r.Send(to.Name, Detour{}, &wire.Sounding{Sent: now, Ballast: padding[:bytes]})
}

// OnProbe returns a peer's padding, or judges the return of this node's own.
func (r *Router) OnProbe(now awake.Time, from *Node, m *wire.Sounding, load Load) {
	if !m.Returned {
		r.Send(from.Name, Detour{}, &wire.Sounding{Sent: m.Sent, Ballast: m.Ballast, Returned: true})
		return
	}
	if from.trial.end(m.Sent, len(m.Ballast)) {
		return
	}
	if len(m.Ballast) == 0 {
		r.onAudition(now, from, m)
		return
	}
	if len(m.Ballast) <= maxComparisonBytes {
		r.onComparison(now, from, m, load)
		return
	}
	p, took := &from.probe, now.Sub(m.Sent)
	if from.degraded && m.Sent >= p.sentAt {
		p.next = now.Add(retestAfter)
	}
	switch {
	case took < r.probeLimit(from, load):
		if from.degraded {
			r.Log.Info("a link no longer trickles", "peer", from.Name)
		}
		p.passedAt = now
		from.degraded = false
	case m.Sent == p.sentAt && took < retestAfter:
		// The link's rate may have been low only for want of use, so it has a second try.
		r.sendPadding(now, from, len(padding))
	}
}

// probeLimit returns how soon the padding must be back. A link that was given up must
// show that it carries the log's present rate, since a return to it would otherwise stall every write.
func (r *Router) probeLimit(n *Node, load Load) time.Duration {
	const jitter = 35 * time.Millisecond
	if !n.degraded {
		return Patience
	}
	atLogRate := time.Duration(MinCarried / max(load.Rate, 1) * float64(time.Second))
	return min(r.roundTripTo(n)+max(atLogRate, jitter), Patience)
}
