package replica

import (
	"cmp"
	"slices"

	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/removal"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/signature"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// maxFormerRegions bounds what changes of members can put into a checkpoint.
const maxFormerRegions = 64

// ledger is the protocol's own state after a prefix of the log. A replica keeps
// two: one as of the last slot chosen, which it acts on, and one as of the last
// slot settled, which it saves.
type ledger struct {
	slot    wire.Slot
	view    *roster.View // never nil
	lineage lineage.Lineage
	changes uint64      // see settle, which keeps it only in the ledger that is saved
	source  wire.NodeID // see compareOutcomes, which does the same

	// sessions has the last Seq that took effect from each member's present
	// incarnation, and no other keys.
	sessions map[wire.Incarnation]uint64

	// formerRegions have had a member and have none now. The slice is replaced, and never changed.
	formerRegions []string

	removed    removal.List
	milestones lineage.Milestones
	archive    wire.Archive
	signatures signature.Book
	membersAt  wire.Slot // as in wire.Checkpoint
	levels     wire.Levels

	// tenures are not saved. Unless the members have never changed, all begin at the checkpoint.
	tenures roster.Tenures
}

// emptyLedger is that of a node with no data. Its view has no members, so nobody responds for any key.
func emptyLedger() ledger { return newLedger(&wire.Checkpoint{Roster: roster.Default()}) }

func newLedger(c *wire.Checkpoint) ledger {
	l := ledger{slot: c.Slot, lineage: c.Lineage, changes: c.Changes, sessions: map[wire.Incarnation]uint64{}}
	for _, s := range c.Sessions {
		l.sessions[s.Origin] = s.Seq
	}
	l.source = c.Source
	l.formerRegions = c.FormerRegions
	l.setView(roster.New(c.Version, c.Members, c.Roster))
	l.removed = removal.List{Names: c.Removed, Final: c.RemovedForGood}
	l.milestones = c.Milestones
	l.archive = c.Archive
	l.signatures = c.Signatures
	l.levels = c.Levels
	if c.Version > 0 {
		l.membersAt = cmp.Or(c.MembersAt, c.Slot)
		l.tenures = l.tenures.After(c.Slot, &roster.View{}, l.view)
	}
	return l
}

// apply takes the next slot, and reports whether it is in its origin's sequence.
// One that is not, a repeat or one that follows a loss, has no effect. A closing has no number, and is always in sequence.
func (l *ledger) apply(e *wire.Entry) bool {
	l.slot++
	l.lineage = l.lineage.Extend(l.slot, e.Author)
	w := &e.Write
	last, known := l.sessions[w.Origin]
	inSequence := known && w.Seq == last+1
	if inSequence {
		l.sessions[w.Origin] = w.Seq
		l.levels = version.After(l.levels, w, l.view.Members)
	}
	if view := l.view.WithMembership(w); view != l.view {
		l.formerRegions = formerRegions(l.formerRegions, l.view, view)
		l.removed = l.removed.After(w, l.view, view)
		milestones := l.milestones.After(l.slot, w, l.lineage)
		l.archive = l.milestones.Archive(l.archive, milestones)
		l.milestones = milestones
		if w.Members != nil {
			l.membersAt = l.slot
		}
		l.tenures = l.tenures.After(l.slot, l.view, view)
		l.setView(view)
	} else if inSequence && w.Roster != nil {
		l.view = l.view.WithRoster(w.Roster)
	} else if inSequence && w.Drain != nil {
		l.view = l.view.WithDrain(w.Drain)
	} else if inSequence && w.Signature != nil {
		l.signatures = l.signatures.With(w.Signature)
	}
	return inSequence || w.IsClosing()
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

func (l *ledger) setView(view *roster.View) {
	sessions := make(map[wire.Incarnation]uint64, len(view.Members))
	for _, m := range view.Members {
		if m.Incarnation != 0 {
			sessions[m.Incarnation] = l.sessions[m.Incarnation]
		}
	}
	l.view, l.sessions = view, sessions
	l.levels = version.WithMembers(l.levels, view.Members)
}

func (l *ledger) checkpoint(cluster uint64, ballot wire.Ballot) *wire.Checkpoint {
	c := &wire.Checkpoint{
		Cluster: cluster, Slot: l.slot, Ballot: ballot, Lineage: l.lineage, Changes: l.changes,
		Version: l.view.Version, Members: l.view.Members, Roster: l.view.Ranges,
		FormerRegions: l.formerRegions, Removed: l.removed.Names, RemovedForGood: l.removed.Final,
		MembersAt: l.membersAt, Milestones: l.milestones, Archive: l.archive, Signatures: l.signatures,
		Source: l.source, Levels: l.levels,
	}
	for _, m := range l.view.Members {
		if seq := l.sessions[m.Incarnation]; seq != 0 {
			c.Sessions = append(c.Sessions, wire.Session{Origin: m.Incarnation, Seq: seq})
		}
	}
	return c
}
