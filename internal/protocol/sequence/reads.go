package sequence

import (
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// reads keeps each read of a connection from taking effect before the command ahead of it (R20).
//
// The gate judges a read by a time, and lets it miss any write that had not happened by then, unless
// the node has applied that write. So one reading of the clock serves a whole packet of reads, and reads
// that queue behind a held one take their tickets at once. gate/read.go has the argument.
//
// A command that ends anywhere but at this node's gate may show a write that the node has not
// applied. The reads behind it need a new time, and new tickets.
type reads struct {
	now wire.Time // zero once it may be too old

	// The first so many commands of the queue are reads with tickets, or touch no data.
	ticketed int

	holding bool // the front of the queue waits at the gate
}

// Now returns a time after the arrival of every request in hand.
func (q *Queue[C]) Now() wire.Time {
	if q.reads.now.Mono == 0 {
		q.reads.now = q.clock()
	}
	return q.reads.now
}

// ForgetTime must be called whenever bytes may have arrived since the last call of Now.
func (q *Queue[C]) ForgetTime() { q.reads.now = wire.Time{} }

// Try is the gate's Try, for an untagged read whose turn has come.
func (q *Queue[C]) Try(keys [][]byte, look gate.Look) gate.Verdict {
	return q.gate.Redeem(q.ticketInTurn(keys), keys, look)
}

// ticketInTurn returns the ticket of the read whose turn has come.
func (q *Queue[C]) ticketInTurn(keys [][]byte) gate.Ticket {
	if q.reads.ticketed > 0 {
		return q.commands[0].place().ticket
	}
	return q.gate.Ticket(q.Now(), keys)
}

// TimeInTurn returns the time by which the read whose turn has come is judged. No read behind it goes by an earlier one.
func (q *Queue[C]) TimeInTurn() wire.Time {
	if q.reads.ticketed > 0 {
		return q.commands[0].place().ticket.Arrival()
	}
	return q.Now()
}

// Hold is the gate's Hold, for the read at the front of the queue.
//
// hasReply reports whether the last look made the reply. If not, the read counts as one that the gate
// refused, since it will be answered elsewhere.
func (q *Queue[C]) Hold(look gate.Look, hasReply func() bool, done func(answered bool)) {
	front := q.commands[0].place()
	q.reads.holding = true
	q.issueTickets()
	q.gate.Hold(front.ticket, front.Keys, look, func(answered bool) {
		front.redeemed = answered && hasReply()
		done(front.redeemed)
	})
}

// issueTickets starts the waits of the reads that have only reads ahead of them.
func (q *Queue[C]) issueTickets() {
	r := &q.reads
	for r.holding && r.ticketed < len(q.commands) {
		switch p := q.commands[r.ticketed].place(); p.Kind {
		case Write, Barrier:
			return
		case Read:
			if p.ticket = q.gate.Ticket(q.Now(), p.Keys); !p.ticket.Valid() {
				return
			}
		}
		r.ticketed++
	}
}

// noteFinished learns what a command that was started may have shown. Unless the gate
// answered it, that is anything at all up to now, and so the reads behind it start afresh.
func (q *Queue[C]) noteFinished(p *Place) {
	q.ForgetTime()
	q.reads.holding = false
	if p.outcome != Answered || !p.redeemed { // The host may give up on a read before the gate does.
		q.reads.ticketed = 0
	}
}
