package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A Plan is the log with which an era begins:
//
//	|  chosen already   |  found by phase 1   |  a no-op, and the founders' Joins  |
//	                  Base                  Last
//	   Keeper has this     Source has this
//
// The first part is the longest chosen log. The second is an ordinary phase 1 over the founders' tails,
// except that a tail counts only until it differs from the plan. So one founder holds all of that part.
//
// That drops nothing which was chosen. Slots are chosen in order, so a ballot that holds a chosen value has
// also proposed the chosen values of all the slots before it. What it drops was made for another log,
// such as a change of members that builds on one which the cluster never saw.
//
// The same tails always give the same plan, so two commands can lead one attempt together.
type Plan struct {
	Base   wire.Slot
	Keeper wire.NodeID
	Ballot wire.Ballot // at least as high as any that chose a slot through Base

	Last   wire.Slot
	Source wire.NodeID
	Ranks  []wire.Rank `json:",omitempty"` // of that part; a command of an earlier release gives none

	// These are for shares. Archive, if set, supplies the slots through Base in place of the Keeper. Trimmed is the last slot
	// that the supplier lacks. The voters that are further behind can have snapshots from the Lenders, except a Stranded one.
	Archive  wire.NodeID   `json:",omitempty"`
	Trimmed  wire.Slot     `json:"-"`
	Lenders  []wire.NodeID `json:"-"`
	Stranded *Tail         `json:"-"`

	Joins []wire.Join

	Voters   []wire.NodeID // of any slot from Base on, sorted
	Founders []Founder     // sorted by name
}

// A Founder says what one node lacks of a plan.
type Founder struct {
	wire.Peer
	Lacks Lack
	Holds wire.Slot // beyond Base, its own log has the plan's values through this slot

	// LeavesEra means that it has committed another attempt, whose plan lacks slots that the keeper has seen chosen.
	// That takes an old disk. It may not learn them in that attempt's era, which may have started elsewhere.
	LeavesEra bool `json:",omitempty"`
}

// Lack is what a founder needs before it has the plan's log through Base.
type Lack uint8

const (
	// Nothing means that its own log is known to have those values, chosen or not.
	Nothing Lack = iota

	// Slots means that it must fetch them. It takes a snapshot if the keeper has trimmed them.
	Slots

	// Snapshot means that its chosen log cannot be compared with the keeper's. It keeps a copy of its data.
	Snapshot
)

// A ShortError says that the founders are no majority of the voters of some slot.
type ShortError struct{ Absent []wire.NodeID }

func (e *ShortError) Error() string { return fmt.Sprintf("a majority needs some of %v", e.Absent) }

// A DifferError says that two nodes have chosen different logs.
type DifferError struct{ A, B wire.NodeID }

func (e *DifferError) Error() string {
	return fmt.Sprintf("%s and %s have chosen different logs", e.A, e.B)
}

// NewPlan returns the plan for founders with the given tails. There must be at least one.
func NewPlan(tails []*Tail) (*Plan, error) {
	tails = slices.SortedFunc(slices.Values(tails), func(a, b *Tail) int { return cmp.Compare(a.Of.Node, b.Of.Node) })
	keeper := slices.MaxFunc(tails, compareKeepers)
	p := &Plan{Base: keeper.Log.Through, Keeper: keeper.Of.Node, Ballot: keeper.Ballot}
	p.Last = p.Base
	p.Source = p.Keeper

	var counting []*Tail // those that agree with the plan so far
	for _, t := range tails {
		if Compare(t.Log, keeper.Log) == Differ {
			return nil, &DifferError{t.Of.Node, keeper.Of.Node}
		}
		p.Founders = append(p.Founders, Founder{Peer: t.Of, Lacks: lackOf(t, keeper), Holds: p.Base, LeavesEra: t.hasCommittedAgainst(keeper)})
		if log, ok := t.through(p.Base); ok && !log.Differs(keeper.Log.Lineage, p.Base) {
			counting = append(counting, t)
		}
	}
	view, err := p.findTail(counting, roster.New(keeper.Version, keeper.Members, nil))
	if err != nil {
		return nil, err
	}
	p.addJoins(view, tails)
	p.chooseSuppliers(tails, keeper)
	return p, nil
}

// PlanOneSide is NewPlan for nodes whose chosen logs may differ, as after a recovery on an old disk. It takes the one
// side that has a majority, and that no other has gone on from. It fails if there is none, or more than one.
func PlanOneSide(tails []*Tail) (*Plan, error) {
	plan, failure := NewPlan(tails)
	if _, differ := errors.AsType[*DifferError](failure); !differ {
		return plan, failure
	}
	plan, sides := planSides(tails, isReplaced)
	if sides == 0 {
		plan, sides = planSides(tails, isReplacedInLaterEra)
	}
	if sides != 1 {
		return nil, failure
	}
	return plan, nil
}

// planSides returns the plan of a side that has a majority and is not barred. It counts such sides up to two.
func planSides(tails []*Tail, isBarred func(t *Tail, all []*Tail) bool) (plan *Plan, sides int) {
	var first *Tail // whose side has a plan
	for _, t := range tails {
		if isBarred(t, tails) {
			continue
		}
		ofSide, err := NewPlan(slices.DeleteFunc(slices.Clone(tails), t.differs))
		switch {
		case err != nil:
		case first == nil:
			first = t
			plan = ofSide
			sides = 1
		case t.differs(first):
			return nil, 2
		}
	}
	return plan, sides
}

func isReplaced(t *Tail, all []*Tail) bool { return slices.ContainsFunc(all, t.IsReplacedBy) }

// isReplacedInLaterEra excuses a log whose node has been in the other's era. An era may start at one founder,
// while the rest go on to another attempt and learn there of the slots that its plan had lost.
func isReplacedInLaterEra(t *Tail, all []*Tail) bool {
	return slices.ContainsFunc(all, func(other *Tail) bool { return t.IsReplacedBy(other) && other.Log.Era > t.Log.Era })
}

// compareKeepers prefers the longer chosen log, and then a voter, which takes part in any case.
func compareKeepers(a, b *Tail) int {
	votes := func(t *Tail) int {
		if slices.Contains(roster.VotersOf(t.Members), t.Of.Node) {
			return 1
		}
		return 0
	}
	return cmp.Or(cmp.Compare(a.Log.Through, b.Log.Through), cmp.Compare(votes(a), votes(b)))
}

func lackOf(t, keeper *Tail) Lack {
	base := keeper.Log.Through
	wanted := lineage.Lineage(keeper.Log.Lineage).Digest(base)
	if log, ok := t.through(base); ok && wanted != 0 && log.Digest(base) == wanted {
		return Nothing
	}
	// Only a later state can replace a node's own. Without one it goes on as a good disk may, and R21 checks its results.
	if Compare(t.Log, keeper.Log) == Unknown && keeper.Saved > t.Log.Through {
		return Snapshot
	}
	return Slots
}

// findTail is phase 1. It returns the view at the end of what it has found.
func (p *Plan) findTail(counting []*Tail, view *roster.View) (*roster.View, error) {
	if err := p.admit(view); err != nil {
		return nil, err
	}
	for {
		slot := p.Last + 1
		source := highestAt(counting, slot)
		if source == nil {
			return view, nil
		}
		planned, _ := source.valueAt(slot)
		counting = slices.DeleteFunc(counting, func(t *Tail) bool {
			held, ok := t.valueAt(slot)
			return !ok || held != planned
		})
		for _, t := range counting {
			p.founder(t.Of.Node).Holds = slot
		}
		p.Last = slot
		p.Source = source.Of.Node
		p.rank(slot, source.at(slot).Ballot)

		next := view.WithMembership(source.changeAt(slot))
		if next == view {
			continue
		}
		view = next
		if err := p.admit(view); err != nil {
			return nil, err
		}
	}
}

func (p *Plan) rank(slot wire.Slot, ballot wire.Ballot) {
	if n := len(p.Ranks); n > 0 && p.Ranks[n-1].Ballot == ballot {
		p.Ranks[n-1].Last = slot
		return
	}
	p.Ranks = append(p.Ranks, wire.Rank{Last: slot, Ballot: ballot})
}

// highestAt returns the tail that has accepted a slot at the highest ballot, or nil if none has the slot.
func highestAt(tails []*Tail, slot wire.Slot) (best *Tail) {
	var highest wire.Ballot
	for _, t := range tails {
		run := t.at(slot)
		if run == nil {
			continue
		}
		if best == nil || run.Ballot.Compare(highest) > 0 {
			best = t
			highest = run.Ballot
		}
	}
	return best
}

// admit returns an error unless the founders are a majority of a view's voters.
func (p *Plan) admit(view *roster.View) error {
	var absent []wire.NodeID
	for _, v := range view.Voters {
		if p.founder(v.Node) == nil {
			absent = append(absent, v.Node)
		}
		p.Voters = append(p.Voters, v.Node)
	}
	p.Voters = slices.Compact(slices.Sorted(slices.Values(p.Voters)))
	if len(view.Voters)-len(absent) < view.Majority() {
		return &ShortError{absent}
	}
	return nil
}

// addJoins makes the founders' processes the members that the log names (R13).
func (p *Plan) addJoins(view *roster.View, tails []*Tail) {
	for _, t := range tails {
		m, isMember := view.Member(t.Of.Node)
		if isMember && m.Incarnation != t.Of.Incarnation {
			p.Joins = append(p.Joins, wire.Join{Peer: t.Of, Replaces: m.Incarnation, Before: view.Version + 1, RetiresNames: true, Share: t.Share})
		}
	}
}

// Needs reports whether a founder supplies others with slots or a snapshot.
func (p *Plan) Needs(node wire.NodeID) bool {
	return node == p.Keeper || node == p.Source || node == p.Archive || slices.Contains(p.Lenders, node)
}

func (p *Plan) founder(node wire.NodeID) *Founder {
	i := slices.IndexFunc(p.Founders, func(f Founder) bool { return f.Node == node })
	if i < 0 {
		return nil
	}
	return &p.Founders[i]
}

// Peers lists the founders.
func (p *Plan) Peers() (peers []wire.Peer) {
	for _, f := range p.Founders {
		peers = append(peers, f.Peer)
	}
	return peers
}

// Attendance divides the voters into the founders and the rest.
func (p *Plan) Attendance() (present, absent []wire.NodeID) {
	for _, voter := range p.Voters {
		if p.founder(voter) != nil {
			present = append(present, voter)
		} else {
			absent = append(absent, voter)
		}
	}
	return present, absent
}

// ownEntries returns the entries that follow Last. The no-op marks the era, even if nobody needs a Join.
func (p *Plan) ownEntries(ballot wire.Ballot) []wire.Entry {
	author := lineage.AuthorOf(ballot)
	entries := []wire.Entry{{Slot: p.Last + 1, Author: author}}
	for _, join := range p.Joins {
		slot := p.Last + 1 + wire.Slot(len(entries))
		entries = append(entries, wire.Entry{Slot: slot, Author: author, Write: wire.Write{Join: &join}})
	}
	return entries
}

// end returns the plan's last slot.
func (p *Plan) end() wire.Slot { return p.Last + 1 + wire.Slot(len(p.Joins)) }
