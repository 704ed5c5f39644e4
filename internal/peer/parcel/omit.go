// Package parcel keeps bytes off the log's lane if their receiver already has them.
//
// The log has one order, so whatever is on its lane holds up every later write. Two things can do so for seconds:
//
//   - A takeover sends the unchosen tail to the new leader, and from there to the voters. Nearly all of them
//     hold it already. See Tail.
//   - A write of a megabyte must cross two links, and after a takeover it does so again. So its origin first
//     sends it to the voters on another lane, as a parcel, and proposes it once they have it. See Store.
//
// A message then has the SHA-256 of a command's bytes in their place. Its receiver puts them back before
// the protocol sees it.
//
// A right answer rests on two things. The sender names the hash of the very bytes that it leaves out,
// and Restore takes no bytes but those with that hash.
// All the rest is a guess at what a peer has. If the guess is wrong the message is lost, as any message may be.
package parcel

import (
	"crypto/sha256"
	"slices"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// Restore returns a message's whole body, or nil if this node lacks some of it.
// held returns the command that this node has in a slot, at any ballot, or nil.
func (s *Store) Restore(m *wire.Message, held func(wire.Slot) []byte) wire.Body {
	if len(m.Omitted) == 0 {
		return m.Body
	}
	body := clone(m.Body)
	next, copied := 0, 0
	for _, o := range m.Omitted {
		i := int(o.Index)
		if i < next || i >= countWrites(body) || copied > maxBytes {
			return nil // No peer sends such a message.
		}
		next = i + 1
		w, slot := writeAt(body, i)
		end := s.bodyOf(o.Digest)
		if end == nil {
			end = held(slot)
			if sha256.Sum256(end) != o.Digest {
				return nil
			}
		}
		if len(w.Command) > 0 {
			end = slices.Concat(w.Command, end)
			copied += len(end)
		}
		w.Command = end
	}
	return body
}

// omit leaves out the last bytes of one of a message's commands. It does not change the body that the message had.
func omit(m *wire.Message, i, bytes int, digest wire.Digest) {
	if len(m.Omitted) == 0 {
		m.Body = clone(m.Body)
	}
	w, _ := writeAt(m.Body, i)
	w.Command = w.Command[:len(w.Command)-bytes]
	m.Omitted = append(m.Omitted, wire.Omission{Index: uint32(i), Digest: digest})
}

func countWrites(body wire.Body) int {
	if s, ok := body.(*wire.Submit); ok {
		return len(s.Writes)
	}
	return len(entriesOf(body))
}

// writeAt returns one of a body's writes, and its slot if it has one.
func writeAt(body wire.Body, i int) (*wire.Write, wire.Slot) {
	if s, ok := body.(*wire.Submit); ok {
		return &s.Writes[i], 0
	}
	e := &entriesOf(body)[i]
	return &e.Write, e.Slot
}

func entriesOf(body wire.Body) []wire.Entry {
	switch b := body.(type) {
	case *wire.Append:
		return b.Entries
	case *wire.Promise:
		return b.Entries
	}
	return nil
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
