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

func (r *Replica) lacksSnapshot() bool {
	return r.phase.IsEmpty() || r.life.needsSnapshot > r.log.Received()
}

// watchSource gives up on a source that is heard, but sends next to nothing.
func (r *Replica) watchSource() {
	c := &r.catchUp
	source, fetched := r.cfg.Fetched()
	p, needed := r.peers.Get(source), r.lacksSnapshot() || c.sequel != ""
	waiting := needed && p != nil && r.awake < p.HeardAt().Add(sequelPatience)
	if !needed || source != c.source {
		c.since, c.fetchedBefore = r.awake, fetched
	}
	if !waiting || source != c.source || fetched >= c.fetched+leastFetched || r.log.Received() != c.received {
		c.source, c.fetched, c.received, c.progressAt = source, fetched, r.log.Received(), r.awake
	}
	c.noteFailures(r.cfg.FailedFetches(), fetched)
	if !needed && !r.peers.HasChosenBeyond(r.log.Chosen()) {
		c.passedOver, c.refusers = nil, nil
	}
	if r.awake > c.progressAt.Add(c.patience()) {
		r.cfg.Log.Warn("giving up on the source of a snapshot, which sends too little", "peer", source)
		c.passedOver, c.sequel, c.since, c.progressAt = append(c.passedOver, source), "", r.awake, r.awake
		r.out.HangUp = true
	}
}

// findSnapshot names a peer that has what this node lacks, if the log cannot supply it:
// the nearest of those that have failed it least.
func (r *Replica) findSnapshot() {
	if r.phase.IsFrozen() {
		source, _ := r.cfg.Fetched()
		r.out.Snapshot = recoveryHost{r}.snapshotSource()
		r.out.HangUp = r.out.Snapshot != "" && !r.seal.MayCopy(source)
		return
	}
	r.watchSource()
	if !r.lacksSnapshot() {
		return
	}
	isEmpty := r.phase.IsEmpty()
	if isEmpty && !r.entrant.ChooseCluster() {
		return
	}
	c := &r.catchUp
	offers := func(p *peers.Peer) bool {
		if slices.Contains(c.refusers, p.Node) {
			return false
		}
		mayCopy := r.peers.IsInCluster(p)
		if isEmpty { // It knows no regions, and the first peer that it hears may be the farthest.
			_, _, isMeasured := p.Link.Best()
			mayCopy = isMeasured && r.entrant.MayCopy(p)
		}
		return mayCopy && !p.Is(wire.Disputed) && !p.IsSilent() && p.Route.IsDirect() && p.Report().Released > r.log.Received()
	}
	if r.peers.Nearest(offers) == nil {
		c.refusers = nil
	}
	fit := func(p *peers.Peer) bool {
		return offers(p) && !slices.ContainsFunc(r.peers.Others(), func(q *peers.Peer) bool { return offers(q) && c.failures(q) < c.failures(p) })
	}
	// A broken transfer can go on only from the same peer, even if another now seems nearer.
	source := r.peers.Get(c.source)
	if !c.resumable || source == nil || !fit(source) {
		// One that the log is not reaching may be unsure of the members, and refuse (R15).
		source = cmp.Or(r.peers.Nearest(func(p *peers.Peer) bool { return p.Is(wire.Current) && fit(p) }), r.peers.Nearest(fit))
	}
	if source != nil {
		r.out.Snapshot, c.resumable = source.Node, true
	}
}

// onTrimmed learns that a peer no longer has the slot that this node needs next.
func (r *Replica) onTrimmed(from *peers.Peer, slot wire.Slot) {
	if slot <= r.log.Received() {
		return // That was said before the snapshot came.
	}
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
func (r *Replica) sequel() *peers.Peer {
	if p := r.peers.Get(r.catchUp.sequel); p != nil && r.awake < p.HeardAt().Add(sequelPatience) && p.Report().Chosen > r.log.Received() {
		return p
	}
	return nil
}
