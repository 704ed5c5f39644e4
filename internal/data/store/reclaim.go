package store

import (
	"bytes"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/sys/clock"
)

// garbage tracks the records that have been dropped but may still take space.
//
// The stream is trimmed from its old end, where nothing new is written. So nothing
// brings a trim down to the files that it empties, and left to Pebble those came to
// twice the size of the stream. Compacting just that range drops them.
type garbage struct {
	mu      sync.Mutex
	written int64           // bytes of records since the last reclaiming
	before  map[byte][]byte // for each kind of record, the end of the last range dropped
	cleared bool            // all keys have been dropped

	inherited sync.Once // looks for what an earlier process, or the sender of a snapshot, left behind
}

// note is for garbage that no other goroutine has yet.
func (g *garbage) note(save *machine.Save) {
	for i := range save.Mutations {
		switch m := &save.Mutations[i]; {
		case m.Space != machine.Records:
			g.cleared = g.cleared || m.Ranged
		case !m.Ranged:
			g.written += int64(len(m.Value))
		case len(m.Key) > 0 && len(m.End) > 0 && m.Key[0] == m.End[0]:
			g.dropBefore(m.End)
		}
	}
}

func (g *garbage) dropBefore(end []byte) {
	if g.before == nil {
		g.before = map[byte][]byte{}
	}
	g.before[end[0]] = end
}

// add takes the garbage of saves that Pebble now has.
func (g *garbage) add(later *garbage) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.written += later.written
	g.cleared = g.cleared || later.cleared
	for _, end := range later.before {
		g.dropBefore(end)
	}
}

// take returns what has been dropped, once so many bytes have been written.
func (g *garbage) take(bytes int64) (before map[byte][]byte) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.written >= bytes {
		before, g.before, g.written = g.before, nil, 0
	}
	return before
}

func (g *garbage) takeCleared() (cleared bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	cleared, g.cleared = g.cleared, false
	return cleared
}

// reclaim has a goroutine of its own, as it may wait behind other compactions.
func (s *Store) reclaim() {
	for clock.Sleep(s.ctx, choreInterval) {
		if err := s.reclaimOnce(); s.ctx.Err() == nil {
			s.must(err)
		}
	}
}

func (s *Store) reclaimOnce() (err error) {
	state := s.acquireView().state
	defer state.release()
	for kind, end := range state.garbage.take(s.logRetention() / 4) {
		if lower, upper := bounds(machine.Records, []byte{kind}, end); len(upper) > len(lower) {
			err = errors.Join(err, s.compact(state.db, lower, upper))
		}
	}
	isCleared := state.garbage.takeCleared()
	state.garbage.inherited.Do(func() {
		has, failure := state.hasClearedKeys()
		isCleared, err = isCleared || has, errors.Join(err, failure)
	})
	if isCleared {
		err = errors.Join(err, s.reclaimCleared(state))
	}
	return err
}

// hasClearedKeys reports whether a file still has a deletion of all keys. Pebble keeps that for as long as it hides any.
func (d *stateDB) hasClearedKeys() (bool, error) {
	lower, upper := bounds(machine.Data, nil, nil)
	levels, err := d.db.SSTables(pebble.WithKeyRangeFilter(lower, upper))
	return slices.ContainsFunc(slices.Concat(levels...), func(file pebble.SSTableInfo) bool {
		return file.Smallest.Kind() == pebble.InternalKeyKindRangeDelete && bytes.Equal(file.Smallest.UserKey, lower)
	}), err
}

// reclaimCleared keeps cleared keys out of snapshots and backups. Pebble drops their files by itself,
// but not those of the first level. That is small, so this rewrites nothing if there is much more.
func (s *Store) reclaimCleared(state *stateDB) error {
	if s.Room() != machine.Ample { // A sweep does it then.
		return nil
	}
	if err := state.db.Flush(); err != nil {
		return err
	}
	clock.Sleep(s.ctx, choreInterval) // for Pebble to do its part
	lower, upper := bounds(machine.Data, nil, nil)
	levels, err := state.db.SSTables(pebble.WithKeyRangeFilter(lower, upper))
	var size int64
	for _, file := range slices.Concat(levels...) {
		size += int64(file.Size)
	}
	if err != nil || size > 2*int64(s.options.easyDepth())*s.options.layerSize() {
		return err
	}
	return s.compact(state.db, lower, upper)
}
