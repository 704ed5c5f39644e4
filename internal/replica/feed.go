package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	// A peer is sent a second of the log beyond what it has reported receiving, within these bounds.
	minFeedWindow = 16 << 20
	maxFeedWindow = 48 << 20

	// Reading old entries from disk holds up the loop, so a flush sends a peer
	// only so many batches.
	batchesPerFlush = 4

	// A node stops receiving while this many commands wait only for its processor.
	mostBacklog = 128 << 10

	// A feed whose round trip is longer by less than this leaves no gap that is worth a second copy of the log.
	clearlyFarther = 100 * time.Millisecond

	// Voters take two readers of one region to be next to each other. One that had the log from
	// a neighbour with a much longer round trip than this would always seem late: see peers.LateSlack.
	farthestNeighbour = 50 * time.Millisecond
)

// subscription is the log on its way to one peer. The leader feeds every voter,
// and any node feeds those that name it in their reports. It sends ahead without
// waiting, and a receiver that finds a gap asks it to rewind.
type subscription struct {
	active bool
	epoch  uint64    // counts restarts, so that one gap causes one rewind
	sent   wire.Slot // the last slot sent
	beats  awake.Timer

	inFlight []shipment
	bytes    int
}

// feedState is the log's way between this node and one peer.
type feedState struct {
	subscription
	namedAt awake.Time // when the peer last named this node as its feed

	// The last gap in what the peer fed this node.
	gapEpoch uint64
	gapAt    awake.Time
}

// A shipment is the entries of one message.
type shipment struct {
	through wire.Slot
	bytes   int
}

func (s *subscription) restart(after wire.Slot) {
	*s = subscription{active: true, epoch: s.epoch + 1, sent: after}
}

func (s *subscription) acknowledge(received wire.Slot) {
	s.sent = max(s.sent, received)
	for len(s.inFlight) > 0 && s.inFlight[0].through <= received {
		s.inFlight, s.bytes = s.inFlight[1:], s.bytes-s.inFlight[0].bytes
	}
}

func (r *Replica) feed() {
	r.lastFed = nil
	mayGive := !r.mayMissRemovals()
	for _, p := range r.peers.Others() {
		if p.Report().Feed == r.self.Node {
			r.feeds.Of(p).namedAt = r.awake
		}
		if r.shouldFeed(p) {
			r.feedPeer(p, mayGive)
		} else {
			r.feeds.Of(p).active = false
		}
	}
}

// shouldFeed reports whether this node should send a peer the log.
func (r *Replica) shouldFeed(p *peers.Peer) bool {
	switch {
	case p.Cluster() != r.cluster || p.Apart != nil || p.Fork != nil:
		return false
	case p.Report().Feed == r.self.Node:
		return true
	case r.leader != nil && p.IsVoter():
		return true
	}
	// A neighbour that turns to a far feed would otherwise have nothing for a round trip.
	if f := r.feeds.Of(p); !f.active || r.awake >= f.namedAt.Add(r.peers.Farthest()) {
		return false
	}
	return r.peers.IsNeighbour(p) || r.turnedAfarInTakeover(p)
}

// turnedAfarInTakeover reports whether a reader now names a feed that is clearly farther from it than this node,
// while the ballot is new. The takeover has then used up most of the second that writes may stall for.
func (r *Replica) turnedAfarInTakeover(p *peers.Peer) bool {
	feed := r.peers.UpstreamOf(p)
	if feed == nil || p.IsVoter() || r.adviser.IsSettled(r.awake) {
		return false
	}
	return r.peers.RoundTrip(p, feed) > r.peers.RoundTrip(p, r.self)+clearlyFarther
}

func (r *Replica) feedPeer(p *peers.Peer, mayGive bool) {
	has := p.Report().Chosen
	if p.Report().Lead.Ballot == r.lead.Ballot {
		has = p.Report().Received
	}
	s := &r.feeds.Of(p).subscription
	if !s.active {
		s.restart(has)
	}
	s.acknowledge(has)
	heartbeat := s.beats.Due(r.awake, beat)
	window := min(max(int(r.pressure.ByteRate()), minFeedWindow), maxFeedWindow)
	for n := 0; mayGive && n < batchesPerFlush && s.sent < r.log.Received() && s.bytes < window; n++ {
		if s.sent < r.log.Base() && (p.IsSilent() || (n == 0 && !heartbeat && len(s.inFlight) == 0)) {
			break // the disk is read for a peer that is there, and for a trimmed log once a beat
		}
		a := r.append(s)
		a.Entries = r.entriesAfter(s.sent)
		a.Trimmed = len(a.Entries) == 0
		r.send(p, a)
		if heartbeat = false; a.Trimmed {
			return
		}
		sent := shipment{through: s.sent + wire.Slot(len(a.Entries))}
		for i := range a.Entries {
			sent.bytes += a.Entries[i].Size()
		}
		s.sent, s.inFlight, s.bytes = sent.through, append(s.inFlight, sent), s.bytes+sent.bytes
	}
	if heartbeat { // so that a lost last batch shows as a gap
		r.send(p, r.append(s))
	}
}

func (r *Replica) append(s *subscription) *wire.Append {
	return &wire.Append{Lead: r.lead, Epoch: s.epoch, After: s.sent, Chosen: r.log.Chosen()}
}

func (r *Replica) entriesAfter(slot wire.Slot) []wire.Entry {
	if slot >= r.log.Base() {
		if len(r.lastFed) == 0 || r.lastFed[0].Slot != slot+1 {
			r.lastFed = r.log.Slice(slot, r.log.Received(), batchBytes)
		}
		return r.lastFed
	}
	// Beyond the base, the disk may still hold what an earlier ballot left.
	entries := r.cfg.Archive.Entries(slot+1, batchBytes)
	return entries[:min(wire.Slot(len(entries)), r.log.Base()-slot)]
}

func (r *Replica) onAppend(from *peers.Peer, a *wire.Append) {
	if r.phase.IsEmpty() || from.Cluster() != r.cluster {
		return
	}
	r.follow(a.Lead)
	if from.Node == r.lead.Leader.Node {
		for i := range a.Entries {
			r.pressure.NoteFromLeader(&a.Entries[i].Write)
		}
	}
	if a.Lead.Ballot != r.lead.Ballot {
		return
	}
	r.takeover.knownChosen = max(r.takeover.knownChosen, a.Chosen)
	switch received := r.log.Received(); {
	case a.After > received:
		if f := r.feeds.Of(from); a.Epoch != f.gapEpoch || r.awake > f.gapAt.Add(2*beat) {
			f.gapEpoch, f.gapAt = a.Epoch, r.awake
			r.send(from, &wire.Rewind{Ballot: r.lead.Ballot, Epoch: a.Epoch, Received: received})
		}
	case a.Trimmed:
		r.onTrimmed(from, a.After+1)
	case !r.hasRoomForLog():
		// Dropped: the next one will show the gap.
	default:
		fresh := a.Entries[min(int(received-a.After), len(a.Entries)):]
		for i := range fresh {
			if e := &fresh[i]; e.Slot == r.log.Received()+1 {
				r.receive(e, r.parse(e.Command))
			}
		}
		r.monitor.NoteReceived(r.awake, r.log.Received())
	}
}

func (r *Replica) hasRoomForLog() bool {
	return r.disk.bytes <= mostUnsavedBytes && r.applier.Backlog() <= mostBacklog
}

func (r *Replica) onRewind(from *peers.Peer, w *wire.Rewind) {
	if s := &r.feeds.Of(from).subscription; s.active && w.Ballot == r.lead.Ballot && w.Epoch == s.epoch {
		s.restart(w.Received)
	}
}

// pickFeed returns the peer from which this node wants the log.
func (r *Replica) pickFeed() wire.NodeID {
	if r.phase.IsEmpty() || r.leader != nil || r.phase.IsFrozen() {
		return ""
	}
	if p := r.sequel(); p != nil {
		return p.Node
	}
	r.catchUp.sequel = ""
	var best *peers.Peer
	if r.self.IsVoter() {
		if p := r.peers.Get(r.lead.Leader.Node); p != nil && p != r.self && !p.IsSilent() && p.Is(wire.Leading) {
			return p.Node
		}
		// With nobody ordering writes, a voter may still have some to catch up on.
		best = r.nearestAhead()
	} else {
		source, mayLookAfar := r.addressee(), !r.regionFetchesTwice()
		for _, p := range r.peers.Others() {
			if r.mayFeedReader(p) && (mayLookAfar || r.peers.IsNeighbour(p)) && (best == nil || r.compareFeeds(source, p, best) < 0) {
				best = p
			}
		}
	}
	if best == nil {
		return ""
	}
	return best.Node
}

// nearestAhead keeps the present feed unless another is clearly nearer. Each turn would queue another copy of the log.
func (r *Replica) nearestAhead() *peers.Peer {
	best := r.peers.Nearest(r.isAhead)
	feed := r.peers.Get(r.reports.feed)
	if feed == nil || feed.IsSilent() || !r.isAhead(feed) {
		return best
	}
	if r.peers.RoundTripTo(best)+clearlyFarther < r.peers.RoundTripTo(feed) {
		return best
	}
	return feed
}

// isAhead reports whether a peer has slots that this node could take.
func (r *Replica) isAhead(p *peers.Peer) bool {
	return p.Report().Chosen > r.log.Received() || (p.Report().Lead.Ballot == r.lead.Ballot && p.Report().Received > r.log.Received())
}

// mayFeedReader allows voters, and readers of this region that sort earlier, so
// that feeds form no cycle and a region without a voter still takes the log once.
func (r *Replica) mayFeedReader(p *peers.Peer) bool {
	if p.IsSilent() || p.Cluster() != r.cluster || p.Is(wire.Leaving) || r.peers.IsTooFar(p) {
		return false
	}
	return p.IsVoter() || p.Is(wire.Leading) || (r.peers.IsNeighbour(p) && p.Node < r.self.Node && !r.bringsLogFromAfar(p))
}

// bringsLogFromAfar reports whether a reader is distant, or takes the log from another that is. It
// may keep its own lease over that way, and so never find out.
func (r *Replica) bringsLogFromAfar(p *peers.Peer) bool {
	if feed := r.peers.UpstreamOf(p); feed != nil && !feed.IsVoter() && isDistant(feed) {
		return true
	}
	return isDistant(p)
}

// isDistant reports whether this node has found a peer too far away to be its neighbour, whatever their regions are.
func isDistant(p *peers.Peer) bool {
	roundTrip, _, measured := p.Link.Best()
	return measured && roundTrip > farthestNeighbour
}

// measureNeighbours times the way to the reader that feeds this one, and to that one's feed, while this one
// has no lease. It goes on with any that it has found distant, since that may pass. The renewals ask for no lease.
func (r *Replica) measureNeighbours() {
	if r.self.IsVoter() {
		return
	}
	upstream := []wire.NodeID{r.reports.feed}
	if feed := r.peers.Get(r.reports.feed); feed != nil {
		upstream = append(upstream, feed.Report().Feed)
	}
	for _, p := range r.peers.Others() {
		if p.IsVoter() || p.IsSilent() || !r.peers.IsNeighbour(p) {
			continue
		}
		suspect := slices.Contains(upstream, p.Node) && r.permit.wanting && !r.permit.held
		if suspect || isDistant(p) {
			r.send(p, r.holder.Request(r.now.Mono, 0))
		}
	}
}

// regionFetchesTwice reports whether this reader could have the log from a voter of its
// region, and from a reader that passes that voter by. If the log is late at both, the way
// to the region is full, and a third copy would only add to that.
func (r *Replica) regionFetchesTwice() bool {
	var voter, reader bool
	for _, p := range r.peers.Others() {
		if !r.peers.IsNeighbour(p) || !r.mayFeedReader(p) {
			continue
		}
		if p.IsVoter() {
			voter = true
		} else if feed := r.peers.UpstreamOf(p); feed != nil && !r.peers.IsNeighbour(feed) {
			reader = reader || (p.Is(wire.HasJoined) && !p.Survey().SittingOut) // or it is late by its own fault
		}
	}
	return voter && reader
}

// compareFeeds prefers a peer that the log is reaching (R12), then one that does not
// keep freezing, then one that is heard directly, then one of this region, then a voter, then the quickest way from the leader.
func (r *Replica) compareFeeds(leader, a, b *peers.Peer) int {
	const coarse = 10 * time.Millisecond // so that jitter does not switch feeds
	if order := cmp.Or(
		prefer(a.Is(wire.Current), b.Is(wire.Current)),
		prefer(!a.Survey().SittingOut, !b.Survey().SittingOut),
		prefer(r.self.Report().Hears(a.Node), r.self.Report().Hears(b.Node)), // Nothing shows whether a detour carries the log.
		prefer(r.peers.IsNeighbour(a), r.peers.IsNeighbour(b)),
		prefer(a.IsVoter(), b.IsVoter()),
	); order != 0 || !a.IsVoter() {
		return order
	}
	return cmp.Compare(r.delayThrough(leader, a)/coarse, r.delayThrough(leader, b)/coarse)
}

// delayThrough returns how long the log would take to this node by way of a peer.
func (r *Replica) delayThrough(leader, p *peers.Peer) time.Duration {
	delay := r.peers.RoundTripTo(p) / 2
	if leader != nil && !leader.IsSilent() {
		delay += r.peers.LogDelay(leader, p)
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
