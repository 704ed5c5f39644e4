package sequence

import (
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// reads keeps each read of a connection from taking effect before the command ahead of it.
//
// The gate judges a read by a time, and lets it miss any write that had not happened by then.
// One reading of the clock serves a whole packet of reads. But an earlier read of the packet
// may show a write that happened after that reading, and so the clock is read again whenever
// the node has revealed a write, or a command has ended elsewhere.
//
// Reads that queue behind a held one do not go by that time, or their waits would add up.
// They take tickets: gate/turn.go has the argument.
type reads struct {
	now      wire.Time // zero once it may be too old
	revealed uint64    // the gate's count, from just before now was read

	// The first so many commands of the queue are reads with tickets, or touch no data.
	ticketed int
	cursor   gate.Cursor

	holding *Place // the front of the queue, while it waits at the gate
}

// Now returns a time after the arrival of every request in hand.
func (q *Queue[C]) Now() wire.Time {
	if q.reads.now.Mono == 0 {
		q.reads.revealed = q.gate.Revealed()
		q.reads.now = q.clock()
	}
	return q.reads.now
}

// ForgetTime must be called whenever bytes may have arrived since the last call of Now.
func (q *Queue[C]) ForgetTime() { q.reads.now = wire.Time{} }

// Try is the gate's Try, for an untagged read whose turn has come.
func (q *Queue[C]) Try(keys [][]byte, hashes []uint64, look func()) gate.Verdict {
	if q.reads.ticketed > 0 {
		return q.tryWithTicket(look)
	}
	if q.gate.Revealed() != q.reads.revealed {
		q.ForgetTime()
	}
	return q.gate.Try(q.Now(), keys, hashes, look)
}

func (q *Queue[C]) tryWithTicket(look func()) gate.Verdict {
	front := q.commands[0].place()
	read := q.readOf(front, look)
	verdict := q.gate.TryInTurn(&read)
	q.reads.cursor = read.Cursor
	front.ticket = read.Ticket
	if !front.ticket.Valid() {
		q.reads.ticketed = 0 // those behind it would fare no better
	}
	return verdict
}

func (q *Queue[C]) readOf(p *Place, look func()) gate.Read {
	return gate.Read{Keys: p.Keys, Hashes: p.Hashes, Look: look, Ticket: p.ticket, Cursor: q.reads.cursor}
}

// Hold is the gate's Hold, for the read at the front of the queue.
//
// The gate gets a copy of the cursor, because the host may give up on the read before the
// gate does. The copy is taken back only if the read ends as Answered.
//
// look reports whether it made the reply. If not, the read counts as one that the gate
// refused: it will be answered elsewhere, and may show more than the cursor has seen.
func (q *Queue[C]) Hold(look func() bool, done func(answered bool)) {
	front := q.commands[0].place()
	if q.reads.ticketed == 0 {
		front.ticket = gate.Ticket{}
	}
	q.reads.holding = front
	q.issueTickets()
	replied := false
	read := q.readOf(front, func() { replied = look() })
	q.gate.HoldInTurn(&read, func(answered bool) {
		answered = answered && replied
		if answered {
			front.held = &read
		}
		done(answered)
	})
}

// issueTickets starts the waits of the reads that have only reads ahead of them.
func (q *Queue[C]) issueTickets() {
	r := &q.reads
	for r.holding != nil && r.ticketed < len(q.commands) {
		switch p := q.commands[r.ticketed].place(); p.Kind {
		case Write, Barrier:
			return
		case Read:
			if p.ticket = q.gate.Ticket(p.Keys, p.Hashes); !p.ticket.Valid() {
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
	q.reads.holding = nil
	if p.outcome == Answered && p.held != nil {
		q.reads.cursor = p.held.Cursor
	} else {
		q.reads.ticketed = 0
	}
}
