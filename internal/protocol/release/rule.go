// Package release decides when a chosen slot may be revealed.
//
// This file is the rule itself, R5 and R6. The Tracker applies it to the slots
// that are waiting, and releases them in log order. horizons.go and proof.go are for timed grants (R32).
package release

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/horizon"
	"github.com/perchdb/perch/internal/protocol/paxos"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Evidence is what one node knows of all nodes, itself included.
type Evidence struct {
	// Ballot is this node's own, and so at least as high as any that chose a
	// slot that it has seen chosen.
	Ballot wire.Ballot

	// Report returns the latest report of a node and the incarnation that sent
	// it, or an empty report.
	Report func(wire.NodeID) (wire.Incarnation, *wire.Report)

	// Passed is a time that true time is known to have passed, or zero (R17).
	Passed time.Duration

	// Records has the nodes' horizons, and some peer has found everything through Proved to be proved (R32).
	Records horizon.Records
	Proved  wire.Slot

	// Others returns the time on the slowest clock that this node has measured, and a time that a second node's has provably passed.
	Others func() (slowest, second time.Duration)

	notice Notice // see clearedByNotice
	memo   *memo  // nil unless a Tracker is advancing
}

// A Notice names the notice of a write. The zero Notice names none.
type Notice struct {
	Origin wire.Incarnation
	Number uint64
}

// Cleared returns the slot through which chosen writes to an audience satisfy
// R5: a majority of voters have each said, in one report, that they hold the slot
// and whom they owe, and every responder so named has reported receiving it.
//
// Take any responder with a lease. Its majority of grantors shares a voter with
// this one. If that voter's run of grants began before the report, the report
// names the responder, which has therefore marked the write. If it began after,
// its floor is at or past the slot, and the responder has applied the write.
// Either way, no read anywhere can miss it.
//
// It may return zero for an answer short of wanted, which spares it most holders.
func (e *Evidence) Cleared(a *roster.Audience, wanted wire.Slot) wire.Slot {
	var room [8]wire.Slot
	slots := room[:0]
	for _, voter := range a.Voters {
		slots = append(slots, e.vouched(voter, a, wanted))
	}
	return paxos.Reached(slots, len(a.Voters)/2+1)
}

// vouched returns the slot through which one voter's report satisfies R5.
func (e *Evidence) vouched(voter wire.Peer, a *roster.Audience, wanted wire.Slot) wire.Slot {
	_, report := e.Report(voter.Node)
	return e.receivedBy(report.OwesTimed, e.vouchedPlain(voter, a, wanted), a, wanted)
}

// vouchedPlain is vouched without the voter's timed debts.
func (e *Evidence) vouchedPlain(voter wire.Peer, a *roster.Audience, wanted wire.Slot) wire.Slot {
	incarnation, report := e.Report(voter.Node)
	if !report.Flags.Has(wire.Witness) { // R4
		return 0
	}
	slot := report.Highest
	if incarnation != voter.Incarnation {
		// R13: it may have a successor already, with a lower floor than this. Any
		// that starts after a slot is chosen, though, joins beyond it.
		slot = report.Chosen
	}
	return e.receivedBy(report.Owes, slot, a, wanted)
}

// receivedBy lowers a slot to what the responders among some holders have reported receiving.
func (e *Evidence) receivedBy(holders []wire.Peer, slot wire.Slot, a *roster.Audience, wanted wire.Slot) wire.Slot {
	for _, holder := range holders {
		if slot < wanted {
			return 0
		}
		if e.lacksReceipt(holder, a, slot) {
			slot = e.receiptOf(holder)
		}
	}
	return slot
}

func (e *Evidence) lacksReceipt(holder wire.Peer, a *roster.Audience, slot wire.Slot) bool {
	return e.receiptOf(holder) < slot && a.Includes(holder.Node) && !e.hasNoticed(holder)
}

// receipt returns the slot through which a holder has marked the chosen writes, and its caches need no more time (R25).
func (e *Evidence) receipt(holder wire.Peer) wire.Slot {
	incarnation, report := e.Report(holder.Node)
	switch {
	case incarnation != holder.Incarnation: // R3
		return 0
	case report.Lead.Ballot.Compare(e.Ballot) < 0: // R6: it may hold other writes in those slots
		return report.Receipt(report.Chosen)
	}
	return report.Receipt(report.Received)
}

// clearedByNotice is R5 for one slot, whose keys a holder has also marked if it has taken its notice (R30).
func (e *Evidence) clearedByNotice(a *roster.Audience, slot wire.Slot, n Notice) bool {
	if n == (Notice{}) {
		return false
	}
	with := *e
	with.notice = n
	return with.Cleared(a, slot) >= slot
}

func (e *Evidence) hasNoticed(holder wire.Peer) bool {
	if e.notice == (Notice{}) {
		return false
	}
	process, report := e.Report(holder.Node)
	return process == holder.Incarnation && report.HasNoticed(e.notice.Origin, e.notice.Number) // R3
}
