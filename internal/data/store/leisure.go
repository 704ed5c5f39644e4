package store

import (
	"math"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A set should be on the disk by the time that the next is this full.
	leisureShare = 0.8

	// A writer rests at most so many times as long as it has worked, and never longer than maxRest.
	maxRestFactor = 3
	maxRest       = 5 * time.Millisecond

	// Go may round a shorter sleep up to this.
	minRest = time.Millisecond
)

// leisure spreads the writing of the state's files over time, while saves are gathered.
//
// At 275,000 writes a second, a set fills in four seconds and takes one to write. Done at once, with the
// compaction that follows, that takes two of four cores, and the applier falls behind. So the writers
// of those files rest between pieces. How long follows from the last set: the faster they
// fill, the shorter the rests. There are none while anybody waits, or the store is behind.
type leisure struct {
	factor  atomic.Uint64 // the bits of a float64: rest over work
	waiters atomic.Int32
	rested  atomic.Int64 // nanoseconds, by the writers of sets

	// These belong to whoever writes a set.
	lastSeal time.Time
	lastWork time.Duration
}

// spread calls write, which writes a set that has just been sealed.
func (l *leisure) spread(write func()) {
	start, rested := time.Now(), l.rested.Load()
	factor := 0.0
	if l.lastWork > 0 {
		factor = leisureShare*float64(start.Sub(l.lastSeal))/float64(l.lastWork) - 1
	}
	l.setFactor(min(factor, maxRestFactor))
	write()
	l.lastSeal = start
	l.lastWork = time.Since(start) - time.Duration(l.rested.Load()-rested)
}

func (l *leisure) setFactor(factor float64) { l.factor.Store(math.Float64bits(max(factor, 0))) }

// hurry ends all rests until the function that it returns is called.
func (l *leisure) hurry() (end func()) {
	l.waiters.Add(1)
	return func() { l.waiters.Add(-1) }
}

func (l *leisure) restAfter(work time.Duration) time.Duration {
	if l.waiters.Load() > 0 {
		return 0
	}
	return min(time.Duration(float64(work)*math.Float64frombits(l.factor.Load())), maxRest)
}

// restingFS gives the writers of sorted files their rests.
type restingFS struct {
	vfs.FS
	store *Store
}

func (r restingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := r.FS.Create(name, category)
	isSet := strings.HasPrefix(r.PathBase(name), incomingPrefix)
	if err != nil || !isSet && category != compactionWrites {
		return file, err
	}
	return &restingFile{File: file, store: r.store, isSet: isSet, since: time.Now()}, nil
}

func (r restingFS) Unwrap() vfs.FS { return r.FS }

type restingFile struct {
	vfs.File
	store *Store
	isSet bool
	since time.Time // its writer has worked
}

func (f *restingFile) Write(p []byte) (int, error) {
	now := time.Now()
	rest := f.store.leisure.restAfter(now.Sub(f.since))
	if rest >= minRest && !f.store.Behind() {
		time.Sleep(rest)
		f.since = time.Now()
		if f.isSet {
			f.store.leisure.rested.Add(int64(f.since.Sub(now)))
		}
	}
	return f.File.Write(p)
}
