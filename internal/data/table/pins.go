package table

import (
	"bytes"
	"encoding/binary"
	"sync"
	"sync/atomic"
)

// A generation is the two bits of a record that say how long it is pinned. Generation
// zero never is.
type generation uint32

const generations = 4

// pins says which entries slower storage has yet to catch up with.
//
// To unpin each entry by itself would cost as much as to write it. So entries are
// pinned and unpinned a generation at a time, which touches none of them: writes join
// the current generation, and all of it is pinned until the last of them is saved.
// Generations are used in turn, so an old entry seems pinned again when its own comes
// round. That is harmless, as one of them is always free to be evicted.
type pins struct {
	until   [generations]atomic.Uint64 // the highest number of any write in each
	saved   atomic.Uint64              // writes through this number are unpinned
	current atomic.Uint32              // one less than the generation

	mu       sync.Mutex
	absences [][]byte // blocks of them, in the order made, which is nearly that of their numbers
}

// An absence is an entry to be removed once the deletion that made it is saved:
//
//	number:64 | hash:64 | the key's size:16 | key
type absence []byte

const (
	absenceHeaderSize = 8 + 8 + 2
	absenceBlock      = 16 << 10
)

func (a absence) number() []byte { return a[:8] }
func (a absence) hash() uint64   { return binary.LittleEndian.Uint64(a[8:]) }
func (a absence) size() int      { return absenceHeaderSize + int(binary.LittleEndian.Uint16(a[16:])) }
func (a absence) key() []byte    { return a[absenceHeaderSize:a.size()] }

// join returns the generation for a write. It must come before the write.
func (p *pins) join(number uint64) generation {
	g := generation(p.current.Load() + 1)
	for until := &p.until[g]; ; {
		if old := until.Load(); old >= number || until.CompareAndSwap(old, number) {
			return g
		}
	}
}

func (p *pins) holds(g generation) bool { return p.until[g].Load() > p.saved.Load() }

// turn starts the next generation, if that leaves one that is not pinned.
func (p *pins) turn() {
	const inTurn = generations - 1
	current := p.current.Load()
	next, last := (current+1)%inTurn, (current+2)%inTurn
	if !p.holds(generation(next+1)) && !p.holds(generation(last+1)) {
		p.current.Store(next)
	}
}

// noteAbsence returns the start of the body for an absent entry: the number of its deletion.
func (p *pins) noteAbsence(number, hash uint64, key []byte) []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	size, last := absenceHeaderSize+len(key), len(p.absences)-1
	if last < 0 || size > cap(p.absences[last])-len(p.absences[last]) {
		p.absences = append(p.absences, make([]byte, 0, max(size, absenceBlock)))
		last++
	}
	block := p.absences[last]
	start := len(block)
	block = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(block, number), hash)
	p.absences[last] = append(binary.LittleEndian.AppendUint16(block, uint16(len(key))), key...)
	return absence(block[start:]).number()
}

// takeAbsences returns some that are saved, one behind the other, unless there are none.
func (p *pins) takeAbsences(through uint64) (saved []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.absences) > 1 && len(p.absences[0]) == 0 {
		p.absences[0], p.absences = nil, p.absences[1:]
	}
	if len(p.absences) == 0 {
		return nil
	}
	block, end := p.absences[0], 0
	for end < len(block) && binary.LittleEndian.Uint64(block[end:]) <= through {
		end += absence(block[end:]).size()
	}
	p.absences[0] = block[end:]
	return block[:end]
}

// Unpin says that slower storage has all writes with numbers through this one, so
// that their entries may be evicted. Those that only record an absence are removed.
// Calls must not overlap, nor go back.
func (t *Table) Unpin(through uint64) {
	if t.pins.saved.Swap(through) != through {
		t.pins.turn()
	}
	for saved := t.pins.takeAbsences(through); len(saved) > 0; saved = t.pins.takeAbsences(through) {
		t.removeAbsences(saved)
	}
	t.orphans.free(orphanBytesPerUnpin)
	t.evict(int(t.excess()), 0)
}

// PinsAllFrom reports whether every write from this number on is still pinned. If it is true after a Get has missed, the key has had none.
func (t *Table) PinsAllFrom(number uint64) bool {
	return t.pins.saved.Load() < number && !t.closed.Load()
}

func (t *Table) removeAbsences(all []byte) {
	const together = 16
	var hashes [together]uint64
	var keys [together][]byte
	for len(all) > 0 {
		count := 0
		for rest := all; len(rest) > 0 && count < together; count++ {
			a := absence(rest)
			hashes[count], keys[count], rest = a.hash(), a.key(), rest[a.size():]
		}
		t.Prefetch(hashes[:count], keys[:count])
		for range count {
			t.removeAbsence(all)
			all = all[absence(all).size():]
		}
	}
}

// removeAbsence does nothing if the key has been written since. One that is held is left to eviction.
func (t *Table) removeAbsence(a absence) {
	s, f := t.locate(a.hash(), a.key())
	s.mu.Lock()
	defer s.mu.Unlock()
	c, ok := s.lookup(f, a.key(), 0)
	if !ok {
		return
	}
	if r := s.record(c.slot().address()); r.header().has(flagAbsent) && bytes.HasPrefix(r.body(), a.number()) && !s.spares(f) {
		s.removeEntry(c)
	}
}

// Highest returns the highest number that any Put has had.
func (t *Table) Highest() (number uint64) {
	for g := range t.pins.until {
		number = max(number, t.pins.until[g].Load())
	}
	return number
}
