package replica

import (
	"slices"

	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// These bound what changes of members can put into a checkpoint.
const (
	maxFormerRegions   = 64
	maxFormerAddresses = 64
)

// ledger is the protocol's own state after a prefix of the log. A replica keeps
// two: one as of the last slot chosen, which it acts on, and one as of the last
// slot settled, which it saves.
type ledger struct {
	slot    wire.Slot
	view    *roster.View
	lineage lineage.Lineage
	changes uint64      // see noteOutcome, which keeps it only in the ledger that is saved
	source  wire.NodeID // see compareOutcomes, which does the same

	ancestors lineage.Ancestors

	// sessions has the last Seq that took effect from each member's present
	// incarnation, and no other keys.
	sessions map[wire.Incarnation]uint64

	// formerRegions have had a member and have none now. The slice is replaced, and never changed.
	formerRegions []string

	// formerAddresses are as in wire.Checkpoint. This slice too is never changed.
	formerAddresses []wire.Member

	// removed is as in wire.Checkpoint, and is never changed either.
	removed []wire.NodeID

	// tenures are not saved. Unless the members have never changed, all begin at the checkpoint.
	tenures roster.Tenures
}

func newLedger(c *wire.Checkpoint) ledger {
	l := ledger{slot: c.Slot, lineage: c.Lineage, changes: c.Changes, sessions: map[wire.Incarnation]uint64{}}
	for _, s := range c.Sessions {
		l.sessions[s.Origin] = s.Seq
	}
	l.source = c.Source
	l.ancestors = c.Ancestors
	l.formerRegions = c.FormerRegions
	l.formerAddresses = c.FormerAddresses
	l.setView(roster.New(c.Version, c.Members, c.Roster))
	l.removed = c.Removed
	if len(c.Removed) == 0 { // An earlier release kept only the addresses.
		l.removed = removedNames(nil, c.FormerAddresses, l.view)
	}
	if c.Version > 0 {
		l.tenures = l.tenures.After(c.Slot, &roster.View{}, l.view)
	}
	return l
}

// apply takes the next slot, and reports whether it is in its origin's sequence.
// One that is not, a repeat or one that follows a loss, has no effect.
func (l *ledger) apply(e *wire.Entry) bool {
	l.slot++
	l.ancestors = l.ancestors.Extend(l.lineage, e)
	l.lineage = l.lineage.Extend(l.slot, e.Author)
	w := &e.Write
	last, known := l.sessions[w.Origin]
	inSequence := known && w.Seq == last+1
	if inSequence {
		l.sessions[w.Origin] = w.Seq
	}
	if view := l.view.WithMembership(w); view != l.view {
		l.formerRegions = formerRegions(l.formerRegions, l.view, view)
		l.formerAddresses = formerAddresses(l.formerAddresses, l.view, view)
		l.removed = removedNames(l.removed, l.view.Members, view)
		l.tenures = l.tenures.After(l.slot, l.view, view)
		l.setView(view)
	} else if inSequence && w.Roster != nil {
		l.view = l.view.WithRoster(w.Roster)
	}
	return inSequence
}

// formerRegions brings a list of the regions without a member up to date with a change of view.
func formerRegions(former []string, before, after *roster.View) []string {
	former = slices.Clone(former)
	for _, m := range before.Members {
		if !slices.Contains(former, m.Region) {
			former = append(former, m.Region)
		}
	}
	for _, m := range after.Members {
		former = slices.DeleteFunc(former, func(region string) bool { return region == m.Region })
	}
	if len(former) == 0 {
		return nil
	}
	return former[max(len(former)-maxFormerRegions, 0):]
}

// formerAddresses brings a list of the addresses that names have lost up to date with a change of view.
func formerAddresses(former []wire.Member, before, after *roster.View) []wire.Member {
	addresses := make(map[wire.NodeID]string, len(after.Members))
	for _, m := range after.Members {
		addresses[m.Node] = m.Address
	}
	former = slices.Clone(former)
	for _, m := range before.Members {
		if m.Address != "" {
			former = append(former, wire.Member{Node: m.Node, Address: m.Address})
		}
	}
	former = slices.DeleteFunc(former, func(m wire.Member) bool { return addresses[m.Node] == m.Address })
	if len(former) == 0 {
		return nil
	}
	return slices.Clone(former[max(len(former)-maxFormerAddresses, 0):])
}

func (l *ledger) hasRemoved(node wire.NodeID) bool { return slices.Contains(l.removed, node) }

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
		Cluster: cluster, Slot: l.slot, Ballot: ballot, Lineage: l.lineage, Ancestors: l.ancestors, Changes: l.changes,
		Version: l.view.Version, Members: l.view.Members, Roster: l.view.Ranges,
		FormerRegions: l.formerRegions, FormerAddresses: l.formerAddresses, Removed: l.removed,
		Source: l.source,
	}
	for _, m := range l.view.Members {
		if seq := l.sessions[m.Incarnation]; seq != 0 {
			c.Sessions = append(c.Sessions, wire.Session{Origin: m.Incarnation, Seq: seq})
		}
	}
	return c
}
