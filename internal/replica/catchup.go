package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/wire"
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

	// A transfer is given up for a better source only this soon after it began.
	youngTransfer = 2 * time.Second
)

// catchUp is a node's way back when the leader has trimmed the log that it lacks: a
// snapshot from some source, and then the log that the same peer has kept for it.
//
// When several nodes of a region need one, a single copy crosses the ocean. Each node's survey
// names its source. A node that could only fetch from afar, or queue at a neighbour, waits while
// any neighbour is fetching. So the first copy comes from afar, and then the number of sources in
// the region doubles with each round.
type catchUp struct {
	cluster   uint64        // that an empty node last chose to join
	source    wire.NodeID   // of the host's latest transfer
	since     time.Duration // when this node turned to it
	resumable bool          // that transfer may be unfinished
	sequel    wire.NodeID   // of the snapshot installed, until this node has caught up with it

	announced wire.NodeID   // see wire.Survey.Source
	arrived   int64         // bytes, of all transfers
	heardAt   time.Duration // when that last grew, or this node began to ask

	// What had come when the source last made progress.
	fetched    int64
	received   wire.Slot
	progressAt time.Duration

	passedOver []wire.NodeID // once for each time, until this node has caught up
}

func (c *catchUp) failures(p *peer) (n int) {
	for _, node := range c.passedOver {
		if node == p.Node {
			n++
		}
	}
	return n
}

// restart keeps the time so far from counting against any source.
func (c *catchUp) restart(now time.Duration) {
	c.since = now
	c.progressAt = now
	c.heardAt = now
}

func (c *catchUp) patience() time.Duration {
	return sourcePatience<<min(len(c.passedOver), mostDoublings) + (c.progressAt-c.since)/patienceEarnedIn
}

func (r *Replica) lacksSnapshot() bool {
	return r.empty() || r.life.needsSnapshot > r.log.Received()
}

// watchSource gives up on a source that is heard, but sends next to nothing.
func (r *Replica) watchSource() {
	c := &r.catchUp
	source, fetched := r.cfg.Fetched()
	p, needed := r.byName[source], r.lacksSnapshot() || c.sequel != ""
	waiting := needed && p != nil && r.awake < p.heard+sequelPatience
	if !needed || !c.resumable || fetched != c.arrived {
		c.arrived = fetched
		c.heardAt = r.awake
	}
	if !needed || source != c.source {
		c.since = r.awake
	}
	if !waiting || source != c.source || fetched >= c.fetched+leastFetched || r.log.Received() != c.received {
		c.source, c.fetched, c.received, c.progressAt = source, fetched, r.log.Received(), r.awake
	}
	if !needed && !r.isBehind() {
		c.passedOver = nil
	}
	if r.awake > c.progressAt+c.patience() {
		r.cfg.Log.Warn("giving up on the source of a snapshot, which sends too little", "peer", source)
		c.passedOver, c.sequel, c.since, c.progressAt = append(c.passedOver, source), "", r.awake, r.awake
		r.out.HangUp = true
	}
}

// findSnapshot names a peer that has what this node lacks, if the log cannot supply it.
func (r *Replica) findSnapshot() {
	c := &r.catchUp
	r.watchSource()
	source := r.pickSource()
	if source == nil {
		r.announceSource("")
		return
	}
	r.out.Snapshot = source.Node
	c.resumable = true
	if r.awake > c.heardAt+sourcePatience {
		r.announceSource("") // nobody should wait for this transfer
	} else {
		r.announceSource(source.Node)
	}
}

// announceSource has a change told at once, since neighbours may be choosing their sources now.
func (r *Replica) announceSource(source wire.NodeID) {
	if source != r.catchUp.announced {
		r.catchUp.announced = source
		r.reports.surveys = timer{}
	}
}

// pickSource returns the peer to fetch a snapshot from now, or nil.
func (r *Replica) pickSource() *peer {
	c := &r.catchUp
	if !r.lacksSnapshot() {
		return nil
	}
	if r.empty() {
		for _, node := range r.cfg.Neighbours {
			r.peer(node) // Members call an empty node, but two empty ones would never meet.
		}
		cluster := r.clusterToJoin()
		if cluster == 0 {
			return nil
		}
		c.cluster = cluster
	}
	var best *peer
	for _, p := range r.peers {
		if r.offersSnapshot(p) && (best == nil || r.compareSources(p, best) < 0) {
			best = p
		}
	}
	if best == nil {
		return nil
	}
	// A broken transfer can go on only from the same peer, even if another now seems better.
	if last := r.byName[c.source]; c.resumable && last != nil && r.offersSnapshot(last) && c.failures(last) <= c.failures(best) {
		if r.awake > c.since+youngTransfer || !r.isMistake(last, best) {
			return last
		}
		r.out.HangUp = true
		c.resumable = false
		c.restart(r.awake)
	}
	unknown := func(p *peer) bool { return r.isNeighbour(p) && !p.silent && p.survey.Seq == 0 }
	if !r.isNeighbour(best) && slices.ContainsFunc(r.peers, unknown) {
		return nil // its first survey may say that it is fetching
	}
	if r.waitsForNeighbour(best, func(*peer) bool { return true }) {
		c.restart(r.awake)
		return nil
	}
	return best
}

func (r *Replica) offersSnapshot(p *peer) bool {
	if !r.mayCopy(p) || p.silent || p.via() != "" || p.report.Released <= r.log.Received() {
		return false
	}
	if !r.empty() {
		return true
	}
	// An empty node knows no distances at first, and the first peer that it hears may be the farthest.
	_, _, measured := p.link.Best()
	return !r.leftBehind(p) && (measured || r.isNeighbour(p))
}

// compareSources prefers a peer that has not failed this node, then one of its region. Sending
// takes a core and much of a disk, so it then prefers the peer on which the fewest others depend.
func (r *Replica) compareSources(a, b *peer) int {
	const coarse = 10 * time.Millisecond // so that the nodes of one region are equally far
	c := &r.catchUp
	return cmp.Or(
		cmp.Compare(c.failures(a), c.failures(b)),
		prefer(!a.survey.NeedsSnapshot, !b.survey.NeedsSnapshot),
		prefer(r.isNeighbour(a), r.isNeighbour(b)),
		prefer(!a.is(wire.Burdened), !b.is(wire.Burdened)),
		prefer(!r.isSending(a), !r.isSending(b)),
		prefer(!a.is(wire.Leading), !b.is(wire.Leading)),
		cmp.Compare((r.roundTrip(r.self, a)-r.roundTrip(r.self, b))/coarse, 0),
		prefer(len(a.report.Owes) == 0, len(b.report.Owes) == 0), // a reader
		cmp.Compare(r.roundTrip(r.self, a), r.roundTrip(r.self, b)),
	)
}

func (r *Replica) isNeighbour(p *peer) bool {
	if r.empty() {
		return slices.Contains(r.cfg.Neighbours, p.Node)
	}
	return r.sameRegion(p)
}

// takers returns the peers that say that a snapshot is on its way to them. One that is
// installing its snapshot is silent for a moment.
func (r *Replica) takers() (takers []*peer) {
	for _, p := range r.peers {
		if p.survey.Source != "" && r.awake < p.heard+sequelPatience {
			takers = append(takers, p)
		}
	}
	return takers
}

// isSending reports whether a peer is some other node's source. It sends one snapshot at a time.
func (r *Replica) isSending(source *peer) bool {
	return slices.ContainsFunc(r.takers(), func(p *peer) bool { return p.survey.Source == source.Node })
}

// waitsForNeighbour reports whether a neighbour that goes first is taking a snapshot, and will be
// a better source than the given one when it is done.
func (r *Replica) waitsForNeighbour(source *peer, goesFirst func(*peer) bool) bool {
	if r.isNeighbour(source) && !r.isSending(source) {
		return false
	}
	return slices.ContainsFunc(r.takers(), func(p *peer) bool {
		return r.isNeighbour(p) && r.catchUp.failures(p) == 0 && goesFirst(p)
	})
}

// isMistake reports whether this node chose its source before it had heard from its neighbours,
// or from any source but the leader. Of two that chose at the same time, the first by name goes on.
func (r *Replica) isMistake(source, best *peer) bool {
	if r.isNeighbour(best) && !r.isNeighbour(source) {
		return true
	}
	// An empty node may reach the others only by way of the leader at first.
	if r.empty() && source.is(wire.Leading) && !best.is(wire.Leading) {
		return true
	}
	return r.waitsForNeighbour(source, func(p *peer) bool { return p.Node < r.self.Node })
}

// onTrimmed learns that a peer no longer has the slot that this node needs next.
func (r *Replica) onTrimmed(from *peer, slot wire.Slot) {
	c, sequel := &r.catchUp, r.sequel()
	if sequel == from { // it sent the log more slowly than that grew
		c.passedOver = append(c.passedOver, from.Node)
	}
	if sequel == nil || sequel == from {
		r.life.needsSnapshot, c.sequel = slot, ""
	}
}

// sequel returns the source of this node's snapshot, for as long as the log must come from
// there. No other peer was told to keep it, and under load none may have.
func (r *Replica) sequel() *peer {
	if p := r.byName[r.catchUp.sequel]; p != nil && r.awake < p.heard+sequelPatience && p.report.Chosen > r.log.Received() {
		return p
	}
	return nil
}

// shouldWarmUpFirst reports whether this node should sit out until its snapshot is in memory.
// Until then it is short of disk and processor, and as a holder it would make every write wait.
// It does so if its neighbours can stand in, or are being rebuilt with it: the region has then
// done without them for longer than this will take, and will need this node as a source too.
func (r *Replica) shouldWarmUpFirst() bool {
	if !r.life.rebuilt || r.cfg.Warming == nil || !r.cfg.Warming() {
		return false
	}
	rebuilding := func(p *peer) bool { return r.sameRegion(p) && !p.silent && !p.is(wire.Leased) }
	return slices.ContainsFunc(r.peers, rebuilding) || r.hasStandIns()
}
