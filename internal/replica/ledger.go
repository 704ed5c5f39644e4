package replica

import (
	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/roster"
	"github.com/perchdb/perch/internal/wire"
)

// ledger is the protocol's own state after a prefix of the log. A replica keeps
// two: one as of the last slot chosen, which it acts on, and one as of the last
// slot settled, which it saves.
type ledger struct {
	slot    wire.Slot
	view    *roster.View
	lineage lineage.Lineage

	// sessions has the last Seq that took effect from each member's present
	// incarnation, and no other keys.
	sessions map[wire.Incarnation]uint64
}

func newLedger(c *wire.Checkpoint) ledger {
	l := ledger{slot: c.Slot, lineage: c.Lineage, sessions: map[wire.Incarnation]uint64{}}
	for _, s := range c.Sessions {
		l.sessions[s.Origin] = s.Seq
	}
	l.setView(roster.New(c.Version, c.Members, c.Roster))
	return l
}

// apply takes the next slot, and reports whether it is in its origin's sequence.
// One that is not, a repeat or one that follows a loss, has no effect.
func (l *ledger) apply(e *wire.Entry) bool {
	l.slot++
	l.lineage = l.lineage.Extend(l.slot, e.Author)
	w := &e.Write
	last, known := l.sessions[w.Origin]
	inSequence := known && w.Seq == last+1
	if inSequence {
		l.sessions[w.Origin] = w.Seq
	}
	if view := l.view.WithMembership(w); view != l.view {
		l.setView(view)
	} else if inSequence && w.Roster != nil {
		l.view = l.view.WithRoster(w.Roster)
	}
	return inSequence
}

func (l *ledger) setView(view *roster.View) {
	sessions := make(map[wire.Incarnation]uint64, len(view.Members))
	for _, m := range view.Members {
		if m.Incarnation != 0 {
			sessions[m.Incarnation] = l.sessions[m.Incarnation]
		}
	}
	l.view, l.sessions = view, sessions
}

func (l *ledger) checkpoint(cluster uint64, ballot wire.Ballot) *wire.Checkpoint {
	c := &wire.Checkpoint{
		Cluster: cluster, Slot: l.slot, Ballot: ballot, Lineage: l.lineage,
		Version: l.view.Version, Members: l.view.Members, Roster: l.view.Ranges,
	}
	for _, m := range l.view.Members {
		if seq := l.sessions[m.Incarnation]; seq != 0 {
			c.Sessions = append(c.Sessions, wire.Session{Origin: m.Incarnation, Seq: seq})
		}
	}
	return c
}
