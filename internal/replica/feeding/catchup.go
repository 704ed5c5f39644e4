package feeding

import (
	"cmp"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	// A source must send this much of its snapshot, or any of the log that follows it, within
	// each sourcePatience. That doubles whenever one is passed over: the narrow link may be
	// this node's own, and each new source starts from the beginning.
	leastFetched   = 32 << 20
	sourcePatience = 30 * time.Second
	mostDoublings  = 16

	// A source also earns a second of patience for each so many in which it has kept up,
	// so that a lull does not cost hours of a transfer.
	patienceEarnedIn = 4

	// The source of a snapshot may be silent for this long, since to give it up may cost
	// another snapshot.
	sequelPatience = 2 * time.Second
)

// catchUp is a node's way back when the leader has trimmed the log that it lacks: a
// snapshot from some source, and then the log that the same peer has kept for it.
type catchUp struct {
	trimmed wire.Slot // a slot that the upstream no longer has

	source    wire.NodeID // of the host's latest transfer
	since     awake.Time  // when this node turned to it
	resumable bool        // that transfer may be unfinished
	sequel    wire.NodeID // of the snapshot installed, until this node has caught up with it

	// What had come when the source last made progress.
	fetched    int64
	received   wire.Slot
	progressAt awake.Time

	passedOver []wire.NodeID // once for each time, until this node has caught up

	// A source that may have missed a removal refuses (R15), and one that was itself removed does so for ever.
	// So after a transfer that has brought nothing, every other source gets its turn first.
	refusers      []wire.NodeID
	fetchedBefore int64 // from earlier sources
	failedFetches int
}

// noteFailures keeps to a source that has sent something, since only that can go on with its transfer.
func (c *catchUp) noteFailures(failedFetches int, fetched int64) {
	if failedFetches != c.failedFetches && fetched == c.fetchedBefore {
		c.refusers = append(c.refusers, c.source)
	}
	c.failedFetches = failedFetches
}

func (c *catchUp) failures(p *peers.Peer) (n int) {
	for _, node := range c.passedOver {
		if node == p.Node {
			n++
		}
	}
	return n
}

func (c *catchUp) patience() time.Duration {
	return sourcePatience<<min(len(c.passedOver), mostDoublings) + (c.progressAt.Sub(c.since))/patienceEarnedIn
}

// Transfers is what the host says of its transfers of snapshots.
type Transfers struct {
	Source   wire.NodeID // of the latest
	Fetched  int64       // bytes, of all of them
	Failures int
}

// LacksSnapshot reports whether the log cannot bring this node up to date.
func (f *Feeder) LacksSnapshot() bool {
	return f.phase.IsEmpty() || f.catchUp.trimmed > f.log.Received()
}

// WatchSource reports whether to hang up on a source that is heard, but sends next to nothing.
func (f *Feeder) WatchSource(now awake.Time, t Transfers) (hangUp bool) {
	c := &f.catchUp
	source, fetched := t.Source, t.Fetched
	p, needed := f.peers.Get(source), f.LacksSnapshot() || c.sequel != ""
	waiting := needed && p != nil && now < p.HeardAt().Add(sequelPatience)
	if !needed || source != c.source {
		c.since, c.fetchedBefore = now, fetched
	}
	if !waiting || source != c.source || fetched >= c.fetched+leastFetched || f.log.Received() != c.received {
		c.source, c.fetched, c.received, c.progressAt = source, fetched, f.log.Received(), now
	}
	c.noteFailures(t.Failures, fetched)
	if !needed && !f.peers.HasChosenBeyond(f.log.Chosen()) {
		c.passedOver, c.refusers = nil, nil
	}
	if now > c.progressAt.Add(c.patience()) {
		f.cfg.Logger.Warn("giving up on the source of a snapshot, which sends too little", "peer", source)
		c.passedOver, c.sequel, c.since, c.progressAt = append(c.passedOver, source), "", now, now
		return true
	}
	return false
}

// ChooseSource names a peer whose snapshot has what this node lacks: the least missed of those that have failed it least.
// It names none if there is none. mayJoin says which peers an empty node may copy.
func (f *Feeder) ChooseSource(mayJoin func(*peers.Peer) bool) wire.NodeID {
	c := &f.catchUp
	supplies := canSupply
	offers := func(p *peers.Peer) bool {
		if slices.Contains(c.refusers, p.Node) || !supplies(p, f.cfg.Share) {
			return false
		}
		mayCopy := f.peers.IsInCluster(p)
		if f.phase.IsEmpty() { // It knows no regions, and the first peer that it hears may be the farthest.
			_, _, isMeasured := p.Link.Best()
			mayCopy = isMeasured && mayJoin(p)
		}
		return mayCopy && !p.Is(wire.Disputed) && !p.IsSilent() && p.Route.IsDirect() && p.Report().Released > f.log.Received()
	}
	if f.peers.Nearest(offers) == nil {
		c.refusers = nil
	}
	// A peer with the whole share is best, unless it needs a snapshot itself. Any other must gather the share (R38).
	isAbreast := func(p *peers.Peer) bool {
		return f.peers.Nearest(func(q *peers.Peer) bool {
			return q.Cluster() == p.Cluster() && q.Report().Released > p.Report().Released
		}) == nil
	}
	if f.peers.Nearest(func(p *peers.Peer) bool { return offers(p) && (p.Is(wire.Current) || isAbreast(p)) }) == nil {
		supplies = canSupplyOrGather
	}
	fit := func(p *peers.Peer) bool {
		return offers(p) && !slices.ContainsFunc(f.peers.Others(), func(q *peers.Peer) bool { return offers(q) && c.failures(q) < c.failures(p) })
	}
	// A broken transfer can go on only from the same peer, even if another now seems nearer.
	source := f.peers.Get(c.source)
	if !c.resumable || source == nil || !fit(source) {
		// One that the log is not reaching may be unsure of the members, and refuse (R15).
		source = cmp.Or(f.bestSource(func(p *peers.Peer) bool { return p.Is(wire.Current) && fit(p) }), f.peers.Nearest(fit))
	}
	if source == nil {
		return ""
	}
	c.resumable = true
	return source.Node
}

// canSupply reports whether a peer stores all of a share, and can pick that out (R35).
func canSupply(p *peers.Peer, wanted share.Share) bool {
	return p.Report().Share.Contains(wanted) && (wanted.IsWhole() || p.Log.Level >= version.Shares)
}

func canSupplyOrGather(p *peers.Peer, wanted share.Share) bool {
	return canSupply(p, wanted) || !p.Report().Share.IsWhole()
}

// bestSource returns the least missed peer that is fit, or one as near with an equal share. That sends its files, and need not walk them.
func (f *Feeder) bestSource(fit func(*peers.Peer) bool) *peers.Peer {
	best := f.leastMissed(fit)
	equal := f.leastMissed(func(p *peers.Peer) bool { return p.Report().Share == f.cfg.Share && fit(p) })
	if equal != nil && f.compareSources(equal, best) == 0 {
		return equal
	}
	return best
}

// NoteSnapshot is told that this node has installed one from a source.
func (f *Feeder) NoteSnapshot(source wire.NodeID) {
	f.catchUp.sequel, f.catchUp.resumable = source, false
}

// ForgetTrimmed drops the need for a snapshot that OnTrimmed found.
func (f *Feeder) ForgetTrimmed() { f.catchUp.trimmed = 0 }

// OnTrimmed learns that a peer no longer has the slot that this node needs next.
func (f *Feeder) OnTrimmed(now awake.Time, from *peers.Peer, slot wire.Slot) {
	if slot <= f.log.Received() {
		return // That was said before the snapshot came.
	}
	c, sequel := &f.catchUp, f.sequel(now)
	if sequel == nil && (f.noteTrimmedAtTutor(from) || f.searchOn(from, slot)) {
		return
	}
	if sequel == from { // it sent the log more slowly than that grew
		c.passedOver = append(c.passedOver, from.Node)
	}
	if sequel == nil || sequel == from {
		f.catchUp.trimmed, c.sequel = slot, ""
	}
}

// sequel returns the source of this node's snapshot, for as long as the log must come from
// there. No other peer was told to keep it, and under load none may have.
func (f *Feeder) sequel(now awake.Time) *peers.Peer {
	if p := f.peers.Get(f.catchUp.sequel); p != nil && now < p.HeardAt().Add(sequelPatience) && p.Report().Chosen > f.log.Received() {
		return p
	}
	return nil
}
