package feeding

import (
	"cmp"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

// Voters take two readers of one region to be next to each other. One that had the log from
// a neighbour with a much longer round trip than this would always seem late: see peers.LateSlack.
const farthestNeighbour = 50 * time.Millisecond

// Delays are compared no more finely than this, so that jitter does not switch feeds.
const coarse = 10 * time.Millisecond

const (
	// A copy of the log is costly from this many bytes a second. That is remembered, since a late log also comes slowly.
	costlyRate   = 1 << 20
	costlyMemory = 5 * time.Second
)

// gap is the last one in what a peer has sent this node.
type gap struct {
	epoch uint64
	at    awake.Time
}

// Upstream returns the peer from which this node takes the log. It is empty if there is none.
func (f *Feeder) Upstream() wire.NodeID { return f.upstream }

// OnGap is told that a message does not follow on from this node's log. It returns the answer, or nil if that has just been given.
func (f *Feeder) OnGap(now awake.Time, from *peers.Peer, a *wire.Append) *wire.Rewind {
	last := f.gaps.Of(from)
	if a.Epoch == last.epoch && now <= last.at.Add(2*peers.Beat) {
		return nil
	}
	*last = gap{a.Epoch, now}
	return &wire.Rewind{Ballot: a.Lead.Ballot, Epoch: a.Epoch, Received: f.log.Received()}
}

// ChooseUpstream decides what Upstream returns. source returns where the log is expected to begin, or nil.
func (f *Feeder) ChooseUpstream(v *View, source func() *peers.Peer) {
	f.haste.tail.note(v.Now, f.log.Received())
	f.weighLog(v)
	f.reviewDeserted(v)
	f.reviewVoter(v)
	f.reviewLeader(v)
	next := f.pick(v, source)
	if stalled := f.stalledUpstream(v); stalled != nil && stalled == next {
		next = f.desert(v, stalled, source)
	}
	if next == nil {
		f.upstream = ""
	} else if next.Node != f.upstream {
		f.upstream, f.haste.upstreamAt = next.Node, v.Now
	}
}

func (f *Feeder) pick(v *View, source func() *peers.Peer) (best *peers.Peer) {
	if f.phase.IsEmpty() || v.IsLeader || f.phase.IsFrozen() {
		return nil
	}
	if p := f.sequel(v.Now); p != nil {
		return p
	}
	f.catchUp.sequel = ""
	if p := f.holder(); p != nil {
		return p
	}
	if p := f.tutor(v); p != nil {
		return p
	}
	if f.self.IsVoter() {
		return f.pickAsVoter(v)
	}
	leader, parent, mayLookAfar := source(), f.parentPlace(), f.mayLookAfar(v)
	for _, p := range f.peers.Others() {
		if (!mayLookAfar && !f.peers.IsNeighbour(p)) || !f.mayFeedReader(p) || f.hasEnoughChildren(p) || f.hasNoRoomForRegion(p) {
			continue
		}
		if best == nil || f.compareFeeds(v, parent, leader, p, best) < 0 {
			best = p
		}
	}
	return f.orVoterAhead(best)
}

func (f *Feeder) pickAsVoter(v *View) *peers.Peer {
	leader := f.peers.Get(v.Lead.Leader.Node)
	if leader != nil && f.isDeserted(leader) {
		return cmp.Or(f.standIn(v), leader)
	}
	if leader != nil && leader != f.self && !leader.IsSilent() && leader.Is(wire.Leading) {
		return leader
	}
	// With nobody ordering writes, a voter may still have some to catch up on.
	return f.steadyAhead(v.Lead.Ballot)
}

// standIn returns the voter from which this one takes the log in the leader's place, or nil.
// It keeps one that is no longer ahead, since that shows only that the log is arriving.
func (f *Feeder) standIn(v *View) *peers.Peer {
	if p := f.peers.Get(f.upstream); p != nil && !p.IsSilent() && !f.isDeserted(p) && p.Report().Feed != f.self.Node {
		return p
	}
	return f.peers.Nearest(func(p *peers.Peer) bool { return f.isVoterAhead(v, p) && !f.isDeserted(p) })
}

// steadyAhead keeps the present feed unless another is clearly nearer. Each turn would queue another copy of the log.
func (f *Feeder) steadyAhead(ballot wire.Ballot) *peers.Peer {
	best := f.NearestAhead(ballot)
	feed := f.peers.Get(f.upstream)
	if feed == nil || feed.IsSilent() || !f.isAhead(ballot, feed) {
		return best
	}
	if f.peers.RoundTripTo(best)+clearlyFarther < f.peers.RoundTripTo(feed) {
		return best
	}
	return feed
}

// NearestAhead returns the nearest peer with slots that this node could take, or nil.
func (f *Feeder) NearestAhead(ballot wire.Ballot) *peers.Peer {
	return f.peers.Nearest(func(p *peers.Peer) bool { return f.isAhead(ballot, p) })
}

// isAhead reports whether a peer has slots that this node could take.
func (f *Feeder) isAhead(ballot wire.Ballot, p *peers.Peer) bool {
	return p.Report().Chosen > f.log.Received() || (p.Report().Lead.Ballot == ballot && p.Report().Received > f.log.Received())
}

// mayFeedReader allows voters, and readers of this region that sort earlier, so
// that feeds form no cycle and a region without a voter still takes the log once.
func (f *Feeder) mayFeedReader(p *peers.Peer) bool {
	hasRole := p.IsVoter() || p.Is(wire.Leading) || (f.peers.IsNeighbour(p) && p.Node < f.self.Node && !f.bringsLogFromAfar(p))
	if !hasRole || p.IsSilent() || !f.peers.IsInCluster(p) || p.Is(wire.Leaving) {
		return false
	}
	return !f.peers.IsTooFar(p)
}

// bringsLogFromAfar reports whether a reader is distant, or takes the log from another that is. It
// may keep its own lease over that way, and so never find out.
func (f *Feeder) bringsLogFromAfar(p *peers.Peer) bool {
	if feed := f.peers.UpstreamOf(p); feed != nil && !feed.IsVoter() && isDistant(feed) {
		return true
	}
	return isDistant(p)
}

// isDistant reports whether this node has found a peer too far away to be its neighbour, whatever their regions are.
func isDistant(p *peers.Peer) bool {
	roundTrip, _, measured := p.Link.Best()
	return measured && roundTrip > farthestNeighbour
}

// NeighboursToMeasure returns the reader that feeds this one, and that one's upstream, while this one lacks
// a lease that it wants. It goes on returning any that has been found distant, since that may pass.
func (f *Feeder) NeighboursToMeasure(lacksLease bool) (neighbours []*peers.Peer) {
	if f.self.IsVoter() {
		return nil
	}
	upstream := []wire.NodeID{f.upstream}
	if feed := f.peers.Get(f.upstream); feed != nil {
		upstream = append(upstream, feed.Report().Feed)
	}
	for _, p := range f.peers.Others() {
		if p.IsVoter() || p.IsSilent() || !f.peers.IsNeighbour(p) {
			continue
		}
		if (lacksLease && slices.Contains(upstream, p.Node)) || isDistant(p) {
			neighbours = append(neighbours, p)
		}
	}
	return neighbours
}

// mayLookAfar reports whether this reader may take the log from another region.
//
// When the leader's network is full, the log is late everywhere, and each further copy makes it later. Nodes then see
// different things, so a costly log does not go by who seems late. Only the region's first reader goes afar, and it
// passes by a voter that is running only if most of the other voters keep up.
func (f *Feeder) mayLookAfar(v *View) bool {
	if v.ByteRate >= costlyRate {
		f.costlyAt = v.Now
	}
	if !f.isCostly(v) {
		return !f.regionFetchesTwice()
	}
	isRunning := func(p *peers.Peer) bool { return p.IsVoter() && f.isFitNeighbour(p) && !f.isDeserted(p) }
	keepsUp := func(p *peers.Peer) bool { return p.Is(wire.Current) }
	return f.isFirstReader() && (!slices.ContainsFunc(f.peers.Others(), isRunning) || f.mostFarVoters(keepsUp))
}

func (f *Feeder) isCostly(v *View) bool { return v.Now <= f.costlyAt.Add(costlyMemory) }

// isFitNeighbour reports whether a peer may feed this reader from within its region, and is not late by its own fault.
func (f *Feeder) isFitNeighbour(p *peers.Peer) bool {
	return f.peers.IsNeighbour(p) && f.mayFeedReader(p) && p.Is(wire.HasJoined) && !p.Survey().SittingOut
}

func (f *Feeder) isFirstReader() bool {
	return !slices.ContainsFunc(f.peers.Others(), func(p *peers.Peer) bool { return !p.IsVoter() && f.isFitNeighbour(p) })
}

// mostFarVoters reports whether a condition holds for over half of the voters that the leader feeds in other regions, if any are heard.
func (f *Feeder) mostFarVoters(meet func(*peers.Peer) bool) bool {
	var all, meeting int
	for _, p := range f.peers.Others() {
		if p.IsVoter() && !p.Is(wire.Leading) && !f.peers.IsNeighbour(p) && f.mayFeedReader(p) {
			if all++; meet(p) {
				meeting++
			}
		}
	}
	return all == 0 || 2*meeting > all
}

// regionFetchesTwice reports whether this reader could have the log from a voter of its
// region, and from a reader that passes that voter by. If the log is late at both, the way
// to the region is full, and a third copy would only add to that.
func (f *Feeder) regionFetchesTwice() bool {
	var voter, reader bool
	for _, p := range f.peers.Others() {
		if !f.peers.IsNeighbour(p) || !f.mayFeedReader(p) {
			continue
		}
		if p.IsVoter() {
			voter = true
		} else if feed := f.peers.UpstreamOf(p); feed != nil && !f.peers.IsNeighbour(feed) {
			reader = reader || (p.Is(wire.HasJoined) && !p.Survey().SittingOut) // or it is late by its own fault
		}
	}
	return voter && reader
}

// compareFeeds prefers a peer that has not been deserted, then one that the log is reaching (R12), then one that neither
// keeps freezing nor is shunned, then one that is heard directly, then the best of this region, then the quickest way from the leader.
func (f *Feeder) compareFeeds(v *View, parent int, leader, a, b *peers.Peer) int {
	if order := cmp.Or(
		prefer(!f.isDeserted(a), !f.isDeserted(b)),
		prefer(a.Is(wire.Current), b.Is(wire.Current)),
		prefer(a.Is(wire.HasJoined), b.Is(wire.HasJoined)), // One that has just started may be current by way of this node.
		prefer(!a.Survey().SittingOut, !b.Survey().SittingOut),
		prefer(a != f.slowVoter.shunned, b != f.slowVoter.shunned),
		prefer(f.self.Report().Hears(a.Node), f.self.Report().Hears(b.Node)), // Nothing shows whether a detour carries the log.
		prefer(f.peers.IsNeighbour(a), f.peers.IsNeighbour(b)),
	); order != 0 {
		return order
	}
	if f.peers.IsNeighbour(a) {
		return cmp.Compare(f.rankInTree(parent, a), f.rankInTree(parent, b))
	}
	if f.hasJustDeserted(v.Now) {
		leader = nil
	}
	return cmp.Compare(f.delayThrough(leader, a)/coarse, f.delayThrough(leader, b)/coarse)
}

// delayThrough returns how long the log would take to this node by way of a peer.
func (f *Feeder) delayThrough(leader, p *peers.Peer) time.Duration {
	delay := f.peers.RoundTripTo(p) / 2
	if leader != nil && !leader.IsSilent() {
		delay += f.peers.LogDelay(leader, p)
	}
	return delay
}

// prefer sorts true before false.
func prefer(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}
