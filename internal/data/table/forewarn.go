package table

import (
	"encoding/binary"
	"unsafe"

	"github.com/perchdb/perch/internal/sys/cpucache"
)

// A forecast is what a Put is likely to touch.
type forecast struct {
	guess
	shard  *shard
	record address // the present one, or zero
	size   int     // of the new one, or zero if that is not known
}

// PrefetchPuts is Prefetch for keys that are about to be written. sizes guesses that of each new value, or has zero.
//
// A Put touches more than a Get: the shard's lock and, if the record changes its class, two slabs and the place
// that it moves to. Readers on other cores may hold any of those. Each step asks for what the next one reads.
//
//go:norace
func (t *Table) PrefetchPuts(hashes []uint64, keys [][]byte, sizes []uint16) {
	var room [fetchedTogether]forecast
	for first := 0; first < len(keys); first += len(room) {
		all := room[:min(len(keys)-first, len(room))]
		for i := range all {
			f, key := &all[i], keys[first+i]
			f.shard, f.fingerprint = t.locate(hashes[first+i], key)
			f.size = 0
			if size := int(sizes[first+i]); size > 0 && size <= pieceSize {
				f.size = headerSize + len(key) + size
			}
			cpucache.FetchValueToWrite(&f.shard.mu)
			prefetch(unsafe.Pointer(&f.shard.index))
		}
		for i := range all {
			all[i].guess = all[i].shard.guess(all[i].fingerprint)
		}
		for i := range all {
			all[i].fetchSlot()
		}
		for i := range all {
			all[i].fetchRecord(t.arena)
		}
		for i := range all {
			all[i].fetchNewPlace(t.arena)
		}
	}
}

func (f *forecast) fetchSlot() {
	const usualRun = 4
	if f.leaf != nil {
		cpucache.FetchToWrite(f.leaf.slots[f.home:][:usualRun])
	}
	if slab := f.shard.peekSlab(f.size); slab != nil {
		cpucache.FetchValueToWrite(slab)
	}
}

func (f *forecast) fetchRecord(a *arena) {
	const usualSize = 96
	f.record = f.guess.record()
	cpucache.FetchToWrite(a.peek(f.record, usualSize))
}

//go:norace
func (f *forecast) fetchNewPlace(a *arena) {
	to := f.shard.peekSlab(f.size)
	if to == nil {
		return
	}
	var from *slab
	if old := a.peek(f.record, headerSize); old != nil {
		from = f.shard.peekSlab(header(binary.NativeEndian.Uint32(old)).size())
	}
	if from == to {
		return
	}
	if from != nil {
		cpucache.FetchValueToWrite(from)
	}
	place := to.last + address(to.size)
	if holes := to.holeCount; holes > 0 {
		place = to.holes[holes-1]
	}
	const enough = 256 // for the processor to go on by itself
	cpucache.FetchToWrite(a.peek(place, min(f.size, enough)))
}

// peekSlab returns the slab for records of a size, or nil. It takes no lock, so it reads only one word of the slice.
//
//go:norace
func (s *shard) peekSlab(size int) *slab {
	first := unsafe.SliceData(s.slabs)
	if first == nil || size == 0 || size > maxRecord {
		return nil
	}
	return &unsafe.Slice(first, len(classSizes))[classOf(size)]
}

// peek returns nil for an address that is zero, or makes no sense.
func (a *arena) peek(at address, size int) []byte {
	if at == 0 || at+address(size) > address(len(a.mem)) {
		return nil
	}
	return a.mem[at:][:size]
}
