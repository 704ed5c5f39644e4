package store

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/data/catalog"
	"github.com/perchdb/perch/internal/machine"
)

// A summons implements machine.Summons.
type summons struct {
	catalog.Round
	store    *Store
	isLoader bool // it will wait for what it asks for
}

// NewSummons implements loader.Summoner.
func (s *Store) NewSummons() machine.Summons { return &summons{store: s, isLoader: true} }

func (m *summons) Close() { m.store.must(m.Round.Close()) }

var smallValues = sync.Pool{New: func() any { return new([worthCaching]byte) }}

func (m *summons) Ask(key []byte, hash uint64) machine.Whereabouts {
	v := m.store.view.Load()
	if v.knows(key, hash) {
		return machine.Here
	}
	room := smallValues.Get().(*[worthCaching]byte)
	defer smallValues.Put(room)
	switch _, answer, isKept := m.ask(v, room[:0], key, hash); {
	case answer == catalog.Coming:
		return machine.Coming
	case answer == catalog.Excluded || isKept:
		return machine.Here
	}
	return machine.Away
}

// ask follows a miss in v's table. It appends the whole of a value that is Present, and tries to keep it in the table.
func (m *summons) ask(v *view, dst, key []byte, hash uint64) (value []byte, _ catalog.Answer, isKept bool) {
	if v.isForeign(key) {
		return dst, catalog.Unknown, false
	}
	s := m.store
	ticket := v.table.Ticket()
	files := s.catalogOf(v)
	if files == nil {
		return dst, catalog.Unknown, false
	}
	defer files.Release()
	m.Bypass = m.isLoader && s.misses.shouldBypass()
	var room keyRoom
	value, answer, err := files.Ask(dst, room.dataKey(key), worthCaching, &m.Round)
	s.must(err)
	s.misses.learnFrom(&m.Round)
	switch {
	case len(value)-len(dst) == worthCaching: // It may be cut short.
		return dst, catalog.OnDisk, false
	case answer == catalog.Excluded || !answer.IsFinal():
		return dst, answer, false
	}
	s.misses.count.Add(1)
	return value, answer, v.fill(ticket, key, hash, value[len(dst):], answer)
}

// misses describes the reads that have gone to the files. How they are best made depends
// on how many of their blocks the system has cached:
//
//	nearly all     a connection copies them itself, which costs less than to hand the read over
//	some           loaders read through the cache
//	under a third  loaders bypass it, but for a sample, which also lets it fill if it has room
type misses struct {
	uncached atomic.Int32 // the recent share, of wholeShare

	_                [64]byte // that is mostly read, and these are written
	sampledAt        atomic.Int64
	count, unindexed atomic.Uint64
}

const (
	wholeShare     = 1 << 16
	shareMemory    = 64 // blocks
	sampleInterval = time.Millisecond
)

func (m *misses) areNearlyAllCached() bool { return m.uncached.Load() < wholeShare/25 }

var processStart = time.Now()

func (m *misses) shouldBypass() bool {
	if m.uncached.Load() < wholeShare*2/3 {
		return false
	}
	now := int64(time.Since(processStart) / sampleInterval)
	return m.sampledAt.Load() == now || m.sampledAt.Swap(now) == now
}

// learnFrom may lose its change to another's.
func (m *misses) learnFrom(round *catalog.Round) {
	before := m.uncached.Load()
	share := before
	for ; round.Cached > 0; round.Cached-- {
		share -= share / shareMemory
	}
	for ; round.Uncached > 0; round.Uncached-- {
		share += (wholeShare - share) / shareMemory
	}
	if share != before {
		m.uncached.Store(share)
	}
}
