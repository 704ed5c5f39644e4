package store

import (
	"sync"
	"sync/atomic"

	"github.com/perchdb/perch/internal/data/catalog"
	"github.com/perchdb/perch/internal/data/table"
	"github.com/perchdb/perch/internal/machine"
)

// This file reads single keys of Data. Each way goes one step further than the one before:
//
//	GetFromMemory, InMemory   the table, and then the filters, which know most absent keys
//	LoadAtOnce                the system's cache of files, while that has nearly everything
//	Summon                    the same, and asks the disk for what it lacks
//	Get                       waits for the disk

// A small value is worth caching even if only its header is wanted.
const worthCaching = catalog.MaxTried

// Get implements machine.State.
func (s *Store) Get(dst, key []byte, hash uint64, limit int) (value []byte, found bool) {
	v := s.view.Load()
	if value, found, known := s.getFromMemory(v, dst, key, hash, limit); known {
		return value, found
	}
	ticket := v.table.Ticket()
	read := max(limit, worthCaching)
	value, answer := s.lookUp(v, dst, key, read, catalog.Wait)
	if !answer.IsFinal() {
		value, answer = s.askPebble(v, dst, key, read)
	}
	if !answer.IsFinal() {
		return s.Get(dst, key, hash, limit)
	}
	s.misses.count.Add(1)
	size := len(value) - len(dst)
	if size < read { // or it may be cut short
		v.fill(ticket, key, hash, value[len(dst):], answer)
	}
	return value[:len(dst)+min(size, limit)], answer == catalog.Present
}

// GetFromMemory implements kv.Memory.
func (s *Store) GetFromMemory(dst, key []byte, hash uint64, limit int) (value []byte, found, known bool) {
	return s.getFromMemory(s.view.Load(), dst, key, hash, limit)
}

func (s *Store) getFromMemory(v *view, dst, key []byte, hash uint64, limit int) (value []byte, found, known bool) {
	// A miss proves absence only if loading had ended before it, and nothing
	// was evicted until after it.
	warm := v.warm.Load()
	value, answer := v.table.GetUpTo(dst, hash, key, limit)
	if answer != table.Unknown || warm && !v.table.Evicted() {
		return value, answer == table.Present, true
	}
	_, filed := s.lookUp(v, nil, key, 0, catalog.Glance)
	return dst, false, filed == catalog.Absent
}

// InMemory reports whether a Get of each key would, just now, need no disk.
func (s *Store) InMemory(keys [][]byte, hashes []uint64) bool {
	v := s.view.Load()
	if v.complete() {
		return true
	}
	for i, key := range keys {
		if v.table.Knows(hashes[i], key) {
			continue
		}
		if _, answer := s.lookUp(v, nil, key, 0, catalog.Glance); answer != catalog.Absent {
			return false
		}
	}
	return true
}

// LoadAtOnce is InMemory, but first brings in a few keys if that takes less than to hand them to a loader.
func (s *Store) LoadAtOnce(keys [][]byte, hashes []uint64) bool {
	const maxKeys = 16
	if s.AllInMemory() {
		return true
	}
	for i, key := range keys {
		if i == maxKeys || !s.misses.areCached() {
			return s.InMemory(keys[i:], hashes[i:])
		}
		if s.Summon(key, hashes[i], false) != machine.Here {
			return false
		}
	}
	return true
}

var smallValues = sync.Pool{New: func() any { return new([worthCaching]byte) }}

// Summon implements loader.Summoner.
func (s *Store) Summon(key []byte, hash uint64, wait bool) machine.Whereabouts {
	v := s.view.Load()
	if v.complete() || v.table.Knows(hash, key) {
		return machine.Here
	}
	if _, answer := s.lookUp(v, nil, key, 0, catalog.Glance); answer == catalog.Absent {
		return machine.Here
	}
	effort := catalog.Try
	if wait {
		effort = catalog.Wait
	}
	room := smallValues.Get().(*[worthCaching]byte)
	defer smallValues.Put(room)
	ticket := v.table.Ticket()
	value, answer := s.lookUp(v, room[:0], key, len(room), effort)
	switch {
	case answer == catalog.Coming:
		s.misses.noteUncached()
		return machine.Coming
	case !answer.IsFinal() || len(value) == len(room):
		return machine.Away
	case !wait:
		s.misses.noteCached()
	}
	s.misses.count.Add(1)
	if !v.fill(ticket, key, hash, value, answer) {
		return machine.Away
	}
	return machine.Here
}

// lookUp follows a miss in v's table. It knows nothing if v has been replaced: the miss may
// then be due to the table's being closed, pinned entries and all.
func (s *Store) lookUp(v *view, dst, key []byte, limit int, effort catalog.Effort) ([]byte, catalog.Answer) {
	files := v.catalog.Load()
	for files != nil && !files.Acquire() { // It is replaced before it is closed.
		files = v.catalog.Load()
	}
	if files == nil {
		return dst, catalog.Unknown
	}
	defer files.Release()
	if s.view.Load() != v {
		return dst, catalog.Unknown
	}
	var room [128]byte
	value, answer, err := files.Get(dst, appendStateKey(room[:0], machine.Data, key), limit, effort)
	s.must(err)
	return value, answer
}

// askPebble is lookUp for a key that the catalog cannot answer for.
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

// misses describes the reads that have gone to the files.
type misses struct {
	// doubt rises with each block that the system had not cached, and sinks with each that it had.
	doubt atomic.Int32

	_                [64]byte // doubt is mostly read, and these are written
	count, unindexed atomic.Uint64
}

const (
	// To ask the disk for a block takes several times as long as to copy a cached one, and longer still when its
	// queue is full. So connections try for themselves only while about one try in doubtPerMiss fails.
	doubtPerMiss = 32
	maxDoubt     = 4 * doubtPerMiss
)

func (m *misses) areCached() bool { return m.doubt.Load() < maxDoubt/2 }

// noteUncached may lose its change to another's, and so may noteCached.
func (m *misses) noteUncached() { m.doubt.Store(min(m.doubt.Load()+doubtPerMiss, maxDoubt)) }

func (m *misses) noteCached() {
	if doubt := m.doubt.Load(); doubt > 0 {
		m.doubt.Store(doubt - 1)
	}
}
