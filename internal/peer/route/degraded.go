package route

import (
	"cmp"
	"time"

	"github.com/perchdb/perch/internal/wire"
)

const (
	// A link is degraded if in Patience it carries neither all that was waiting, nor MinCarried
	// bytes. One that carries more is only full, and a detour would add to the load.
	Patience   = 2 * time.Second
	MinCarried = 512 << 10

	// Probes are this far apart, so that they do not pile up on a narrow link. A degraded one
	// is tested sooner, if it has nothing left to return.
	probeInterval = 40 * time.Second
	retestAfter   = 10 * time.Second
)

var padding = make([]byte, MinCarried)

// A Flow is what should come over one link, such as the log. It is measured from end to end,
// since a proxy or a deep queue can take bytes from the sender without delivering them.
type Flow struct {
	node    *Node
	since   time.Duration
	awaited uint64 // the last item that was waiting then
	carried int    // bytes, since then
}

// Carry counts bytes that have come.
func (f *Flow) Carry(bytes int) { f.carried += bytes }

// StuckFor returns for how long the flow has made too little progress, given the last item that
// has come and the last that is wanted. With no node, there is no link to blame.
func (f *Flow) StuckFor(now time.Duration, n *Node, has, wants uint64) time.Duration {
	if n == nil || n != f.node || has >= f.awaited || f.carried >= MinCarried {
		*f = Flow{node: n, since: now, awaited: wants}
	}
	return now - f.since
}

// Blame gives up the link with a node, once another has proved better. If none does, the
// narrow part is this node's own, or the whole network's.
func (r *Router) Blame(now time.Duration, n *Node) {
	other := cmp.Or(r.nearestVoter(n, false), r.nearestVoter(n, true))
	if other == nil || n.degraded {
		return
	}
	if now > other.probe.passedAt+probeInterval {
		r.test(now, other)
		return
	}
	n.degraded = true
	n.probe = probe{next: now + retestAfter}
	r.Log.Warn("going round a link that only trickles", "peer", n.Name)
}

// nearestVoter returns one whose direct link can be compared with that of a suspect.
func (r *Router) nearestVoter(suspect *Node, maySharePath bool) (best *Node) {
	for _, n := range r.Peers {
		if n == suspect || !n.Voter || n.Silent || n.via != nil || (r.sharesWay(n, suspect) && !maySharePath) {
			continue
		}
		if best == nil || r.RoundTrip(r.Self.Name, n.Name) < r.RoundTrip(r.Self.Name, best.Name) {
			best = n
		}
	}
	return best
}

// probe is the testing of one link with padding. To test it with the log would stall every
// write each time that it failed.
type probe struct {
	sentAt, passedAt, next time.Duration
}

// Retest finds out when degraded links have mended.
func (r *Router) Retest(now time.Duration) {
	for _, n := range r.Peers {
		if n.degraded {
			r.test(now, n)
		}
	}
}

// test probes the direct way to a node, unless that was done lately.
func (r *Router) test(now time.Duration, n *Node) {
	if now >= n.probe.next {
		n.probe.sentAt = now
		n.probe.next = now + probeInterval
		r.Send(n.Name, &wire.LinkProbe{Sent: now, Padding: padding})
	}
}

// OnProbe returns a peer's probe, or judges one of this node's own.
func (r *Router) OnProbe(now time.Duration, from *Node, m *wire.LinkProbe) {
	if !m.Returned {
		r.Send(from.Name, &wire.LinkProbe{Sent: m.Sent, Padding: m.Padding, Returned: true})
		return
	}
	p, took := &from.probe, now-m.Sent
	if from.degraded && m.Sent >= p.sentAt {
		p.next = now + retestAfter
	}
	switch {
	case took < Patience:
		if from.degraded {
			r.Log.Info("a link no longer trickles", "peer", from.Name)
		}
		p.passedAt = now
		from.degraded = false
	case m.Sent == p.sentAt && took < retestAfter:
		// The link's rate may have been low only for want of use, so it has a second try.
		r.Send(from.Name, &wire.LinkProbe{Sent: now, Padding: padding})
	}
}
