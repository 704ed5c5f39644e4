package kv

import (
	"maps"
	"sync"
	"sync/atomic"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// brought has the inputs that have joined the window for a command which needs several tries, so that each try brings others.
//
// The window's own hints would not do. Other writes take their places, and each turn of the window voids them.
// This too is only a guess: if an input is left out wrongly, the log defers its command. The applier notes, and the loop asks.
type brought struct {
	latest atomic.Uint64 // the slot of the last note, or zero if there is none

	mu     sync.Mutex
	start  uint64 // of the window, when byHash was last pruned
	byHash map[uint64]broughtInput
}

type broughtInput struct {
	slot wire.Slot
	size int
}

func (b *brought) note(hash uint64, in broughtInput, windowStart uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.byHash == nil {
		b.byHash = map[uint64]broughtInput{}
	}
	if windowStart != b.start {
		b.start = windowStart
		maps.DeleteFunc(b.byHash, func(_ uint64, old broughtInput) bool { return uint64(old.slot) <= windowStart })
	}
	b.byHash[hash] = in
	b.latest.Store(uint64(in.slot))
}

// find reports whether a window with that start still has a key.
func (b *brought) find(hash, windowStart uint64) (size int, found bool) {
	if b.latest.Load() == 0 {
		return 0, false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.latest.Load() <= windowStart {
		b.byHash = nil
		b.latest.Store(0)
	}
	in := b.byHash[hash]
	return in.size, uint64(in.slot) > windowStart
}
