// Package reports keeps what each node has last said of itself. That is all the evidence by which
// slots are chosen and released (R5), so every way in which it can change is in this file.
package reports

import (
	"github.com/perchdb/perch/internal/protocol/horizon"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Latest is the newest report of one node, and the process that it is from.
//
// The rule of release reads several fields of a report as one statement: "at this ballot I hold
// these slots, and owe these holders". So a report is replaced whole or forgotten whole. The one
// exception is CreditReceipt. Forgetting is always safe, since a blank report vouches for nothing.
//
// The zero Latest has heard nothing.
type Latest struct {
	from   wire.Incarnation
	report wire.Report // blank, or made by from

	// Horizons is what from's reports have said for R32. It is forgotten whenever they are.
	Horizons horizon.Record
}

// Report returns the report, which is blank if there is none. The caller must not change it.
func (l *Latest) Report() *wire.Report { return &l.report }

// From returns the process whose reports count.
func (l *Latest) From() wire.Incarnation { return l.from }

// Meet turns to another process of the node. Nothing that one process said holds for another (R3).
func (l *Latest) Meet(process wire.Incarnation) {
	*l = Latest{from: process}
}

// IsNews reports whether a report is later than the one held. Reports can overtake each other.
func (l *Latest) IsNews(report *wire.Report) bool { return report.Seq > l.report.Seq }

// Hear takes a peer's report, which must be news.
func (l *Latest) Hear(report *wire.Report) { l.report = *report }

// Disregard takes a report that says nothing of this node's log, such as one from another era.
// Earlier reports no longer count either.
func (l *Latest) Disregard(report *wire.Report) {
	l.Forget()
	l.report.Seq = report.Seq
}

// Forget drops the report.
func (l *Latest) Forget() { *l = Latest{from: l.from} }

// Receipt returns the slot through which a process has received the log of a ballot. It is not
// known unless the latest report is from that process (R3) and at that ballot (R6).
func (l *Latest) Receipt(process wire.Incarnation, ballot wire.Ballot) (through wire.Slot, known bool) {
	if l.from != process {
		return 0, false
	}
	if l.report.Lead.Ballot != ballot {
		return 0, false
	}
	return l.report.Receipt(l.report.Received), true
}

// CreditReceipt takes another node's word for what Receipt returned there. That says no more than
// the process's own report did, so the rule of release need not know who brought it.
func (l *Latest) CreditReceipt(process wire.Incarnation, ballot wire.Ballot, through wire.Slot) {
	if _, known := l.Receipt(process, ballot); !known {
		return
	}
	l.report.Received = max(l.report.Received, through)
	if l.report.Withheld != 0 {
		l.report.Withheld = max(l.report.Withheld, through+1)
	}
}

// Restate replaces a node's report to itself.
func (l *Latest) Restate(own wire.Report) { l.report = own }

// RestateRole updates only the part of a node's own report that a takeover goes by. The result is
// no evidence for release, so Restate must come before the next.
func (l *Latest) RestateRole(lead wire.Lead, flags wire.Flags) {
	l.report.Lead = lead
	l.report.Flags = flags
}
