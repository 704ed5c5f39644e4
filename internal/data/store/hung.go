package store

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/sys/clock"
)

// The disk has hung if one read outlasts so many checks. A pause of the process is only one check.
const (
	hungChecks        = 8
	hungCheckInterval = 250 * time.Millisecond
)

// A readWatch counts Pebble's reads in two shifts. New reads join one, while those of the other end.
type readWatch struct {
	shift   atomic.Int32
	reading [2]atomic.Int32
	checks  atomic.Int32 // since the last change of shifts
}

func (w *readWatch) begin() *atomic.Int32 {
	reading := &w.reading[w.shift.Load()]
	reading.Add(1)
	return reading
}

func (w *readWatch) check() {
	other := 1 - w.shift.Load()
	if w.reading[other].Load() > 0 {
		w.checks.Add(1)
		return
	}
	w.checks.Store(0)
	w.shift.Store(other)
}

func (s *Store) watchReads() {
	for clock.Sleep(s.ctx, hungCheckInterval) {
		s.reads.check()
	}
}

// IsHung reports whether some read of Pebble's has waited for the disk for about 2 s. Any goroutine may call it.
func (s *Store) IsHung() bool { return s.reads.checks.Load() >= hungChecks }

// watchedFS shows a readWatch the reads of sorted files.
type watchedFS struct {
	vfs.FS
	watch *readWatch
}

func (w watchedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	defer w.watch.begin().Add(-1)
	file, err := w.FS.Open(path, options...)
	if err != nil || !strings.HasSuffix(path, tableSuffix) {
		return file, err
	}
	return watchedFile{file, w.watch}, nil
}

func (w watchedFS) Unwrap() vfs.FS { return w.FS }

type watchedFile struct {
	vfs.File
	watch *readWatch
}

func (f watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	defer f.watch.begin().Add(-1)
	return f.File.ReadAt(p, offset)
}
