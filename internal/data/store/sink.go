package store

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/perchdb/perch/internal/sys/clock"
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
		looked, err := s.sinkOnce()
		if s.ctx.Err() == nil {
			s.must(err)
		}
		// Small write buffers make many flushes, and many files to look through after each.
		const restFactor = 20
		clock.Sleep(s.ctx, restFactor*looked)
	}
}

// sinkOnce returns how long it took to find the files.
func (s *Store) sinkOnce() (looked time.Duration, err error) {
	state := s.acquireView().state
	defer state.release()
	start := time.Now()
	levels, err := state.db.SSTables()
	if err != nil {
		return 0, err
	}
	ranges := loneRanges(levels[0], slices.Concat(levels...))
	looked = time.Since(start)
	for _, r := range ranges {
		err = errors.Join(err, s.compact(state.db, r.Start, r.End))
	}
	return looked, err
}

// loneRanges returns the first and last keys of those files that overlap no other.
func loneRanges(files, all []pebble.SSTableInfo) (ranges []pebble.KeyRange) {
	for _, file := range files {
		first, last := file.Smallest.UserKey, file.Largest.UserKey
		overlaps := func(other pebble.SSTableInfo) bool {
			return other.FileNum != file.FileNum && bytes.Compare(other.Smallest.UserKey, last) <= 0 && bytes.Compare(first, other.Largest.UserKey) <= 0
		}
		// The checkpoint's files overlap the write buffer, which would be flushed for them.
		if bytes.Compare(first, last) < 0 && bytes.Compare(last, checkpointKey) < 0 && !slices.ContainsFunc(all, overlaps) {
			ranges = append(ranges, pebble.KeyRange{Start: first, End: last})
		}
	}
	return ranges
}
