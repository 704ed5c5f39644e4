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
	absences []absence // in the order made, which is nearly that of their numbers
}

// An absence is an entry to be removed once the deletion that made it is saved.
type absence struct {
	number, hash uint64
	key          []byte
}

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

// noteAbsence returns the body for an absent entry: the number of its deletion.
func (p *pins) noteAbsence(number, hash uint64, key []byte) []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.absences = append(p.absences, absence{number, hash, bytes.Clone(key)})
	return binary.LittleEndian.AppendUint64(nil, number)
}

func (p *pins) takeAbsences(through uint64) (saved []absence) {
	p.mu.Lock()
	defer p.mu.Unlock()
	n := 0
	for n < len(p.absences) && p.absences[n].number <= through {
		n++
	}
	saved, p.absences = p.absences[:n], p.absences[n:]
	return saved
}

// Unpin says that slower storage has all writes with numbers through this one, so
// that their entries may be evicted. Those that only record an absence are removed.
// Calls must not overlap, nor go back.
func (t *Table) Unpin(through uint64) {
	if t.pins.saved.Swap(through) != through {
		t.pins.turn()
	}
	for _, a := range t.pins.takeAbsences(through) {
		t.removeAbsence(a)
	}
	t.orphans.free(orphanBytesPerUnpin)
	t.evict(int(t.excess()), 0)
}

// PinsAllFrom reports whether every write from this number on is still pinned. If it is true after a Get has missed, the key has had none.
func (t *Table) PinsAllFrom(number uint64) bool {
	return t.pins.saved.Load() < number && !t.closed.Load()
}

// removeAbsence does nothing if the key has been written since.
func (t *Table) removeAbsence(a absence) {
	s, f := t.locate(a.hash, a.key)
	s.mu.Lock()
	defer s.mu.Unlock()
	c, ok := s.lookup(f, a.key, 0)
	if !ok {
		return
	}
	var number [8]byte
	binary.LittleEndian.PutUint64(number[:], a.number)
	if r := s.record(c.slot().address()); r.header().has(flagAbsent) && bytes.Equal(r.body(), number[:]) {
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
