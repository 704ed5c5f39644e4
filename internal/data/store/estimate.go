package store

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/perchdb/perch/internal/machine"
)

const (
	// Keys are counted one by one if their files are no larger than this. Most of them may still be in write buffers.
	maxWalkedBytes = 32 << 20

	// A sample is of so many short walks, which read about as much in all.
	sampleWalks = 16

	// An estimate is reused for this many times as long as it took, and for maxEstimateAge at most.
	estimateReuse  = 100
	maxEstimateAge = 10 * time.Second
)

// estimates are the latest results of EstimateKeys, by space and prefix.
type estimates struct {
	mu     sync.Mutex
	latest map[string]estimate
}

type estimate struct {
	keys  int64
	until time.Time
}

// CountInMemory returns how many keys have been put, if all of them are in memory.
func (s *Store) CountInMemory() (keys int64, isKnown bool) {
	v := s.view.Load()
	warm := v.warm.Load()
	keys = v.table.Count()
	return keys, warm && !v.table.Evicted() && s.share.IsWhole()
}

// EstimateKeys returns about how many saved keys of a space lie in [from, to). Callers use only a few ranges, each with its own start.
// Its cost does not grow with their number. Any goroutine may call it, but for the protocol's loop.
//
// Beyond that size it goes by the files' own counts. It misses new keys that lie among old ones,
// and counts deleted ones, until compactions have carried the changes down. Those are usually about a tenth.
// Where the files overlap much more than that, it walks a sample to see how often a key is repeated.
func (s *Store) EstimateKeys(space machine.Space, from, to []byte) int64 {
	lower, upper := bounds(space, from, to)
	all := &s.estimates
	all.mu.Lock()
	defer all.mu.Unlock()
	start := time.Now()
	if e := all.latest[string(lower)]; start.Before(e.until) {
		return e.keys
	}
	state := s.acquireView().state
	defer state.release()
	keys, err := state.estimateKeys(lower, upper)
	s.must(err)
	if all.latest == nil {
		all.latest = map[string]estimate{}
	}
	all.latest[string(lower)] = estimate{keys, time.Now().Add(min(estimateReuse*time.Since(start), maxEstimateAge))}
	return keys
}

func (d *stateDB) estimateKeys(lower, upper []byte) (keys int64, err error) {
	levels, err := d.db.SSTables(pebble.WithKeyRangeFilter(lower, upper))
	if err != nil {
		return 0, err
	}
	var size uint64
	for i := range levels {
		levels[i] = slices.DeleteFunc(levels[i], func(file pebble.SSTableInfo) bool {
			return bytes.Compare(file.Smallest.UserKey, lower) < 0 || bytes.Compare(file.Largest.UserKey, upper) > 0
		})
		for _, file := range levels[i] {
			size += file.Size
		}
	}
	if size > maxWalkedBytes {
		return d.estimateFromFiles(levels, lower, upper)
	}
	// Write buffers, and files that reach beyond the range, may hold more.
	left := 8 * maxWalkedBytes
	err = scan(d.db, lower, upper, func(key, value []byte) bool {
		keys++
		left -= len(key) + len(value)
		return left > 0
	})
	return keys, err
}

func (d *stateDB) estimateFromFiles(levels [][]pebble.SSTableInfo, lower, upper []byte) (int64, error) {
	files := slices.Concat(levels...)
	var entries, deletions, size int64
	for _, file := range files {
		entries += int64(file.TableStats.NumEntries)
		deletions += int64(file.TableStats.NumDeletions)
		size += int64(file.Size)
	}
	least := countInFiles(levels)
	isUncounted := func(file pebble.SSTableInfo) bool { return file.TableStats.NumEntries == 0 } // Pebble counts some later.
	if entries <= least+least/2 || slices.ContainsFunc(files, isUncounted) {
		return least, nil
	}
	// One step of a walk passes over any number of deleted keys, and reads their old values.
	if deleted := deletions * (size / max(entries-deletions, 1)); deleted > maxWalkedBytes/sampleWalks {
		return least, nil
	}
	share, err := d.sampleLiveShare(files, lower, upper)
	return int64(share * float64(entries)), err
}

// sampleLiveShare returns about what share of the files' entries are the newest of a key that exists.
// It walks inwards from the ends of some files, which are the only keys of theirs that it knows.
func (d *stateDB) sampleLiveShare(files []pebble.SSTableInfo, lower, upper []byte) (float64, error) {
	const walks, keysPerWalk, bytesPerWalk = sampleWalks, 64, maxWalkedBytes / sampleWalks
	it, err := d.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper, OnlyReadGuaranteedDurable: true})
	if err != nil {
		return 0, err
	}
	var share float64
	for i := range walks {
		file := files[i*len(files)/walks]
		it.ResetStats()
		step := it.Next
		if i%2 == 0 {
			it.SeekGE(file.Smallest.UserKey)
		} else {
			it.SeekLT(successor(file.Largest.UserKey))
			step = it.Prev
		}
		keys := 0
		for ; it.Valid() && keys < keysPerWalk && (keys == 0 || it.Stats().InternalStats.ValueBytes < bytesPerWalk); step() {
			keys++
		}
		share += float64(keys) / float64(max(it.Stats().InternalStats.PointCount, 1)) / walks
	}
	return share, it.Close()
}

// countInFiles returns the larger of two counts that have no key twice: that of the fullest level,
// and that of the files with none below them.
func countInFiles(levels [][]pebble.SSTableInfo) int64 {
	var fullest, lowest int64
	var below []pebble.SSTableInfo // those counted as lowest, in order
	for number, level := range slices.Backward(levels) {
		var inLevel int64
		for _, file := range level {
			keys := int64(file.TableStats.NumEntries - file.TableStats.NumDeletions)
			inLevel += keys
			at := sort.Search(len(below), func(i int) bool { return bytes.Compare(below[i].Largest.UserKey, file.Smallest.UserKey) >= 0 })
			if at == len(below) || bytes.Compare(file.Largest.UserKey, below[at].Smallest.UserKey) < 0 {
				below = slices.Insert(below, at, file)
				lowest += keys
			}
		}
		if number > 0 { // The first level's files overlap each other.
			fullest = max(fullest, inLevel)
		}
	}
	return max(fullest, lowest)
}
