package store

import (
	"github.com/perchdb/perch/internal/data/catalog"
	"github.com/perchdb/perch/internal/data/table"
	"github.com/perchdb/perch/internal/machine"
)

// This file reads single keys of Data. Each way goes one step further than the one before:
//
//	GetFromMemory, InMemory   the table, and then the filters, which know most absent keys
//	GetAtOnce, LoadAtOnce     the system's cache of files, while that has nearly everything
//	a summons                 the same, and asks the disk for what it lacks
//	Get                       waits for the disk
//
// None of them knows a key outside the store's share, unless the table has it: see foreign.go.

// A small value is worth caching even if only its header is wanted.
const worthCaching = catalog.MaxTried

// Get implements machine.State.
func (s *Store) Get(dst, key []byte, hash uint64, limit int) (value []byte, found bool) {
	value, found, known := s.GetFromDisk(dst, key, hash, limit)
	if !known {
		panic(errForeign(key))
	}
	return value, found
}

// GetFromDisk is Get, unless only a keeper knows.
func (s *Store) GetFromDisk(dst, key []byte, hash uint64, limit int) (value []byte, found, known bool) {
	v := s.view.Load()
	if v.table.Evicted() {
		s.rereads.note(hash)
	}
	if value, found, known := v.get(dst, key, hash, limit); known || v.isForeign(key) {
		return value, found, known
	}
	s.assertMayReadDisk(v, v.state.savedSlot())
	ticket := v.table.Ticket()
	read := max(limit, worthCaching)
	value, answer := s.askFiles(v, dst, key, read)
	if answer == catalog.Excluded {
		return dst, false, true
	}
	if !answer.IsFinal() {
		return s.GetFromDisk(dst, key, hash, limit)
	}
	s.misses.count.Add(1)
	size := len(value) - len(dst)
	if size < read { // or it may be cut short
		v.fill(ticket, key, hash, value[len(dst):], answer)
	}
	return value[:len(dst)+min(size, limit)], answer == catalog.Present, true
}

var _ machine.Parts = (*Store)(nil)

// GetPart implements machine.Parts.
func (s *Store) GetPart(dst, key []byte, hash uint64, from, limit int) (part []byte, size int) {
	return s.view.Load().table.GetPart(dst, hash, key, from, limit)
}

// GetFromMemory implements kv.Memory.
func (s *Store) GetFromMemory(dst, key []byte, hash uint64, limit int) (value []byte, found, known bool) {
	v := s.view.Load()
	value, found, known = v.get(dst, key, hash, limit)
	return value, found, known || s.excludes(v, key)
}

// GetAtOnce is GetFromMemory, but also reads a file if that takes less than to hand the key to a loader.
func (s *Store) GetAtOnce(dst, key []byte, hash uint64, limit int) (value []byte, found, known bool) {
	v := s.view.Load()
	if value, found, known = v.get(dst, key, hash, limit); known {
		return value, found, true
	}
	if !s.misses.areNearlyAllCached() {
		return dst, false, s.excludes(v, key)
	}
	quick := summons{store: s}
	value, answer, _ := quick.ask(v, dst, key, hash)
	return value[:len(dst)+min(len(value)-len(dst), limit)], answer == catalog.Present, answer.IsFinal()
}

func (v *view) get(dst, key []byte, hash uint64, limit int) (value []byte, found, known bool) {
	// A miss proves absence only if loading had ended before it, and nothing
	// was lost until after it.
	warm := v.warm.Load()
	value, answer := v.table.GetUpTo(dst, hash, key, limit)
	return value, answer == table.Present, answer != table.Unknown || warm && v.hasLostNothing() && !v.isForeign(key)
}

func (s *Store) excludes(v *view, key []byte) bool {
	if v.isForeign(key) {
		return false
	}
	files := s.catalogOf(v)
	if files == nil {
		return false
	}
	defer files.Release()
	var room keyRoom
	return files.Excludes(room.dataKey(key))
}

func (v *view) knows(key []byte, hash uint64) bool {
	return v.complete() && !v.isForeign(key) || v.table.Knows(hash, key)
}

// A keyRoom keeps most keys of the state's database off the heap.
type keyRoom [128]byte

func (r *keyRoom) dataKey(key []byte) []byte { return appendStateKey(r[:0], machine.Data, key) }

// InMemory reports whether a Get of each key would, just now, need no disk.
func (s *Store) InMemory(keys [][]byte, hashes []uint64) bool {
	v := s.view.Load()
	if v.hasAll() {
		return true
	}
	for i, key := range keys {
		if !v.knows(key, hashes[i]) && !s.excludes(v, key) {
			return false
		}
	}
	return true
}

// LoadAtOnce is InMemory, but first brings in a few keys as GetAtOnce would.
func (s *Store) LoadAtOnce(keys [][]byte, hashes []uint64) bool {
	const maxKeys = 16
	if s.view.Load().hasAll() {
		return true
	}
	quick := summons{store: s}
	for i, key := range keys {
		if i == maxKeys || !s.misses.areNearlyAllCached() {
			return s.InMemory(keys[i:], hashes[i:])
		}
		if quick.Ask(key, hashes[i]) != machine.Here {
			return false
		}
	}
	return true
}

// ReadsAtOnce implements server.Files.
func (s *Store) ReadsAtOnce() bool { return !s.AllInMemory() && s.misses.areNearlyAllCached() }

// BringIn implements server.Files.
func (s *Store) BringIn(keys [][]byte, hashes []uint64) (misses int) {
	v := s.view.Load()
	v.table.Prefetch(hashes, keys)
	room := smallValues.Get().(*[worthCaching]byte)
	defer smallValues.Put(room)
	quick := summons{store: s}
	for i, key := range keys {
		if v.table.Knows(hashes[i], key) || !s.ReadsAtOnce() {
			continue
		}
		if _, _, isKept := quick.ask(v, room[:0], key, hashes[i]); isKept {
			misses++
		}
	}
	return misses
}

// catalogOf follows a miss in v's table, and returns its catalog acquired, if it has one. It returns
// nil if v has been replaced: the miss may then be due to the table's being closed, pinned entries and all.
func (s *Store) catalogOf(v *view) *catalog.Catalog {
	if s.view.Load() != v {
		return nil
	}
	files := v.catalog.Load()
	for files != nil && !files.Acquire() { // It is replaced before it is closed.
		files = v.catalog.Load()
	}
	return files
}

// askFiles follows a miss in v's table, and waits for the disk. Its answer is final unless v has been replaced.
func (s *Store) askFiles(v *view, dst, key []byte, limit int) ([]byte, catalog.Answer) {
	if files := s.catalogOf(v); files != nil {
		defer files.Release()
		var room keyRoom
		value, answer, err := files.Get(dst, room.dataKey(key), limit)
		if s.must(err); answer.IsFinal() {
			return value, answer
		}
	}
	return s.askPebble(v, dst, key, limit)
}

// askPebble is for a key that the catalog cannot answer for. It too knows nothing if v has been replaced.
func (s *Store) askPebble(v *view, dst, key []byte, limit int) ([]byte, catalog.Answer) {
	current := s.acquireView()
	defer current.state.release()
	if current != v {
		return dst, catalog.Unknown
	}
	s.misses.unindexed.Add(1)
	value, found, err := v.state.get(dst, key, limit)
	if s.must(err); found {
		return value, catalog.Present
	}
	return dst, catalog.Absent
}

// fill caches a final answer of the disk, and reports whether the table now has the key.
func (v *view) fill(ticket table.Ticket, key []byte, hash uint64, value []byte, answer catalog.Answer) bool {
	if answer == catalog.Present {
		return v.table.Fill(ticket, hash, key, nonNil(value))
	}
	// While the data may yet fit, absences must not crowd it out.
	return v.table.Evicted() && v.table.Fill(ticket, hash, key, nil)
}
