package replica

import (
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/intake"
	"github.com/perchdb/perch/internal/replica/peers"
)

// This file joins package announce to the rest (R30). held.go forms the batches that are announced.

const (
	// A node asks for a sweep when an early mark is this much older than a write should be.
	orphanSlack = 150 * time.Millisecond

	// It does so no more often than this, since a sweep slows all the writes in flight.
	sweepInterval = 500 * time.Millisecond
)

// wantsNotices reports whether this node leads, and asks the origins for notices.
func wantsNotices(r *Replica) bool {
	if r.leader == nil || r.justTookOver() || !r.stamper.SuitsNotices() {
		return false
	}
	return r.leader.planning.advice.Notices || r.cfg.Tuning.AlwaysAnnounce
}

// mayAnnounce reports whether this node's writes get notices. They get none while they may be slow to get
// slots, since reads of their keys would wait.
func mayAnnounce(r *Replica) bool {
	leader := r.peers.Get(r.lead.Leader.Node)
	if leader == nil || !leader.Is(wire.WantsNotices) || leader.Report().Lead != r.lead {
		return false
	}
	if r.adviser.Misses() || r.adviser.Suspects() {
		return false
	}
	if own := r.origin.unchosen; len(own) > 0 && r.now.Mono > own[0].since+r.writeTime()+orphanSlack {
		return false
	}
	return r.refusal() == nil && r.wall.Relies()
}

// sendNotices announces the writes of this round, and numbers those whose time has come.
func sendNotices(r *Replica) {
	h := &r.origin.held
	r.cfg.Gate.TidyEarly()
	if h.isOn = mayAnnounce(r); !h.isOn {
		h.unannounced = nil
		h.line.Drain(r.origin.number)
		return
	}
	r.origin.endBatch() // A held write would pass the commands that are still gathering.
	for len(h.unannounced) > 0 {
		if body := nextNotices(r); len(body.Writes) > 0 {
			sendToAll(r, body)
		}
	}
	h.unannounced = nil
	h.line.Submit(r.now.Mono, r.origin.number)
}

func sendToAll(r *Replica, body *wire.Notices) {
	r.send(r.self, body)
	for _, p := range r.peers.Others() {
		if p.IsMember() && !p.IsSilent() {
			r.send(p, body)
		}
	}
}

// nextNotices gives notices to as many of the round's writes as one message should carry.
func nextNotices(r *Replica) *wire.Notices {
	h, body := &r.origin.held, &wire.Notices{}
	for size := 0; len(h.unannounced) > 0 && size < batchBytes; h.unannounced = h.unannounced[1:] {
		w := h.unannounced[0]
		size += w.write.Size()
		// The keys are found just as they will be for the slot's mark.
		if f := r.cfg.Machine.Parse(w.write.Command).Footprint(); canAnnounce(&f) {
			w.write.Notice = newNotice(r, w.stop)
			body.Writes = append(body.Writes, wire.Announced{Notice: *w.write.Notice, Keys: f.Keys})
		}
	}
	return body
}

func canAnnounce(f *machine.Footprint) bool { return f.Writes && !f.Total && len(f.Keys) > 0 }

// newNotice takes a stop time on the monotonic clock.
func newNotice(r *Replica, stop time.Duration) *wire.Notice {
	r.counters.Announced++
	return &wire.Notice{
		Number: r.counters.Announced, Author: lineage.AuthorOf(r.lead.Ballot), After: r.log.Chosen(),
		StopTime: r.clocks.StampTime(r.now) + stop - r.now.Mono, ClockBound: r.wall.Bound(), TrueTime: r.cfg.TimeDaemon != nil,
	}
}

// onNotices marks keys only while this node has a lease. Otherwise no write waits for it, and it may be far behind.
func onNotices(r *Replica, from *peers.Peer, notices *wire.Notices) {
	if !r.permit.held || !from.IsMember() {
		return
	}
	for i := range notices.Writes {
		a := &notices.Writes[i]
		stamp := stampOf(r, &wire.Entry{StopTime: a.StopTime, ClockBound: a.ClockBound, TrueTime: a.TrueTime}, true)
		r.board.Take(r.now.Mono, r.lead.Ballot, from.Incarnation, a, stamp)
	}
}

// sweepOrphans asks for a sweep if some notice's write has not come. A node that is behind may only have yet to receive it.
func sweepOrphans(r *Replica) {
	oldest := r.board.Review(r.now.Mono)
	if oldest <= orphanSlack || oldest <= r.peers.Farthest()+orphanSlack {
		return
	}
	if r.current() && r.sweeps.Due(r.awake, sweepInterval) {
		proposeUnanswered(r, wire.Write{Sweep: true})
	}
}

// holdCommand books a client's command, before its quote is committed. One that gets no notice passes no other.
func holdCommand(r *Replica, t *intake.Command) (until, stop time.Duration) {
	h := &r.origin.held
	f := t.Quote.Footprint()
	if !canAnnounce(&f) || t.Size > batchBytes { // A large one would be late for its stop time.
		return h.book(t.Connection, max(h.roundBegan(r.cfg.Clock), h.line.Latest())), 0
	}
	timing := r.stamper.Timing(r.stampView(), f.Keys)
	until = h.book(t.Connection, h.roundBegan(r.cfg.Clock)+timing.Hold)
	return until, until + timing.Stop
}

// holdChore announces a write of this node's own, such as the expiry of some keys. It returns nil if that has no use.
func holdChore(r *Replica, w wire.Write, c caller) *proposal {
	h := &r.origin.held
	if !h.isOn || w.Command == nil {
		return nil
	}
	f := r.cfg.Machine.Parse(w.Command).Footprint()
	if !canAnnounce(&f) {
		return nil
	}
	timing := r.stamper.Timing(r.stampView(), f.Keys)
	until := h.book(0, h.roundBegan(r.cfg.Clock)+timing.Hold)
	return r.origin.holdAlone(w, c, until, until+timing.Stop)
}
