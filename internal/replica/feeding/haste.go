package feeding

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

// With horizons (R32), writes do not wait for a node that lacks the log. Its reads stop instead, about a tenth
// of a second later. So it cannot wait for its upstream to count as silent, and is hasty:
//
//   - It deserts an upstream that has been quiet for a moment while a voter has slots that it lacks. A reader turns
//     to a neighbour if it can, so that only one in a region goes afar. It comes back once the old one has caught up.
//   - An upstream that has nothing to pass on says so. It is not quiet just because it lacks the log itself.
//   - A voter whose leader falls quiet sends the others its last slots unasked, since those may have reached only some.
//
// Most freezes end before a far copy of the log has come, and noisy machines have many. So an allowance bounds the
// bytes that haste sends between regions. The more of it a node has used, the longer a quiet it waits for. That
// settles just above the freezes that are usual, and keeps the rest of the allowance for longer ones.

const (
	// An upstream speaks this often, and is quiet once it has not been heard for about twice as long.
	keepAlive  = 8 * time.Millisecond
	quietAfter = 15 * time.Millisecond

	// A voter's report may overtake the slots that it tells of by this much.
	overtaking = 5 * time.Millisecond

	// A deserted upstream is passed over for at least the first of these. It is passed over for
	// no longer than the second once it is heard again, since wire.Current then says how it does.
	minDesertion = 100 * time.Millisecond
	maxDesertion = time.Second

	// For this long after a desertion, a reader prefers the voter that answers soonest to the one with the quickest way from the leader.
	hasteSpell = 2 * time.Second

	// The tail of the log is what came in the last one to two of these, counted from its last slot.
	tailSpan = 20 * time.Millisecond

	// Haste may add this share to the log's bytes, or minAllowance a second. What it has not used is kept for allowanceSpan.
	allowanceShare = 0.1
	minAllowance   = 256 << 10
	allowanceSpan  = 20 * time.Second

	// Any desertion uses this much of it, since each costs reports to all nodes, and a gap of its own.
	leastCost = 3 * time.Second
)

// haste is a node's state in all that.
type haste struct {
	upstreamAt awake.Time  // when it turned to its upstream
	doubtAt    awake.Time  // since when it has known of slots that it lacks, and not heard its upstream; or zero
	last       wire.NodeID // that it deserted
	desertedAt peers.Each[awake.Time]

	tail       tail
	tailSentAt awake.Time
	allowance  allowance
}

// A tail finds the slots that came last.
type tail struct {
	after, through wire.Slot // the tail is (after, through]
	next           wire.Slot // takes the place of after
	nextAt         awake.Time
}

func (t *tail) note(now awake.Time, received wire.Slot) {
	if received > t.through && now >= t.nextAt.Add(tailSpan) {
		t.after, t.next, t.nextAt = t.next, t.through, now
	}
	t.after, t.next, t.through = min(t.after, received), min(t.next, received), received
}

// An allowance is a token bucket that fills with the log's rate. The zero allowance is full.
type allowance struct {
	fullAt awake.Time
}

// patience returns how long a quiet must last to be worth haste. It begins to grow when half of
// the allowance is used. With all of it used, a peer counts as silent first.
func (a *allowance) patience(now awake.Time) time.Duration {
	used := max(a.fullAt.Sub(now)-allowanceSpan/2, 0)
	return quietAfter + time.Duration(float64(peers.Silence)*float64(used)/float64(allowanceSpan/2))
}

func (a *allowance) spend(v *View, bytes float64, least time.Duration) {
	cost := time.Duration(bytes / max(allowanceShare*v.ByteRate, minAllowance) * float64(time.Second))
	a.fullAt = min(max(a.fullAt, v.Now).Add(max(cost, least)), v.Now.Add(2*allowanceSpan))
}

// isDeserted reports whether this node has left a peer for being quiet, and is not yet ready to come back.
func (f *Feeder) isDeserted(p *peers.Peer) bool { return *f.haste.desertedAt.Of(p) != 0 }

// hasJustDeserted reports whether hasteSpell lasts. That ends early if the peer comes back.
func (f *Feeder) hasJustDeserted(now awake.Time) bool {
	p := f.peers.Get(f.haste.last)
	return p != nil && f.isDeserted(p) && now < f.haste.desertedAt.Of(p).Add(hasteSpell)
}

// reviewDeserted forgives the peers that are back.
func (f *Feeder) reviewDeserted(v *View) {
	for _, p := range f.peers.Others() {
		at := f.haste.desertedAt.Of(p)
		if *at == 0 || (v.IsHasty && (p.IsSilent() || v.Now < at.Add(minDesertion))) {
			continue
		}
		hasCaughtUp := p.HeardAt() > *at && p.Report().Received >= f.haste.tail.after && v.Now < p.HeardAt().Add(quietAfter)
		if !v.IsHasty || hasCaughtUp || v.Now > max(*at, p.SilentAt()).Add(maxDesertion) {
			*at = 0
		}
	}
}

// stalledUpstream returns the upstream if it is time to desert that.
func (f *Feeder) stalledUpstream(v *View) *peers.Peer {
	h, upstream := &f.haste, f.peers.Get(f.upstream)
	if !v.IsHasty || upstream == nil || f.isDeserted(upstream) {
		h.doubtAt = 0
		return nil
	}
	heardAt := max(upstream.HeardAt(), h.upstreamAt.Add(f.peers.RoundTripTo(upstream)))
	// If nobody is heard, the trouble is this node's own.
	isWitness := func(p *peers.Peer) bool {
		return p.HeardAt() > max(heardAt, v.Now.Add(-quietAfter)) && f.isVoterAhead(v, p)
	}
	switch {
	case !slices.ContainsFunc(f.peers.Others(), isWitness):
		h.doubtAt = 0
		return nil
	case h.doubtAt == 0 || h.doubtAt < heardAt:
		h.doubtAt = v.Now
	}
	if due := max(heardAt.Add(h.allowance.patience(v.Now)), h.doubtAt.Add(overtaking)); v.Now < due {
		f.wakeAt(due)
		return nil
	}
	return upstream
}

func (f *Feeder) isVoterAhead(v *View, p *peers.Peer) bool {
	return p.IsVoter() && !p.IsSilent() && f.isAhead(v.Lead.Ballot, p)
}

// desert returns the peer that takes a stalled upstream's place, or that upstream if none may.
func (f *Feeder) desert(v *View, stalled *peers.Peer, source func() *peers.Peer) *peers.Peer {
	h := &f.haste
	last := h.last
	*h.desertedAt.Of(stalled), h.last, h.doubtAt = v.Now, stalled.Node, 0
	if next := f.pick(v, source); next != nil && !f.isDeserted(next) {
		var copied float64
		if !f.peers.IsNeighbour(next) { // The copy begins with what was ordered while the request was on its way.
			copied = v.ByteRate * (f.peers.RoundTripTo(next) + minDesertion).Seconds()
		}
		h.allowance.spend(v, copied, leastCost)
		return next
	}
	*h.desertedAt.Of(stalled), h.last = 0, last
	return stalled
}

// passOnTail sends the tail to the voters that may lack it, once each time that the leader falls quiet.
// They would learn of it, and ask, a round trip later. One that lacks more than the tail still does.
func (f *Feeder) passOnTail(v *View) {
	h, leader := &f.haste, f.peers.Get(v.Lead.Leader.Node)
	if !v.IsHasty || !f.self.IsVoter() || leader == nil || leader == f.self || leader.IsSilent() || h.tailSentAt > leader.HeardAt() {
		return
	}
	if due := leader.HeardAt().Add(h.allowance.patience(v.Now)); v.Now < due {
		f.wakeAt(due)
		return
	}
	h.tailSentAt = v.Now
	for _, p := range f.peers.Others() {
		if !p.IsVoter() || p == leader || p.IsSilent() || !f.mayBeFed(p) || p.Report().Lead.Ballot != v.Lead.Ballot || f.subscribers.Of(p).active {
			continue
		}
		for after := max(h.tail.after, p.Report().Received, f.log.Base()); after < f.log.Received(); {
			entries := f.entriesAfter(after)
			h.allowance.spend(v, float64(sizeOf(entries)), 0)
			f.deliveries = append(f.deliveries, Delivery{p, &wire.Append{Lead: v.Lead, After: after, Entries: entries, Chosen: f.log.Chosen()}})
			after += wire.Slot(len(entries))
		}
	}
}
