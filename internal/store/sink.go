package store

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// sink moves each newly flushed file that overlaps no other out of the first level.
//
// The stream's files are such, and those of a sorted import. Pebble moves a file without
// rewriting it only if it takes it alone. Left to itself it lets gigabytes of these
// gather, and then copies them all in one compaction, which needs that much free space.
func (s *Store) sink() {
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.flushed:
		}
		if err := s.sinkOnce(); s.ctx.Err() == nil {
			s.must(err)
		}
	}
}

func (s *Store) sinkOnce() error {
	state := s.acquireView().state
	defer state.release()
	levels, err := state.db.SSTables()
	if err != nil {
		return err
	}
	all := slices.Concat(levels...)
	for _, file := range levels[0] {
		first, last := file.Smallest.UserKey, file.Largest.UserKey
		overlaps := func(other pebble.SSTableInfo) bool {
			return other.FileNum != file.FileNum && bytes.Compare(other.Smallest.UserKey, last) <= 0 && bytes.Compare(first, other.Largest.UserKey) <= 0
		}
		// The checkpoint's files overlap the write buffer, which would be flushed for them.
		if bytes.Compare(first, last) < 0 && bytes.Compare(last, checkpointKey) < 0 && !slices.ContainsFunc(all, overlaps) {
			err = errors.Join(err, state.db.Compact(s.ctx, first, last, false))
		}
	}
	return err
}
