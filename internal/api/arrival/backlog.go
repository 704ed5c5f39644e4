// Package arrival dates the input that an edge has left in a socket.
package arrival

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/relay"
)

// A socket with this much unread may be full.
const fullSocket = 16 << 10

// A Backlog dates the input that arrives while the receiver waits for the nodes. A command's time counts from its
// arrival, and not from when it is read. Otherwise its client would time out first, and send its writes again.
//
// Each wait leaves a stretch with a date of its own. One date for all would never end on a connection that always has input.
// Offsets count the socket's bytes, beneath any TLS.
type Backlog struct {
	stretches []stretch // oldest first
	lookedAt  time.Time // what follows them came after this
	isFull    bool      // unless this is set: more may have been waiting in the client's own socket

	start   uint64 // of the first stretch that there was
	answers int    // that the receiver has waited for since then
}

type stretch struct {
	end     uint64
	arrived time.Time // at the earliest
}

// Note follows a wait. The last input that has been read is dated as given.
func (b *Backlog) Note(taken uint64, unread int, dated, now time.Time) {
	if unread == 0 {
		*b = Backlog{lookedAt: now}
		return
	}
	if len(b.stretches) == 0 {
		b.start = taken
		if dated.After(b.lookedAt) {
			b.lookedAt = dated
		}
	}
	end := taken + uint64(unread)
	if last := len(b.stretches) - 1; last < 0 || end > b.stretches[last].end {
		b.stretches = append(b.stretches, stretch{end, b.dateOfRest(end, b.lookedAt)})
	}
	b.lookedAt = now
	b.isFull = unread >= fullSocket
}

// DateOf returns when the byte at an offset arrived. Offsets must not go back.
func (b *Backlog) DateOf(offset uint64, now time.Time) time.Time {
	for len(b.stretches) > 1 && b.stretches[0].end <= offset {
		b.stretches = b.stretches[1:]
	}
	if offset < b.stretches[0].end {
		return b.stretches[0].arrived
	}
	date := b.dateOfRest(offset, now)
	if date.Equal(now) {
		b.Clear()
	}
	return date
}

// dateOfRest is for an offset beyond the stretches.
func (b *Backlog) dateOfRest(offset uint64, otherwise time.Time) time.Time {
	if b.isFull && offset-b.start < relay.LongPipelineBytes {
		return b.stretches[len(b.stretches)-1].arrived
	}
	return otherwise
}

// NoteAnswer follows Note, if a node has ended the wait. It reports whether the pipeline is long, and so gets its time afresh.
func (b *Backlog) NoteAnswer() bool {
	if b.IsEmpty() {
		return false
	}
	b.answers++
	bytes := b.stretches[len(b.stretches)-1].end - b.start
	if b.answers < relay.LongPipeline && bytes < relay.LongPipelineBytes {
		return false
	}
	b.Clear()
	return true
}

// IsEmpty reports whether input is dated as it is read.
func (b *Backlog) IsEmpty() bool { return len(b.stretches) == 0 }

// Clear has all further input dated as it is read.
func (b *Backlog) Clear() { *b = Backlog{} }
