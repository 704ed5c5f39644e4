// Package parcel keeps small writes from waiting behind a large one.
//
// The log has one order, so a write of a megabyte holds up every later write for as long as it
// takes to cross two links: to the leader, and from there to the voters. After a takeover it does
// so again. No priority can help, since the later writes are of no use until it has come.
//
// So the origin first sends the bulk of a large command to each voter as a parcel, on another lane,
// and proposes the command once they have it. Messages then name the parcel in place of those bytes,
// and their receiver puts the bytes back before the protocol sees them. The large write pays a
// round trip for this, and the others pay nothing.
//
// A right answer rests on one thing here: a name always stands for the same bytes. Names are made
// of an incarnation and a count, and a sender compares the bytes themselves before it leaves them
// out. If the receiver no longer has the parcel, the message is lost, as any may be.
package parcel

import (
	"bytes"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/wire"
)

const (
	// MinSize is the default size from which a command is sent ahead. It takes 20 ms at 50 Mbit/s.
	MinSize = 128 << 10

	// headSize is how much of a command stays out of its parcel. The origin may still change that part.
	headSize = 16

	// A parcel is named for this long after it came, and kept for twice as long.
	lifetime = 4 * time.Second

	// A node keeps at most so many bytes of its own parcels, and of all. Under a flood of large
	// writes the rest go whole, since nothing would be gained by sending them all ahead.
	maxOwnBytes = 4 << 20
	maxBytes    = 32 << 20
	maxParcels  = 256
)

// A Store has the parcels that a node has lately sent or received, and knows who else has them.
type Store struct {
	self    wire.Incarnation
	made    uint64
	parcels []*parcel // oldest first
}

type parcel struct {
	name    wire.ParcelName
	body    []byte // nil if only word of it has come
	since   time.Duration
	holders []wire.Incarnation
}

// NewStore returns an empty store.
func NewStore(self wire.Incarnation) *Store { return &Store{self: self} }

// Make returns the parcel for a command, or nil if there is no room for it.
func (s *Store) Make(now time.Duration, command []byte) *wire.Parcel {
	isOwn := func(p *parcel) bool { return p.name.Origin == s.self }
	if len(command) <= headSize || s.bytes(isOwn)+len(command) > maxOwnBytes {
		return nil
	}
	s.made++
	m := &wire.Parcel{Name: wire.ParcelName{Origin: s.self, Number: s.made}, Body: command[headSize:]}
	if !s.Keep(now, m) {
		return nil
	}
	return m
}

// Keep reports whether there was room for a parcel.
func (s *Store) Keep(now time.Duration, m *wire.Parcel) bool {
	if len(m.Body) == 0 || s.bytes(func(*parcel) bool { return true })+len(m.Body) > maxBytes {
		return false
	}
	p := s.open(now, m.Name)
	if p != nil {
		p.body = m.Body
	}
	return p != nil
}

// NoteHolder takes a peer's word that it has a parcel. That may come before the parcel does.
func (s *Store) NoteHolder(now time.Duration, name wire.ParcelName, holder wire.Incarnation) {
	if p := s.open(now, name); p != nil && !slices.Contains(p.holders, holder) {
		p.holders = append(p.holders, holder)
	}
}

// Holds reports whether a peer is known to have a parcel.
func (s *Store) Holds(holder wire.Incarnation, name wire.ParcelName) bool {
	p := s.find(name)
	return p != nil && slices.Contains(p.holders, holder)
}

// Expire forgets the parcels that no peer will name again.
func (s *Store) Expire(now time.Duration) {
	s.parcels = slices.DeleteFunc(s.parcels, func(p *parcel) bool { return now > p.since+2*lifetime })
}

func (s *Store) find(name wire.ParcelName) *parcel {
	for _, p := range s.parcels {
		if p.name == name {
			return p
		}
	}
	return nil
}

// open returns nil if the parcel is new, and there is no room.
func (s *Store) open(now time.Duration, name wire.ParcelName) *parcel {
	p := s.find(name)
	if p == nil && len(s.parcels) < maxParcels {
		p = &parcel{name: name, since: now, holders: []wire.Incarnation{name.Origin}}
		s.parcels = append(s.parcels, p)
	}
	return p
}

func (s *Store) bytes(counts func(*parcel) bool) (total int) {
	for _, p := range s.parcels {
		if counts(p) {
			total += len(p.body)
		}
	}
	return total
}

// Pack leaves out of a message the bytes that its receiver has in parcels. It does not change the body that it was given.
func (s *Store) Pack(now time.Duration, m *wire.Message, to wire.Incarnation) {
	for _, p := range s.parcels {
		if p.body == nil || now > p.since+lifetime || !slices.Contains(p.holders, to) {
			continue
		}
		for i := range countWrites(m.Body) {
			isPacked := func(omission wire.Omission) bool { return omission.Index == i }
			if !bytes.HasSuffix(writeAt(m.Body, i).Command, p.body) || slices.ContainsFunc(m.Omitted, isPacked) {
				continue
			}
			if len(m.Omitted) == 0 {
				m.Body = clone(m.Body)
			}
			w := writeAt(m.Body, i)
			w.Command = w.Command[:len(w.Command)-len(p.body)]
			m.Omitted = append(m.Omitted, wire.Omission{Index: i, Parcel: p.name})
		}
	}
}

// Unpack returns a message's whole body, or nil if a parcel is missing.
func (s *Store) Unpack(m *wire.Message) wire.Body {
	if len(m.Omitted) == 0 {
		return m.Body
	}
	body := clone(m.Body)
	restored := map[int]bool{}
	for _, omission := range m.Omitted {
		p, i := s.find(omission.Parcel), omission.Index
		if p == nil || p.body == nil || i < 0 || i >= countWrites(body) || restored[i] {
			return nil
		}
		w := writeAt(body, i)
		w.Command = slices.Concat(w.Command, p.body)
		restored[i] = true
	}
	return body
}

func countWrites(body wire.Body) int {
	switch b := body.(type) {
	case *wire.Submit:
		return len(b.Writes)
	case *wire.Append:
		return len(b.Entries)
	case *wire.Promise:
		return len(b.Entries)
	}
	return 0
}

func writeAt(body wire.Body, i int) *wire.Write {
	switch b := body.(type) {
	case *wire.Append:
		return &b.Entries[i].Write
	case *wire.Promise:
		return &b.Entries[i].Write
	}
	return &body.(*wire.Submit).Writes[i]
}

// clone returns a body whose writes may be changed.
func clone(body wire.Body) wire.Body {
	switch b := body.(type) {
	case *wire.Submit:
		c := *b
		c.Writes = slices.Clone(b.Writes)
		return &c
	case *wire.Append:
		c := *b
		c.Entries = slices.Clone(b.Entries)
		return &c
	case *wire.Promise:
		c := *b
		c.Entries = slices.Clone(b.Entries)
		return &c
	}
	return body
}
