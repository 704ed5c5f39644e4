package store

import (
	"sync/atomic"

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
// Clear and Install swap in a whole new view. After a Clear the disk still holds
// the old keys for a while, but is not read: the new table is complete, and can
// evict nothing until a checkpoint past the Clear unpins something.
type view struct {
	table *table.Table
	state *stateDB
	warm  atomic.Bool // every key on disk has been in the table

	cleared wire.Slot // of the Clear that made this view, if one did
}

// complete reports whether all data is in the table, so that no read needs the disk.
func (v *view) complete() bool { return v.warm.Load() && !v.table.Evicted() }

// maxRetiring bounds the tables that are yet to be closed. Each holds address space
// for twice the memory, and a client can ask for thousands of Clears at once.
const maxRetiring = 8

// show replaces the view. Unless the data is known to be empty, it starts to
// load it.
func (s *Store) show(state *stateDB, empty bool) error {
	t, err := table.New(s.options.tableSize())
	if err != nil {
		return err
	}
	v := &view{table: t, state: state}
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

// Get implements machine.State.
func (s *Store) Get(dst, key []byte, hash uint64, limit int) (value []byte, found bool) {
	v := s.view.Load()
	if value, found, known := v.get(dst, key, hash, limit); known {
		return value, found
	}
	if value, found, ok := s.getFromDisk(v, dst, key, hash, limit); ok {
		return value, found
	}
	return s.Get(dst, key, hash, limit)
}

// GetFromMemory implements kv.Memory.
func (s *Store) GetFromMemory(dst, key []byte, hash uint64, limit int) (value []byte, found, known bool) {
	return s.view.Load().get(dst, key, hash, limit)
}

func (v *view) get(dst, key []byte, hash uint64, limit int) (value []byte, found, known bool) {
	// A miss proves absence only if loading had ended before it, and nothing
	// was evicted until after it.
	warm := v.warm.Load()
	value, answer := v.table.GetUpTo(dst, hash, key, limit)
	return value, answer == table.Present, answer != table.Unknown || warm && !v.table.Evicted()
}

// getFromDisk follows a miss in v. It fails if v has been replaced: the miss may
// then be due to the table's being closed, pinned entries and all.
func (s *Store) getFromDisk(v *view, dst, key []byte, hash uint64, limit int) (value []byte, found, ok bool) {
	current := s.acquireView()
	defer current.state.release()
	if current != v {
		return nil, false, false
	}
	ticket := v.table.Ticket()
	// A small value is worth caching even if only its header is wanted.
	const worthCaching = 16 << 10
	read := max(limit, worthCaching)
	value, found, err := v.state.get(dst, key, read)
	s.must(err)
	size := len(value) - len(dst)
	if found && size < read { // or it may be cut short
		v.table.Fill(ticket, hash, key, nonNil(value[len(dst):]))
	} else if !found && v.table.Evicted() {
		// While the data may yet fit, absences must not crowd it out.
		v.table.Fill(ticket, hash, key, nil)
	}
	return value[:len(dst)+min(size, limit)], found, true
}

// Prefetch overlaps the cache misses of the Gets that are about to follow.
func (s *Store) Prefetch(keys [][]byte, hashes []uint64) { s.view.Load().table.Prefetch(hashes, keys) }

// AllInMemory reports whether no Get needs the disk.
func (s *Store) AllInMemory() bool { return s.view.Load().complete() }

// InMemory reports whether a Get of each key would, just now, need no disk.
func (s *Store) InMemory(keys [][]byte, hashes []uint64) bool {
	v := s.view.Load()
	if v.complete() {
		return true
	}
	for i, key := range keys {
		if !v.table.Knows(hashes[i], key) {
			return false
		}
	}
	return true
}

// Put implements machine.State.
func (s *Store) Put(slot wire.Slot, key []byte, hash uint64, value []byte) {
	s.must(s.view.Load().table.Put(uint64(slot), hash, key, value))
}

// highestSlot is the last slot whose effect reads may have seen.
func (v *view) highestSlot() wire.Slot {
	return max(v.cleared, wire.Slot(v.table.Highest()), slotOf(v.state.latest.Load()))
}

// Clear implements machine.State.
func (s *Store) Clear(slot wire.Slot) {
	s.must(s.show(s.view.Load().state, true))
	s.view.Load().cleared = slot
}
