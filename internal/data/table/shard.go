package table

import (
	"bytes"
	"iter"
	"slices"
	"unsafe"

	"github.com/perchdb/perch/internal/sys/flat"
)

// A shard is an index and the records that it names, under one lock. Every
// record in a slab, but for its holes, has exactly one slot in the index. The methods leave locking
// to the caller.
type shard struct {
	shardFields
	_ [cacheLine - unsafe.Sizeof(shardFields{})%cacheLine]byte // Each shard begins a cache line.
}

const cacheLine = 64

type shardFields struct {
	// Writes change these, which fill one cache line.
	mu       seqlock
	entries  int    // records that are not pieces
	gains    int    // how often a put has given a key a value, less how often one has taken that away
	serial   uint64 // of the next piece
	closed   bool
	hasHolds bool // held is not empty

	// Every read and write needs the next line. It seldom changes, so each core keeps its copy.
	index
	slabs []slab // see newSlabs; nil until the first write

	orphans     *orphans // the table's
	hand        hand
	probation   probation
	obstruction int // see Table.IsObstructed
	table       *Table
	held        flat.Map[heldKey]
}

func (s *shard) record(at address) record { return s.arena.mem[at:] }

// lookup finds an entry if kind is 0, and a piece if it is flagPiece.
func (s *shard) lookup(f fingerprint, key []byte, kind header) (cursor, bool) {
	return s.find(f, func(at address) bool {
		r := s.record(at)
		return r.header()&flagPiece == kind && bytes.Equal(r.key(), key)
	})
}

// cursorOf finds the slot that names the record at an address.
func (s *shard) cursorOf(at address) cursor {
	c, ok := s.find(fingerprintOf(s.record(at).key()), func(a address) bool { return a == at })
	if !ok {
		panic("table: a record is not in the index")
	}
	return c
}

func (s *shard) piece(p pieces, i uint32) cursor {
	key := p.key(i)
	c, ok := s.lookup(fingerprintOf(key[:]), key[:], flagPiece)
	if !ok {
		panic("table: a piece of a value is missing")
	}
	return c
}

// use returns the record of a key that has a value, for a read.
func (s *shard) use(f fingerprint, key []byte, notesUse bool) (record, Answer) {
	c, ok := s.lookup(f, key, 0)
	if !ok {
		return nil, Unknown
	}
	r := s.record(c.slot().address())
	if notesUse && !r.header().has(flagReferenced) {
		r.set(flagReferenced)
	}
	if r.header().has(flagAbsent) {
		return nil, Absent
	}
	return r, Present
}

// appendPart appends up to limit bytes of a record's value, from an offset. It touches only the pieces that have them.
func (s *shard) appendPart(dst []byte, r record, from, limit int) []byte {
	p, rest := r.value()
	inPieces := int(p.count) * pieceSize
	from = min(from, inPieces+len(rest))
	to := from + min(limit, inPieces+len(rest)-from)
	dst = slices.Grow(dst, to-from)
	first := uint32(from / pieceSize)
	end := min(uint32((to+pieceSize-1)/pieceSize), p.count)
	for start, piece := range s.eachPiece(p, first, end) {
		dst = append(dst, piece[max(from-start, 0):min(to-start, pieceSize)]...)
	}
	return append(dst, rest[max(from-inPieces, 0):max(to-inPieces, 0)]...)
}

// eachPiece visits the pieces in [first, end), each with its offset in the value.
func (s *shard) eachPiece(p pieces, first, end uint32) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for i := first; i < end; i++ {
			if (i-first)%piecesTogether == 0 && end-i > 1 {
				s.prefetchPieces(p, i, min(i+piecesTogether, end))
			}
			if !yield(int(i)*pieceSize, s.record(s.piece(p, i).slot().address()).body()) {
				return
			}
		}
	}
}

// put stores an entry. If it fails, nothing has changed.
func (s *shard) put(f fingerprint, key, value []byte, flags header) error {
	if s.closed {
		return ErrClosed
	}
	if len(key) > MaxKeySize || len(value) > MaxValueSize {
		return ErrTooLarge
	}
	if s.slabs == nil {
		s.slabs = newSlabs()
	}
	if len(value) > pieceSize {
		if c, ok := s.lookup(f, key, 0); ok {
			if old, _ := s.record(c.slot().address()).value(); int(old.count) >= piecesIn(value) {
				return s.overwrite(c, old.first, key, value, flags)
			}
		}
	}
	d := draft{flags: flags, key: key, pieces: pieces{first: s.serial}, rest: value}
	err := s.cutPieces(&d)
	if err == nil {
		err = s.store(f, &d)
	}
	if err != nil {
		s.removePieces(d.pieces)
	}
	return err
}

func piecesIn(value []byte) int { return (len(value) - 1) / pieceSize }

// overwrite is put for a large value, in the first pieces of the one that it replaces.
func (s *shard) overwrite(c cursor, first uint64, key, value []byte, flags header) error {
	p := pieces{first, uint32(piecesIn(value))}
	if err := s.replace(c, &draft{flags: flags, key: key, pieces: p, rest: value[int(p.count)*pieceSize:]}); err != nil {
		return err
	}
	for start, piece := range s.eachPiece(p, 0, p.count) {
		copy(piece, value[start:])
	}
	return nil
}

// cutPieces moves the front of a large value into pieces.
func (s *shard) cutPieces(d *draft) error {
	for len(d.rest) > pieceSize {
		key := d.pieces.key(d.pieces.count)
		if err := s.add(fingerprintOf(key[:]), &draft{flags: flagPiece, key: key[:], rest: d.rest[:pieceSize]}); err != nil {
			return err
		}
		s.serial++
		d.pieces.count++
		d.rest = d.rest[pieceSize:]
	}
	return nil
}

func (s *shard) store(f fingerprint, d *draft) error {
	if c, ok := s.lookup(f, d.key, 0); ok {
		return s.replace(c, d)
	}
	if err := s.add(f, d); err != nil {
		return err
	}
	s.entries++
	s.gains += valuesIn(d.flags)
	return nil
}

func (s *shard) slabFor(h header) *slab {
	if h.has(flagPiece) {
		return &s.slabs[len(classSizes)]
	}
	return &s.slabs[classOf(h.size())]
}

func (s *shard) add(f fingerprint, d *draft) error {
	slab := s.slabFor(d.header())
	at, err := slab.place(s.arena)
	if err != nil {
		return err
	}
	if err := s.insert(f, at); err != nil {
		s.vacate(slab, at)
		return err
	}
	d.writeTo(s.record(at))
	return nil
}

func (s *shard) replace(c cursor, d *draft) error {
	at := c.slot().address()
	old := s.record(at)
	oldPieces, _ := old.value()
	if oldPieces.count > 0 && oldPieces.first == d.pieces.first { // see overwrite
		oldPieces = pieces{oldPieces.first + uint64(d.pieces.count), oldPieces.count - d.pieces.count}
	}
	gain := valuesIn(d.flags) - valuesIn(old.header())
	d.flags |= old.header() & flagReferenced
	if h := old.header(); d.flags.has(flagAbsent) && oldPieces.count == 0 && h.bodySize() >= len(d.rest) {
		d.writeTo(old) // It will soon be removed. To move it first would cost as much again.
		old.setHeader(makeHeader(d.flags, h.keySize(), h.bodySize()))
	} else if slab, oldSlab := s.slabFor(d.header()), s.slabFor(h); slab == oldSlab {
		d.writeTo(old)
	} else {
		to, err := slab.place(s.arena)
		if err != nil {
			return err
		}
		d.writeTo(s.record(to))
		c.point(to)
		s.vacate(oldSlab, at)
	}
	s.gains += gain
	if oldPieces.count > 2*d.pieces.count { // more work than the write itself
		s.orphans.add(s, oldPieces)
	} else {
		s.removePieces(oldPieces)
	}
	return nil
}

// removeEntry removes a record and its pieces, and returns about how many bytes
// they took.
func (s *shard) removeEntry(c cursor) int {
	r := s.record(c.slot().address())
	p, _ := r.value()
	size := r.size()
	s.removeRecord(c)
	s.removePieces(p)
	s.entries--
	return size
}

// removePieces goes backwards because the last piece is the likeliest to be at
// the end of its slab, where removing it moves nothing.
func (s *shard) removePieces(p pieces) {
	for i := p.count; i > 0; i-- {
		s.removeRecord(s.piece(p, i-1))
	}
}

func (s *shard) removeRecord(c cursor) {
	at := c.slot().address()
	s.remove(c)
	s.vacate(s.slabFor(s.record(at).header()), at)
}

// vacate gives up a place in a slab that no slot names.
func (s *shard) vacate(slab *slab, at address) {
	s.record(at).makeHole()
	for slab.addHole(at); slab.hasTooManyHoles(); slab.pop(s.arena) {
		if to, last := slab.takeHole(), slab.last; to != last {
			s.cursorOf(last).point(to)
			copy(s.record(to), s.record(last)[:slab.size])
		}
	}
}
