package replica

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/peer/route"
	"github.com/perchdb/perch/internal/policy/planner"
	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/monitor"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/replica/stamping"
	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	// The leader stops ordering while this much is unchosen. That bounds the tail
	// that a promise must carry.
	mostUnchosenBytes = 48 << 20

	// A node that is about to lead keeps this much of the writes sent to it, and then orders
	// about so much in each flush. All at once would silence it for a second or two.
	mostEarlyBytes     = 32 << 20
	earlyBytesPerFlush = 1 << 20

	// No ballot can have left a tail of this many slots, so a report of one is garbage.
	longestTail = mostUnchosenBytes / 16

	// No-ops are ordered one in each fillPace, after a burst that covers an ordinary tail.
	// Nothing else limits them, and they are work for every node.
	fillPace      = 20 * time.Microsecond
	fillBurst     = 8192
	fillsPerFlush = 2048
)

// leader is the state of a node while it orders writes. It has no lease and no
// say in what is chosen or released: it only hands out slots.
type leader struct {
	since awake.Time
	after wire.Slot // the last slot that it took over

	author wire.Author // of the slots that it orders

	// ordered is the last Seq of each origin in the log, chosen or not. It only
	// saves slots; the ledger decides what takes effect.
	ordered  map[wire.Incarnation]uint64
	unchosen int // bytes

	surges   route.Surges
	nextFill awake.Time // when the next no-op is due

	search   monitor.Search
	planning planning
	stamping *stamping.Turn
}

// startLeading begins to order writes after what has been received.
func (r *Replica) startLeading() {
	r.leader = &leader{since: r.awake, after: r.log.Received(), ordered: maps.Clone(r.chosen.sessions)}
	r.leader.author = lineage.AuthorOf(r.lead.Ballot)
	r.leader.planning.planner = planner.New(r.cfg.Tuning.Planner, cmp.Or(r.cfg.WriteBudget, planner.DefaultBudget))
	r.leader.stamping = r.stamper.BeginTurn(r.awake, r.leader.planning.planner, r.cfg.Machine)
	for number := r.log.Chosen() + 1; number <= r.log.Received(); number++ {
		r.noteOrdered(r.log.At(number))
	}
	r.cfg.Log.Info("leading", "ballot", r.lead.Ballot, "turn", r.lead.Turn, "after", r.log.Received())
}

// orderEarly goes on with the writes that came before this node led.
func (r *Replica) orderEarly() {
	t := &r.takeover
	for left := t.earlyBytes - earlyBytesPerFlush; len(t.early) > 0 && t.earlyBytes > left; {
		// A probe's time means nothing to its sender's next incarnation, which would take the echo for its own (R3).
		if s := t.takeEarly(); s.sender == s.from.Incarnation {
			r.orderAll(s.from, s.Submit)
		}
	}
	if len(t.early) > 0 {
		r.wakeIn(0)
	}
}

func (r *Replica) noteOrdered(e *wire.Entry) {
	l := r.leader
	w := &e.Write
	l.unchosen += w.Size()
	if !r.shipper.WentAhead(r.awake, w.Command) {
		l.surges.Note(r.awake, e, r.log.Chosen(), r.pressure.ByteRate())
	}
	if l.isNext(w) {
		l.ordered[w.Origin] = w.Seq
	}
}

func (l *leader) isNext(w *wire.Write) bool { return w.Seq == l.ordered[w.Origin]+1 }

func (r *Replica) onSubmit(from *peers.Peer, s *wire.Submit) {
	switch {
	case r.phase.IsEmpty():
	case r.leader != nil && len(r.takeover.early) > 0: // an origin's writes must keep their order
		r.takeover.keepEarly(from, s)
	case r.leader != nil:
		r.orderAll(from, s)
	case r.hasLeader() && r.lead.Leader != r.self.Peer && r.lead.Turn > 0 && !s.Passed:
		// The origin has not heard of a handover yet. Passing its writes on saves it
		// a round trip.
		if len(s.Writes) > 0 {
			r.send(r.peers.GetOrAdd(r.lead.Leader.Node), &wire.Submit{Writes: s.Writes, Passed: true})
		}
	default:
		// The origin may have heard of this node's turn before this node has.
		r.takeover.keepEarly(from, s)
		r.missPromise(from, s.Probe)
	}
}

func (r *Replica) orderAll(from *peers.Peer, s *wire.Submit) {
	if r.disk.bytes > mostUnsavedBytes {
		return // and with no echo, so that another node takes over
	}
	if len(s.Writes) > 0 {
		r.beginClosing(r.leader.stamping.ClosePassed(r.stampView()))
	}
	for i := range s.Writes {
		// Joins are exempt from the bound, as it may take one to choose the rest.
		if w := &s.Writes[i]; r.isNewJoin(w) || (r.leader.isNext(w) && r.leader.unchosen < mostUnchosenBytes) {
			r.order(*w, r.parse(w.Command))
		}
	}
	if s.Probe != nil {
		r.send(from, &wire.Echo{Lead: r.lead, Origin: from.Incarnation, Probe: *s.Probe, Ordered: r.leader.ordered[from.Incarnation]})
	}
}

func (r *Replica) isNewJoin(w *wire.Write) bool {
	return w.Join != nil && !slices.ContainsFunc(r.permit.changes, func(s *slot) bool {
		held := r.log.At(s.number).Join
		return held != nil && *held == *w.Join && s.number <= r.log.Received()
	})
}

// order gives a write the next slot.
func (r *Replica) order(w wire.Write, s *slot) {
	e := nextEntry(r, w)
	r.leader.stamping.Stamp(r.stampView(), &e, &s.footprint, r.board.MayCount(&e, r.lead.Ballot))
	orderEntry(r, &e, s)
}

func nextEntry(r *Replica, w wire.Write) wire.Entry {
	return wire.Entry{Slot: r.log.Received() + 1, Author: r.leader.author, Write: w}
}

func orderEntry(r *Replica, e *wire.Entry, s *slot) {
	if e.StopTime != 0 {
		r.counters.Stamped++
	}
	s.orderedAt = r.now.Mono
	r.noteOrdered(e)
	r.receive(e, s)
}

// fill orders no-ops up to the highest slot that anyone holds, so that no mark or
// floor left by an earlier ballot waits for ever (R7).
func (r *Replica) fill() {
	highest := r.log.Highest()
	for _, p := range r.peers.Others() {
		if p.Report().Highest <= r.log.Chosen()+longestTail {
			highest = max(highest, p.Report().Highest)
		}
	}
	l := r.leader
	l.nextFill = max(l.nextFill, r.awake.Add(-fillBurst*fillPace))
	for n := 0; r.log.Received() < highest && n < fillsPerFlush && l.nextFill <= r.awake && l.unchosen < mostUnchosenBytes; n++ {
		l.nextFill = l.nextFill.Add(fillPace)
		r.order(wire.Write{}, &slot{})
	}
}
