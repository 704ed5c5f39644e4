package table

import (
	"bytes"
	"sync/atomic"
)

// A tally counts the keys that have a value, until the first eviction.
type tally struct {
	keys      atomic.Int64
	uncounted []byte

	_ [64]byte // keeps what readers need off this cache line
}

func (t *tally) add(key []byte, gain int) {
	if len(t.uncounted) == 0 || !bytes.HasPrefix(key, t.uncounted) {
		t.keys.Add(int64(gain))
	}
}

func valuesIn(h header) int {
	if h.has(flagAbsent) {
		return 0
	}
	return 1
}

// LeaveUncounted keeps the keys with a prefix out of Count, unless that is empty. Call it before any other method.
func (t *Table) LeaveUncounted(prefix string) { t.tally.uncounted = []byte(prefix) }

// Count returns how many keys have a value. That holds only if Evicted is false afterwards.
func (t *Table) Count() int64 { return t.tally.keys.Load() }
