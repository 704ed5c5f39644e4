package table

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/perchdb/perch/internal/sys/cpucache"
)

// A forecast is what a Put is likely to touch.
type forecast struct {
	guess
	shard  *shard
	line   *line   // that a new key will join
	record address // the present one, or zero
	size   int     // of the new one, or zero if that is not known
}

// A Lookahead fetches the memory that Puts will touch, for one goroutine and one table. The zero Lookahead is ready.
//
// A Put touches more than a Get: the shard's lock and, if the record changes its class, two slabs and the place
// that it moves to. Each address comes from the memory before it.
// So groups of keys take one step at a time, between which earlier writes run:
//
//	call n: the shard and its branch    n+1: the slot and the new slab    n+2: the record    n+3: the old slab and the new place
//
// A new key has no record. It moves the slots behind its own, and joins a line of the probation.
//
// Like Prefetch it takes no lock, and at worst fetches the wrong memory.
type Lookahead struct {
	groups [3][]forecast // newest first
	burst  cpucache.Burst
}

// Advance begins a group of keys, which may be empty, and takes the earlier groups a step on. sizes guesses that of
// each new value, or has zero. It returns how many keys have taken their last step, and whether others have yet to.
func (l *Lookahead) Advance(t *Table, hashes []uint64, keys [][]byte, sizes []uint16) (ready int, more bool) {
	g, burst := &l.groups, &l.burst
	for i := range g[2] {
		g[2][i].findNewPlace(burst, t.arena)
		burst.MakeRoom()
	}
	burst.Fetch()
	for i := range g[1] {
		g[1][i].findRecord(burst, t.arena)
		burst.MakeRoom()
	}
	burst.Fetch()
	for i := range g[0] {
		g[0][i].findSlot(burst)
		burst.MakeRoom()
	}
	burst.Fetch()
	ready = len(g[2])
	begun := slices.Grow(g[2][:0], len(keys))[:len(keys)]
	for i, key := range keys {
		begun[i].findShard(burst, t, hashes[i], key, int(sizes[i]))
		burst.MakeRoom()
	}
	burst.Fetch()
	g[0], g[1], g[2] = begun, g[0], g[1]
	return ready, len(g[0])+len(g[1])+len(g[2]) > 0
}

func (f *forecast) findShard(burst *cpucache.Burst, t *Table, hash uint64, key []byte, valueSize int) {
	f.shard, f.fingerprint = t.locate(hash, key)
	f.line = &f.shard.probation.written[t.pins.current.Load()+1]
	f.size = 0
	if valueSize > 0 && valueSize <= pieceSize {
		f.size = headerSize + len(key) + valueSize
	}
	cpucache.AddValue(burst, &f.shard.mu)
	if b := f.shard.peekBranch(f.fingerprint); b != nil {
		cpucache.AddValue(burst, b)
	}
}

// A search usually ends within usualRun slots of its home. An insertion moves all as far as the next empty one.
const usualRun, usualShift = 10, 26

// slots returns some from the key's home on, without the read of the leaf that an index would take.
func (f *forecast) slots(from, to uintptr) []slot {
	first := unsafe.Offsetof(f.leaf.slots) + (uintptr(f.home)+from)*unsafe.Sizeof(slot(0))
	return unsafe.Slice((*slot)(unsafe.Add(unsafe.Pointer(f.leaf), first)), to-from)
}

func (f *forecast) findSlot(burst *cpucache.Burst) {
	f.guess = f.shard.guess(f.fingerprint)
	if f.leaf != nil {
		cpucache.Add(burst, f.slots(0, usualRun))
	}
	if slab := f.shard.peekSlab(f.size); slab != nil {
		cpucache.AddValue(burst, slab)
	}
}

func (f *forecast) findRecord(burst *cpucache.Burst, a *arena) {
	const usualSize = 96
	if f.record = f.guess.record(); f.record != 0 {
		cpucache.Add(burst, a.peek(f.record, usualSize))
	} else if f.leaf != nil {
		cpucache.AddValue(burst, (*int64)(unsafe.Pointer(f.leaf))) // its count
		cpucache.Add(burst, f.slots(usualRun, usualShift))
		cpucache.AddValue(burst, f.line)
	}
}

//go:norace
func (f *forecast) findNewPlace(burst *cpucache.Burst, a *arena) {
	if f.record == 0 {
		cpucache.AddEnds(burst, f.line.newcomers)
	}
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
		cpucache.AddValue(burst, from)
	}
	place := to.last + address(to.size)
	if holes := to.holeCount; holes > 0 {
		place = to.holes[holes-1]
	}
	const enough = 256 // for the processor to go on by itself
	cpucache.Add(burst, a.peek(place, min(f.size, enough)))
}

// peekSlab returns the slab for records of a size, or nil. It takes no lock, so it reads only one word of the slice.
//
//go:norace
func (s *shard) peekSlab(size int) *slab {
	first := unsafe.SliceData(s.slabs)
	if first == nil || size == 0 || size > maxRecord {
		return nil
	}
	return (*slab)(unsafe.Add(unsafe.Pointer(first), uintptr(classOf(size))*unsafe.Sizeof(*first)))
}

// peek returns nil for an address that is zero, or makes no sense.
func (a *arena) peek(at address, size int) []byte {
	if at == 0 || at+address(size) > address(len(a.mem)) {
		return nil
	}
	return a.mem[at:][:size]
}
