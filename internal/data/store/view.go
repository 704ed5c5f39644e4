package store

import (
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"github.com/perchdb/perch/internal/data/catalog"
	"github.com/perchdb/perch/internal/data/table"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A view is the clients' data as reads see it: a table in front of the state on
// disk. One invariant makes it right:
//
//	A key whose newest change is not yet on disk has a pinned entry in the table.
//
// So an entry is always the newest value, and without one the disk has it. What
// is read from the disk is cached under a ticket, which the table refuses if an
// entry may have come and gone in the meantime. Once every key has been loaded,
// and for as long as nothing is evicted, a miss is an absence and the disk is
// never read.
//
// Until then, and from the first eviction on, misses go by a catalog of the state's files. That lacks
// Pebble's write buffers, so "on disk" then means in the catalog: see cataloguer.
//
// Clear and Install swap in a whole new view. After a Clear the disk still holds
// the old keys for a while, but is not read. Until a save of the Clear lets the table unpin,
// every key that the store keeps is pinned or absent. So the table is complete, whatever facts it evicts.
type view struct {
	table *table.Table
	state *stateDB
	warm  atomic.Bool // every key on disk has been in the table

	isOutsized atomic.Bool // the data seems far too large for that

	base    wire.Slot // the table has had every change after it
	cleared wire.Slot // of the Clear that made the view, or zero

	catalog atomic.Pointer[catalog.Catalog] // nil while reads must ask Pebble
	pinned  wire.Slot                       // unless zero, nothing is unpinned from this slot on; guarded by Store.unpinning

	_         cpu.CacheLinePad // Every read uses the fields above.
	lookahead table.Lookahead  // belongs to the applier
}

// complete reports whether all that the store keeps is in the table, so that no read needs the disk.
func (v *view) complete() bool { return v.warm.Load() && v.hasLostNothing() }

// hasLostNothing reports whether the table still has each of the store's own keys that it was given. Once false, it stays so.
func (v *view) hasLostNothing() bool {
	return !v.table.Evicted() || v.table.PinsAllFrom(uint64(v.cleared))
}

// hasAll reports whether no read needs a keeper either.
func (v *view) hasAll() bool { return v.complete() && v.state.part.share.IsWhole() }

// maxRetiring bounds the tables that are yet to be closed. Each holds address space
// for twice the memory, and a client can ask for thousands of Clears at once.
const maxRetiring = 8

// show replaces the view. Unless the data is known to be empty, since a slot has cleared it, it starts to load it.
func (s *Store) show(state *stateDB, cleared wire.Slot) error {
	empty := cleared != 0
	t, err := table.New(s.options.tableSize())
	if err != nil {
		return err
	}
	t.LeaveUncounted(s.options.Uncounted)
	s.background.Go(func() { t.RunEvictor(s.ctx) })
	v := &view{table: t, state: state, cleared: cleared, base: max(cleared, state.savedSlot(), slotOf(state.latest.Load()))}
	v.warm.Store(empty)
	if old := s.view.Swap(v); old != nil {
		s.retiring <- struct{}{}
		s.background.Go(func() {
			defer func() { <-s.retiring }()
			s.must(old.table.Close())
		})
	}
	if !empty {
		s.background.Go(func() { s.warmUp(v) })
	}
	s.refiled.Ring()
	return nil
}

// acquireView returns the view with its state acquired.
func (s *Store) acquireView() *view {
	for {
		v := s.view.Load()
		if v.state.acquire() {
			return v
		}
		if s.view.Load() == v {
			panic(errClosed)
		}
	}
}

// Prefetch overlaps the cache misses of the Gets that are about to follow.
func (s *Store) Prefetch(keys [][]byte, hashes []uint64) { s.view.Load().table.Prefetch(hashes, keys) }

// PrefetchPuts implements machine.Hints.
func (s *Store) PrefetchPuts(keys [][]byte, hashes []uint64, sizes []uint16) (ready int, more bool) {
	s.recent.Warm(hashes)
	v := s.view.Load()
	return v.lookahead.Advance(v.table, hashes, keys, sizes)
}

// AllInMemory reports whether no Get needs the disk.
func (s *Store) AllInMemory() bool { return s.view.Load().complete() }

// Lend keeps up to so many bytes of Options.Memory unused, by holding fewer keys in memory. Repeat it, as a snapshot ends the loan.
func (s *Store) Lend(bytes int64) { s.view.Load().table.Lend(bytes) }

// Put implements machine.State.
func (s *Store) Put(slot wire.Slot, key []byte, hash uint64, value []byte) {
	s.recent.Note(uint64(slot), hash)
	s.must(s.view.Load().table.Put(uint64(slot), hash, key, value))
}

// highestSlot is the last slot whose effect reads may have seen.
func (v *view) highestSlot() wire.Slot {
	return max(v.base, wire.Slot(v.table.Highest()), slotOf(v.state.latest.Load()))
}

// Clear implements machine.State.
func (s *Store) Clear(slot wire.Slot) {
	v := s.view.Load()
	assert(slot > v.state.savedSlot(), "a Clear comes before the save of its slot")
	s.must(s.show(v.state, slot))
}
