package paxos

import (
	"bytes"
	"math"
	"slices"

	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Recovery is phase 1 at the owner of a ballot. It gathers promises until it
// can tell what earlier ballots may have chosen.
type Recovery struct {
	promises []promise // the latest from each node

	// Roll is blank unless the ballot restarts the cluster from its disks. It outlasts phase 1.
	Roll Roll
}

type promise struct {
	from wire.Peer
	*wire.Promise
}

// MaxPageBytes is about the most of the tail that a promise carries at a time.
const MaxPageBytes = 16 << 20

// PageBytes returns one member's part of what a ballot's owner is sent at a time, since all promise at once and unasked.
// The other voters divide the room that the smallest member has for that. The rest seldom count, and divide one page.
func PageBytes(view *roster.View, isVoter bool, room int) int {
	if !isVoter {
		return MaxPageBytes / max(len(view.Members)-len(view.Voters), 1)
	}
	return min(max(room, MaxPageBytes)/max(len(view.Voters)-1, 1), MaxPageBytes)
}

// Add records a promise to the ballot being recovered, unless it is malformed.
func (r *Recovery) Add(from wire.Peer, p *wire.Promise) {
	for i := range p.Entries {
		if p.Entries[i].Slot != p.After+1+wire.Slot(i) {
			return
		}
	}
	for _, other := range r.promises {
		shareCommands(p, other.Promise)
	}
	r.promises = slices.DeleteFunc(r.promises, func(old promise) bool { return old.from.Node == from.Node })
	r.promises = append(r.promises, promise{from, p})
}

// shareCommands drops a promise's copies of the commands that another has. A page has at least one entry, however large.
func shareCommands(p, other *wire.Promise) {
	end := min(p.After+wire.Slot(len(p.Entries)), other.After+wire.Slot(len(other.Entries)))
	for before := max(p.After, other.After); before < end; before++ {
		own, shared := &p.Entries[before-p.After].Command, other.Entries[before-other.After].Command
		if len(shared) > 0 && bytes.Equal(*own, shared) {
			*own = shared
		}
	}
}

// Has reports whether a node's promise tells of the slots after chosen.
func (r *Recovery) Has(from wire.Peer, chosen wire.Slot) bool {
	return slices.ContainsFunc(r.promises, func(p promise) bool { return p.from == from && p.speaksThrough() > chosen })
}

// Tail returns what the owner must propose after chosen, the last slot that it
// knows to be chosen, given the view and the lineage as of that slot. If the tail is complete,
// the slots after it are free. If not, the promises go no further yet: the owner
// proposes this much, and asks again once it is chosen.
//
// Each slot needs the promises of a quorum of its own voters, and the tail
// itself may change those. That is how the promise of a voter that has since
// restarted, and forgotten it, stops counting (R13). The walk ends at the first
// slot that nobody holds. Slots are chosen in order, so no earlier ballot can
// choose anything from there on, whoever the voters then are.
func (r *Recovery) Tail(view *roster.View, log lineage.Lineage, chosen wire.Slot) (tail []wire.Entry, complete bool) {
	var usable []*wire.Promise
	var votes []Vote
	for _, p := range r.promises {
		if p.After <= chosen { // otherwise the owner must first catch up
			usable = append(usable, p.Promise)
			votes = append(votes, Vote{From: p.from, Slot: p.speaksThrough()})
		}
	}
	m := newMerger(usable, log, chosen)
	promised := func(view *roster.View) wire.Slot {
		restart := min(r.Roll.Decided(view, votes), newcomersPromised(usable, votes))
		if isOutdated(r.promises, view) {
			restart = 0
		}
		return max(Decided(view, votes), restart)
	}
	for slot, known := chosen+1, promised(view); slot <= known; slot++ {
		e := m.pick(slot)
		if e == nil {
			return tail, true
		}
		tail = append(tail, *e)
		if next := view.WithMembership(&e.Write); next != view {
			view, known = next, promised(next)
		}
	}
	return tail, false
}

// newcomersPromised returns the slot through which all the newcomers that the promises name have
// told what they hold. One may hold its own promotion, without knowing that this was chosen (R14).
func newcomersPromised(promises []*wire.Promise, votes []Vote) wire.Slot {
	through := wire.Slot(math.MaxUint64)
	for _, p := range promises {
		for _, node := range p.Newcomers {
			i := slices.IndexFunc(votes, func(v Vote) bool { return v.From.Node == node })
			if i < 0 {
				return 0
			}
			through = min(through, votes[i].Slot)
		}
	}
	return through
}

// isOutdated reports whether a voter's promise holds only for an earlier membership. The voter promises
// again once it has seen the change chosen, if it still can (R14). One that was removed may never do so.
func isOutdated(promises []promise, view *roster.View) bool {
	return slices.ContainsFunc(promises, func(p promise) bool {
		m, _ := view.Member(p.from.Node)
		return m.Voter && p.Before != 0 && view.Version >= p.Before
	})
}

// speaksThrough returns the last slot of which the promise tells.
func (p promise) speaksThrough() wire.Slot {
	if p.More {
		return p.After + wire.Slot(len(p.Entries))
	}
	return math.MaxUint64
}
