// Package announce lets a write that few nodes respond for be quick, in one log with writes that all do (R30).
//
// Slots are released in log order, so each waits for the receipts of all earlier ones. Those take two long
// trips after a slot is ordered. An origin can start them sooner: it sends every node a notice of a write's
// keys, and asks the leader for a slot a little later. The receipts are then in by the time that the slot is
// chosen, and the slot holds up none behind it.
//
//	origin ──notice──► responder ──────────report──────────► every node
//	   └─────wait─────► leader ──slot──► majority ──report──►
//
// R5 needs each leased responder to have marked the write's keys. A notice only changes where the mark comes from:
//
//  1. A node marks the keys of a notice before it reports it, and reports only runs without a gap. It takes the keys back
//     from its caches, and reports no notice whose stop time a sub-lease may outlast (R25).
//  2. That report counts as its receipt for a slot if
//     a. the notice's ballot ordered the slot, and the releasing node is still at that ballot when it sees it chosen,
//     b. between the notice and the slot, the log has no sweep and no announced write that was out of sequence, and
//     c. the slot's stop time is no earlier than the notice's, and its bound no smaller.
//  3. The early mark stands until
//     a. the node marks a slot that the notice's ballot gave the write. By 2a and 2b,
//     the notice counts for no later slot. Or
//     b. the node sees a later sweep chosen, or a slot that a later ballot ordered. It has then marked every
//     slot for which the notice can count: by 2b, or since a ballot orders nothing below what earlier ones chose.
//  4. The slot's mark takes effect at most 450 ms after the node took the notice, since R9's longest wait
//     counts from the receipts.
//  5. An origin submits each connection's commands in their order, however long it holds them.
//
// The leader announces its closings (R33) likewise. Their keys are all that are due by the notice's stop time.
//
// A sweep is an empty slot. A node asks for one when an early mark has stood for too long, as it does if the origin has crashed.
//
//	rule.go   when a notice counts (2)
//	board.go  a node's early marks, and what it reports of them (1, 3, 4)
//	line.go   the writes that an origin holds back (5)
//
// Package schedule says how long to hold a write, and the planner whether to send notices at all. Any answer is safe.
package announce

import (
	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Counts reports whether a receipt for an entry's notice is one for its slot. The entry is the next after those that
// the board has seen chosen, and ballot is this node's.
func (b *Board) Counts(e *wire.Entry, ballot wire.Ballot) bool {
	return b.MayCount(e, ballot) && outlasts(e, e.Notice)
}

// MayCount is Counts for a leader that has yet to give the entry a stop time.
func (b *Board) MayCount(e *wire.Entry, ballot wire.Ballot) bool {
	if !isPlaced(e) {
		return false
	}
	if e.Author != lineage.AuthorOf(ballot) {
		return false
	}
	return e.Notice.After >= max(b.sweptAt, b.countsFrom)
}

// isPlaced reports whether an entry has a notice, and was ordered by that notice's ballot.
func isPlaced(e *wire.Entry) bool { return e.Notice != nil && e.Notice.Author == e.Author }

// outlasts reports whether a node that has waited out an entry's stop time has waited out a notice's too (R9, R17).
func outlasts(e *wire.Entry, n *wire.Notice) bool {
	if e.TrueTime != n.TrueTime {
		return false
	}
	return e.StopTime >= n.StopTime && e.ClockBound >= n.ClockBound
}
