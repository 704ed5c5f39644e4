package cache

import (
	"math/bits"
	"runtime"
	"sync"
	"sync/atomic"
)

// A tally has a counter for each parent. Cores that added to the same cache line would spend
// longer on that than on the rest of a hit. So there are several rows of counters, and a core keeps to one.
type tally struct {
	counters []atomic.Uint64
	width    uint // of a row, in whole cache lines
	rowMask  uint
	examples []example // by parent
}

// rowNumbers gives each core the number that it had last time, as a rule.
var (
	lastRowNumber atomic.Uint32
	rowNumbers    = sync.Pool{New: func() any { return new(uint(lastRowNumber.Add(1))) }}
)

func newTally(parents int) tally {
	const perLine = 8
	width := uint(parents+perLine-1) / perLine * perLine
	rows := uint(2) << bits.Len(uint(runtime.GOMAXPROCS(0)))
	return tally{counters: make([]atomic.Uint64, rows*width), width: width, rowMask: rows - 1, examples: make([]example, parents)}
}

func (t *tally) add(parent int, keys [][]byte) {
	row := takeRow()
	t.addIn(row, parent, keys)
	rowNumbers.Put(row)
}

func takeRow() *uint { return rowNumbers.Get().(*uint) }

func (t *tally) addIn(row *uint, parent int, keys [][]byte) {
	count := t.counters[*row&t.rowMask*t.width+uint(parent)].Add(uint64(len(keys)))
	t.examples[parent].offer(count, keys)
}

func (t *tally) sum(parent int) (sum uint64) {
	for i := uint(parent); i < uint(len(t.counters)); i += t.width {
		sum += t.counters[i].Load()
	}
	return sum
}
