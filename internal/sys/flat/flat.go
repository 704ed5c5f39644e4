// Package flat is a map for keys that are hashes already.
package flat

import (
	"iter"
	"math/bits"
	"math/rand/v2"

	"github.com/perchdb/perch/internal/sys/cpucache"
)

const minCells = 8

// A Map is a map from hashes to values, in which the zero value means absent.
//
// The keys of the writes in flight are each looked up a few times, a round trip
// apart, so nearly every look misses the processor's cache. Go's map takes three
// misses, one after the other. This one is a single array with linear probing, so it
// takes one, and Warm lets many overlap. It also shrinks, where Go's would stay the
// size of the largest burst.
//
// The zero Map is empty. Any number of goroutines may read it while none writes.
type Map[V comparable] struct {
	cells []cell[V] // a power of two of them, at most half in use
	count int
}

type cell[V comparable] struct {
	key   uint64
	value V
}

func (c *cell[V]) used() bool {
	var absent V
	return c.value != absent
}

// scatter keeps clients from choosing keys that crowd together.
var scatter = rand.Uint64()

func (m *Map[V]) home(key uint64) int {
	high, low := bits.Mul64(key^scatter, 0x9e3779b97f4a7c15)
	return int(high^low) & (len(m.cells) - 1)
}

// find returns the cell that has the key, or else where it would go.
func (m *Map[V]) find(key uint64) int {
	i := m.home(key)
	for m.cells[i].used() && m.cells[i].key != key {
		i = (i + 1) & (len(m.cells) - 1)
	}
	return i
}

// Warm adds a key's memory to a burst. Call it for many keys, fetch that, and use them later.
func (m *Map[V]) Warm(burst *cpucache.Burst, key uint64) {
	if len(m.cells) > 0 {
		home := m.home(key)
		cpucache.Add(burst, m.cells[home:min(home+2, len(m.cells))])
	}
}

// Clear empties the map. It keeps its memory if most of that was needed.
func (m *Map[V]) Clear() {
	if m.count < len(m.cells)/8 {
		m.cells = nil
	}
	clear(m.cells)
	m.count = 0
}

// Get returns the value of a key.
func (m *Map[V]) Get(key uint64) (value V) {
	if m.count == 0 {
		return value
	}
	return m.cells[m.find(key)].value
}

// Put gives a key a value, which must not be zero, and returns the one that it had.
func (m *Map[V]) Put(key uint64, value V) (old V) {
	if 2*m.count >= len(m.cells) {
		m.resize(max(2*len(m.cells), minCells))
	}
	c := &m.cells[m.find(key)]
	if !c.used() {
		m.count++
	}
	old, *c = c.value, cell[V]{key, value}
	return old
}

// Remove deletes a key if it has the given value, and reports whether it did.
func (m *Map[V]) Remove(key uint64, value V) bool {
	if m.count == 0 {
		return false
	}
	hole, mask := m.find(key), len(m.cells)-1
	if c := &m.cells[hole]; c.value != value || !c.used() {
		return false
	}
	// Each later cell of the run moves back, unless that would put it before its home.
	for i := (hole + 1) & mask; m.cells[i].used(); i = (i + 1) & mask {
		if (i-m.home(m.cells[i].key))&mask >= (i-hole)&mask {
			m.cells[hole], hole = m.cells[i], i
		}
	}
	m.cells[hole] = cell[V]{}
	// A small map that fills and empties with every batch is left as it is.
	const kept = 1 << 10
	if m.count--; len(m.cells) > kept && m.count < len(m.cells)/32 {
		m.resize(len(m.cells) / 2)
	}
	return true
}

func (m *Map[V]) resize(size int) {
	old := m.cells
	m.cells = make([]cell[V], size)
	for _, c := range old {
		if c.used() {
			m.cells[m.find(c.key)] = c
		}
	}
}

// Len returns the number of keys.
func (m *Map[V]) Len() int { return m.count }

// Values visits the values in an order that differs from process to process.
func (m *Map[V]) Values() iter.Seq[V] {
	return func(yield func(V) bool) {
		for _, c := range m.cells {
			if c.used() && !yield(c.value) {
				return
			}
		}
	}
}
