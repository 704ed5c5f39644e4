package kv

import (
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/cpucache"
)

const (
	// A block holds the stream's record of any batch several times over.
	spareBlock = 256 << 10

	// Blocks that are not used again are small, as most such machines write little.
	loneBlock = 16 << 10

	// MaxSpare covers the time to save 50 ms of the heaviest writes.
	MaxSpare = 64 * spareBlock
)

// A spare hands out the buffers of mutations, many to a block.
//
// They would be a quarter of a busy node's garbage, and nearly all of it where large collections
// change. But they all end alike: a save copies them. So a block is used again once the
// last slot that took from it is saved. Nothing else may keep such a buffer beyond its slot.
type spare struct {
	saved func() wire.Slot // nil unless blocks are used again
	limit int              // on the bytes that are kept for that
	slot  wire.Slot        // that is being applied

	block []byte // its length is what has been taken
	full  []fullBlock
}

type fullBlock struct {
	block []byte
	last  wire.Slot
}

// ReuseSaved lets the machine write over the keys and values of its mutations, through the slot that saved
// returns. The applier calls that. The machine keeps up to limit bytes for it. It must come before the machine is shared.
func (m *Machine) ReuseSaved(saved func() wire.Slot, limit int) {
	m.spare = spare{saved: saved, limit: limit}
}

// take returns an empty buffer with room for size bytes.
func (s *spare) take(size int) []byte {
	if size > s.blockSize()/8 {
		return make([]byte, 0, size)
	}
	if size > cap(s.block)-len(s.block) {
		s.block = s.nextBlock()
	}
	start := len(s.block)
	s.block = s.block[:start+size]
	const ahead = 512 // Another core has read this memory since it was written.
	if end := start + ahead + size; end <= cap(s.block) {
		cpucache.FetchToWrite(s.block[start+ahead : end])
	}
	return s.block[start : start : start+size]
}

func (s *spare) blockSize() int {
	if s.saved == nil {
		return loneBlock
	}
	return spareBlock
}

func (s *spare) nextBlock() []byte {
	if s.saved != nil && s.block != nil && len(s.full) < s.limit/spareBlock {
		s.full = append(s.full, fullBlock{s.block, s.slot})
	}
	if len(s.full) == 0 || s.full[0].last > s.saved() {
		return make([]byte, 0, s.blockSize())
	}
	oldest := s.full[0].block
	s.full[0] = fullBlock{}
	s.full = s.full[1:]
	return oldest[:0]
}
