package feeding

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	// A peer is sent a second of the log beyond what it has reported receiving, within these bounds.
	minWindow = 16 << 20
	maxWindow = 48 << 20

	// Reading old entries from disk holds up the loop, so a flush sends a peer
	// only so many batches.
	batchesPerFlush = 4

	// A peer that is far behind is sent this many times the log's rate, or so many bytes a second. At
	// full speed it would fill this node's network, and make the log late here and at every node below.
	catchUpGain    = 2
	minCatchUpRate = 64 << 20
)

// subscriber is a peer that may take the log from this node.
type subscriber struct {
	subscription
	namedAt awake.Time // when it last named this node as its upstream
}

// subscription is the log on its way to one peer.
type subscription struct {
	active     bool
	epoch      uint64    // counts restarts, so that one gap causes one rewind
	sent       wire.Slot // the last slot sent
	beats      awake.Timer
	spokeAt    awake.Time
	pacedUntil awake.Time // while the peer is far behind
	isTrimmed  bool       // the disk lacked what follows sent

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

// Feed returns what this node should send of the log now. The slice is valid until the next call.
//
// Unless isVouched is set, a name may have been removed without this node's knowledge, and its key stolen (R15). Only a
// process that this node's log shows to have joined then gets more than heartbeats. It was a member when those slots were ordered.
func (f *Feeder) Feed(v *View, isVouched bool) []Delivery {
	clear(f.deliveries)
	f.deliveries, f.lastBatch = f.deliveries[:0], nil
	for _, p := range f.peers.Others() {
		if p.Report().Feed == f.self.Node {
			f.subscribers.Of(p).namedAt = v.Now
		}
		if f.shouldFeed(v, p) {
			f.feedPeer(v, p, isVouched || p.Member().Incarnation == p.Incarnation)
		} else {
			f.Drop(p)
		}
	}
	if isVouched {
		f.passOnTail(v)
	}
	return f.deliveries
}

// Drop forgets what a peer has been sent. If it is still to be fed, that starts again from what it reports.
func (f *Feeder) Drop(p *peers.Peer) { f.subscribers.Of(p).active = false }

// InFlight returns how many bytes of the log a peer has been sent and has not reported, and whether it is being fed.
func (f *Feeder) InFlight(p *peers.Peer) (bytes int, isFed bool) {
	s := f.subscribers.Of(p)
	return s.bytes, s.active
}

// EndOfLog returns a message without entries that follows all of this node's log to a peer.
func (f *Feeder) EndOfLog(lead wire.Lead, p *peers.Peer) *wire.Append {
	return &wire.Append{Lead: lead, Epoch: f.subscribers.Of(p).epoch, After: f.log.Received(), Chosen: f.log.Chosen()}
}

// OnRewind takes a peer's word that it has found a gap.
func (f *Feeder) OnRewind(ballot wire.Ballot, from *peers.Peer, w *wire.Rewind) {
	if s := f.subscribers.Of(from); s.active && w.Ballot == ballot && w.Epoch == s.epoch {
		s.restart(w.Received)
	}
}

// mayBeFed reports whether a peer has the same log as this node (R14, R21).
func (f *Feeder) mayBeFed(p *peers.Peer) bool {
	return f.peers.IsInCluster(p) && p.Apart == nil && p.Fork == nil
}

// shouldFeed reports whether this node should send a peer the log.
func (f *Feeder) shouldFeed(v *View, p *peers.Peer) bool {
	switch {
	case !f.mayBeFed(p):
		return false
	case p.Report().Feed == f.self.Node:
		return true
	case v.IsLeader && p.IsVoter():
		return !f.isFarBehind(v, p)
	}
	// A neighbour that turns to a far feed would otherwise have nothing for a round trip.
	if s := f.subscribers.Of(p); !s.active || v.Now >= s.namedAt.Add(f.peers.Farthest()) {
		return false
	}
	if f.peers.IsNeighbour(p) {
		upstream := f.peers.UpstreamOf(p)
		return upstream == nil || !f.peers.IsNeighbour(upstream)
	}
	return f.turnedAfarInTakeover(v, p) || (v.IsHasty && f.turnedFarther(p, overtaking))
}

// turnedAfarInTakeover reports whether a reader now names a feed that is clearly farther from it than this node,
// while the ballot is new. The takeover has then used up most of the second that writes may stall for.
func (f *Feeder) turnedAfarInTakeover(v *View, p *peers.Peer) bool {
	return !v.IsSettled && f.turnedFarther(p, clearlyFarther)
}

// turnedFarther reports whether a reader's round trip to its upstream is longer than that to this node, by more than a margin.
func (f *Feeder) turnedFarther(p *peers.Peer, margin time.Duration) bool {
	upstream := f.peers.UpstreamOf(p)
	return upstream != nil && !p.IsVoter() && f.peers.RoundTrip(p, upstream) > f.peers.RoundTrip(p, f.self)+margin
}

func (f *Feeder) feedPeer(v *View, p *peers.Peer, mayGive bool) {
	has := p.Report().Chosen
	if p.Report().Lead.Ballot == v.Lead.Ballot {
		has = p.Report().Received
	}
	s := &f.subscribers.Of(p).subscription
	if !s.active {
		s.restart(has)
	}
	s.acknowledge(has)
	heartbeat := s.beats.Due(v.Now, peers.Beat)
	window := min(max(int(v.ByteRate), minWindow), maxWindow)
	for n := 0; mayGive && n < batchesPerFlush && s.sent < f.log.Received() && s.bytes < window; n++ {
		if s.sent < f.log.Base() && (p.IsSilent() || (s.isTrimmed && !heartbeat)) {
			break // the disk is read for a peer that is there, and for a trimmed log once a beat
		}
		if v.Now < s.pacedUntil {
			f.wakeAt(s.pacedUntil)
			break
		}
		a := f.nextAppend(v, s)
		a.Entries = f.entriesAfter(s.sent)
		a.Trimmed = len(a.Entries) == 0
		s.isTrimmed = a.Trimmed
		f.deliveries = append(f.deliveries, Delivery{p, a})
		if heartbeat = false; a.Trimmed {
			return
		}
		sent := shipment{through: s.sent + wire.Slot(len(a.Entries)), bytes: sizeOf(a.Entries)}
		if f.shortfall(v, s.sent, f.log.Chosen()) > 1 {
			takes := float64(sent.bytes) / max(catchUpGain*v.ByteRate, minCatchUpRate)
			s.pacedUntil = max(s.pacedUntil, v.Now.Add(-peers.Beat/5)).Add(time.Duration(takes * float64(time.Second)))
		}
		s.sent, s.inFlight, s.bytes = sent.through, append(s.inFlight, sent), s.bytes+sent.bytes
	}
	if v.IsHasty && s.sent >= f.log.Received() {
		if due := s.spokeAt.Add(keepAlive); v.Now < due {
			f.wakeAt(due)
		} else {
			heartbeat = true
			f.wakeAt(v.Now.Add(keepAlive))
		}
	}
	if heartbeat { // so that a lost last batch shows as a gap
		f.deliveries = append(f.deliveries, Delivery{p, f.nextAppend(v, s)})
	}
}

func (f *Feeder) nextAppend(v *View, s *subscription) *wire.Append {
	s.spokeAt = v.Now
	return &wire.Append{Lead: v.Lead, Epoch: s.epoch, After: s.sent, Chosen: f.log.Chosen()}
}

func (f *Feeder) entriesAfter(slot wire.Slot) []wire.Entry {
	if slot >= f.log.Base() {
		if len(f.lastBatch) == 0 || f.lastBatch[0].Slot != slot+1 {
			f.lastBatch = f.log.Slice(slot, f.log.Received(), f.cfg.BatchBytes)
		}
		return f.lastBatch
	}
	// Beyond the base, the disk may still hold what an earlier ballot left.
	entries := f.cfg.Archive.Entries(slot+1, f.cfg.BatchBytes)
	return entries[:min(wire.Slot(len(entries)), f.log.Base()-slot)]
}

func sizeOf(entries []wire.Entry) (bytes int) {
	for i := range entries {
		bytes += entries[i].Size()
	}
	return bytes
}
