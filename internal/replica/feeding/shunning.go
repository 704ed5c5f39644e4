package feeding

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

// An upstream on a crowded host is never quiet for long, and yet makes the log late at every node below it. Under horizons
// those hold their reads. The leader's reports come directly, so each reader can see how late its own log is,
// and shuns an upstream under which that keeps happening. If it is the region's voter, the first reader
// takes the log from afar. The voter then takes it from that reader, so the leader sends no further copy.

const (
	// A slot is late once it has taken this much longer than the leader's report of it, and than distance explains.
	lateAfter = 30 * time.Millisecond

	// One late slot adds at most maxLateness, so that it takes several. Time takes it off again, at one part in tolerance.
	maxLateness = 50 * time.Millisecond
	tolerance   = 50

	// A voter is shunned at this sum. A reader may only be passing on another's lateness, and gets time to mend that first.
	voterLimit  = 150 * time.Millisecond
	readerLimit = 3 * voterLimit

	// The spell doubles while the peer is no better on its return.
	minShun = 10 * time.Second
	maxShun = 160 * time.Second

	// A voter takes the log from a reader once that has had it from the leader for this long. Haste alone is over sooner.
	steadyHead = time.Second
)

// lateness is this node's watch on one slot at a time.
type lateness struct {
	awaited wire.Slot   // the leader has reported it; zero if nothing is awaited
	dueAt   awake.Time  // it is late after this
	from    wire.NodeID // the upstream when the wait began

	blamelessUntil awake.Time // a far upstream was no better
}

// A record is how late the log has been under one upstream.
type record struct {
	feed  wire.NodeID // that one's upstream; the sum starts again when that changes
	sum   time.Duration
	sumAt awake.Time

	shunnedUntil awake.Time
	shunnedFor   time.Duration
}

func (f *Feeder) isShunned(now awake.Time, p *peers.Peer) bool {
	return now < f.records.Of(p).shunnedUntil
}

// watchLateness times the slots that the leader reports.
func (f *Feeder) watchLateness(v *View) {
	l, leader := &f.lateness, f.peers.Get(v.Lead.Leader.Node)
	isJudged := v.IsHasty && v.IsSettled && !v.IsBacklogged && f.tutoring.tutor == "" && v.Now >= l.blamelessUntil
	if !isJudged || leader == nil || leader.Report().Lead != v.Lead {
		l.awaited = 0
		return
	}
	if l.awaited != 0 && f.log.Received() >= l.awaited {
		l.awaited = 0
		if p := f.peers.Get(l.from); p != nil && v.Now > l.dueAt && (!f.self.IsVoter() || !p.IsVoter()) {
			f.blame(v.Now, p, min(v.Now.Sub(l.dueAt), maxLateness))
		}
	}
	if reported := leader.Report().Received; l.awaited == 0 && reported > f.log.Received() {
		detour := f.peers.LogDelay(leader, f.self) - f.peers.RoundTripTo(leader)/2
		l.awaited, l.dueAt, l.from = reported, v.Now.Add(detour+lateAfter), f.upstream
	}
}

// blame shuns an upstream once the log has too often been late under it.
func (f *Feeder) blame(now awake.Time, p *peers.Peer, late time.Duration) {
	r, isNeighbour := f.records.Of(p), f.peers.IsNeighbour(p)
	if r.feed != p.Report().Feed {
		r.feed, r.sum = p.Report().Feed, 0
	}
	r.sum, r.sumAt = max(r.sum-now.Sub(r.sumAt)/tolerance, 0)+late, now
	switch {
	case r.sum <= voterLimit, r.sum <= readerLimit && (!isNeighbour || !p.IsVoter()):
	case !isNeighbour: // The trouble is this node's own, or that of every way into the region.
		f.records, f.lateness.blamelessUntil = peers.Each[record]{}, now.Add(maxShun/4)
	default:
		if now > r.shunnedUntil.Add(minShun) {
			r.shunnedFor = 0
		}
		r.shunnedFor = min(max(2*r.shunnedFor, minShun), maxShun)
		r.shunnedUntil, r.sum = now.Add(r.shunnedFor), 0
		f.cfg.Logger.Info("passing over an upstream under which the log keeps being late", "peer", p.Node, "for", r.shunnedFor)
	}
}

// A headWatch is a voter's look at the reader beside it that takes the log from the leader.
type headWatch struct {
	at     awake.Time
	steady time.Duration // for how much longer that has kept up with this node than not
}

// head returns the reader from which this voter should take the log, or nil.
func (f *Feeder) head(v *View, leader *peers.Peer) *peers.Peer {
	i := slices.IndexFunc(f.peers.Others(), func(p *peers.Peer) bool {
		isHead := p.Report().Feed == leader.Node && !p.IsVoter() && f.peers.IsNeighbour(p)
		return isHead && !p.IsSilent() && p.Is(wire.Current|wire.Leased) && !f.isDeserted(p) && !f.isShunned(v.Now, p)
	})
	w := &f.headWatch
	elapsed := min(v.Now.Sub(w.at), peers.Beat)
	if w.at = v.Now; i < 0 || !v.IsHasty || f.peers.IsNeighbour(leader) {
		w.steady = 0
		return nil
	}
	head := f.peers.Others()[i]
	if head.Node == f.upstream {
		return head
	}
	if head.Report().Received < f.haste.tail.after { // It may have blamed this node for its own trouble.
		elapsed = -elapsed
	}
	if w.steady = max(w.steady+elapsed, 0); w.steady < steadyHead {
		return nil
	}
	return head
}

// takesFromReader reports whether a voter has the log by way of a reader beside it, which has it from the leader.
func (f *Feeder) takesFromReader(voter *peers.Peer) bool {
	head := f.peers.UpstreamOf(voter)
	if head == nil || head.IsVoter() || head.IsSilent() || head.Member().Region != voter.Member().Region {
		return false
	}
	return head.Report().Feed == voter.Report().Lead.Leader.Node
}
