package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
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
	// a neighbour with a much longer round trip than this would always seem late: see lateSlack.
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
	for _, p := range r.peers {
		if p.report().Feed == r.self.Node {
			p.namedAt = r.awake
		}
		if r.feeds(p) {
			r.feedPeer(p)
		} else {
			p.feed.active = false
		}
	}
}

// feeds reports whether this node should send a peer the log.
func (r *Replica) feeds(p *peer) bool {
	switch {
	case p.cluster != r.cluster || p.apart != nil || p.fork != nil:
		return false
	case p.report().Feed == r.self.Node:
		return true
	case r.leader != nil && p.member.Voter:
		return true
	}
	// A neighbour that turns to a far feed would otherwise have nothing for a round trip.
	if !p.feed.active || r.awake >= p.namedAt.Add(r.farthest()) {
		return false
	}
	return r.sameRegion(p) || r.turnedAfarInTakeover(p)
}

// turnedAfarInTakeover reports whether a reader now names a feed that is clearly farther from it than this node,
// while the ballot is new. The takeover has then used up most of the second that writes may stall for.
func (r *Replica) turnedAfarInTakeover(p *peer) bool {
	feed := r.byName[p.report().Feed]
	if feed == nil || p.member.Voter || r.adviser.IsSettled(r.awake) {
		return false
	}
	return r.roundTrip(p, feed) > r.roundTrip(p, r.self)+clearlyFarther
}

func (r *Replica) feedPeer(p *peer) {
	has := p.report().Chosen
	if p.report().Lead.Ballot == r.lead.Ballot {
		has = p.report().Received
	}
	s := &p.feed
	if !s.active {
		s.restart(has)
	}
	s.acknowledge(has)
	heartbeat := s.beats.Due(r.awake, beat)
	window := min(max(int(r.pressure.received.bytes), minFeedWindow), maxFeedWindow)
	for n := 0; n < batchesPerFlush && s.sent < r.log.Received() && s.bytes < window; n++ {
		if s.sent < r.log.Base() && (p.silent || (n == 0 && !heartbeat && len(s.inFlight) == 0)) {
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

func (r *Replica) onAppend(from *peer, a *wire.Append) {
	if r.empty() || from.cluster != r.cluster {
		return
	}
	r.follow(a.Lead)
	if from.Node == r.lead.Leader.Node {
		for i := range a.Entries {
			r.pressure.fromLeader.add(&a.Entries[i].Write)
		}
	}
	if a.Lead.Ballot != r.lead.Ballot {
		return
	}
	r.takeover.knownChosen = max(r.takeover.knownChosen, a.Chosen)
	switch received := r.log.Received(); {
	case a.After > received:
		if a.Epoch != from.gapEpoch || r.awake > from.gapAt.Add(2*beat) {
			from.gapEpoch, from.gapAt = a.Epoch, r.awake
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
		r.timeline.Note(r.awake, r.log.Received())
	}
}

func (r *Replica) hasRoomForLog() bool {
	return r.disk.bytes <= mostUnsavedBytes && r.applier.Backlog() <= mostBacklog
}

func (r *Replica) onRewind(from *peer, w *wire.Rewind) {
	if s := &from.feed; s.active && w.Ballot == r.lead.Ballot && w.Epoch == s.epoch {
		s.restart(w.Received)
	}
}

// pickFeed returns the peer from which this node wants the log.
func (r *Replica) pickFeed() wire.NodeID {
	if r.empty() || r.leader != nil || r.seal.IsFrozen() {
		return ""
	}
	if p := r.sequel(); p != nil {
		return p.Node
	}
	r.catchUp.sequel = ""
	var best *peer
	if r.isVoter() {
		if p := r.byName[r.lead.Leader.Node]; p != nil && p != r.self && !p.silent && p.is(wire.Leading) {
			return p.Node
		}
		// With nobody ordering writes, a voter may still have some to catch up on.
		best = r.nearestAhead()
	} else {
		source, mayLookAfar := r.addressee(), !r.regionFetchesTwice()
		for _, p := range r.peers {
			if r.mayFeedReader(p) && (mayLookAfar || r.sameRegion(p)) && (best == nil || r.compareFeeds(source, p, best) < 0) {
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
func (r *Replica) nearestAhead() *peer {
	best := r.nearest(r.isAhead)
	feed := r.byName[r.reports.feed]
	if feed == nil || feed.silent || !r.isAhead(feed) {
		return best
	}
	if r.roundTrip(r.self, best)+clearlyFarther < r.roundTrip(r.self, feed) {
		return best
	}
	return feed
}

// isBehind reports whether a peer that is heard has seen more chosen.
func (r *Replica) isBehind() bool {
	return r.nearest(func(p *peer) bool { return p.report().Chosen > r.log.Chosen() }) != nil
}

// isAhead reports whether a peer has slots that this node could take.
func (r *Replica) isAhead(p *peer) bool {
	return p.report().Chosen > r.log.Received() || (p.report().Lead.Ballot == r.lead.Ballot && p.report().Received > r.log.Received())
}

// mayFeedReader allows voters, and readers of this region that sort earlier, so
// that feeds form no cycle and a region without a voter still takes the log once.
func (r *Replica) mayFeedReader(p *peer) bool {
	if p.silent || p.cluster != r.cluster || p.is(wire.Leaving) || r.isTooFar(p) {
		return false
	}
	return p.member.Voter || p.is(wire.Leading) || (r.sameRegion(p) && p.Node < r.self.Node && !r.bringsLogFromAfar(p))
}

// bringsLogFromAfar reports whether a reader is distant, or takes the log from another that is. It
// may keep its own lease over that way, and so never find out.
func (r *Replica) bringsLogFromAfar(p *peer) bool {
	if feed := r.byName[p.report().Feed]; feed != nil && !feed.member.Voter && isDistant(feed) {
		return true
	}
	return isDistant(p)
}

// isDistant reports whether this node has found a peer too far away to be its neighbour, whatever their regions are.
func isDistant(p *peer) bool {
	roundTrip, _, measured := p.link.Best()
	return measured && roundTrip > farthestNeighbour
}

// measureNeighbours times the way to the reader that feeds this one, and to that one's feed, while this one
// has no lease. It goes on with any that it has found distant, since that may pass. The renewals ask for no lease.
func (r *Replica) measureNeighbours() {
	if r.isVoter() {
		return
	}
	upstream := []wire.NodeID{r.reports.feed}
	if feed := r.byName[r.reports.feed]; feed != nil {
		upstream = append(upstream, feed.report().Feed)
	}
	for _, p := range r.peers {
		if p.member.Voter || p.silent || !r.sameRegion(p) {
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
	for _, p := range r.peers {
		if !r.sameRegion(p) || !r.mayFeedReader(p) {
			continue
		}
		if p.member.Voter {
			voter = true
		} else if feed := r.byName[p.report().Feed]; feed != nil && !r.sameRegion(feed) {
			reader = reader || (p.is(wire.HasJoined) && !p.survey.SittingOut) // or it is late by its own fault
		}
	}
	return voter && reader
}

// compareFeeds prefers a peer that the log is reaching (R12), then one that does not
// keep freezing, then one that is heard directly, then one of this region, then a voter, then the quickest way from the leader.
func (r *Replica) compareFeeds(leader, a, b *peer) int {
	const coarse = 10 * time.Millisecond // so that jitter does not switch feeds
	if order := cmp.Or(
		prefer(a.is(wire.Current), b.is(wire.Current)),
		prefer(!a.survey.SittingOut, !b.survey.SittingOut),
		prefer(r.self.report().Hears(a.Node), r.self.report().Hears(b.Node)), // Nothing shows whether a detour carries the log.
		prefer(r.sameRegion(a), r.sameRegion(b)),
		prefer(a.member.Voter, b.member.Voter),
	); order != 0 || !a.member.Voter {
		return order
	}
	return cmp.Compare(r.delayThrough(leader, a)/coarse, r.delayThrough(leader, b)/coarse)
}

// delayThrough returns how long the log would take to this node by way of a peer.
func (r *Replica) delayThrough(leader, p *peer) time.Duration {
	delay := r.roundTrip(r.self, p) / 2
	if leader != nil && !leader.silent {
		delay += r.feedDelay(leader, p)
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
