package store

import (
	"time"

	"github.com/perchdb/perch/internal/sys/clock"
)

// Behind says that the disk is not keeping up with the write buffers or compactions. Saves do not wait
// yet, but soon will at this rate, and then for seconds at a time.
func (s *Store) Behind() bool { return s.behind.Load() }

func (s *Store) watchBuffers() {
	const interval = 100 * time.Millisecond
	for batches := uint64(0); clock.Beat(s.ctx, interval); {
		if last := s.log.last.Load(); last != batches || s.behind.Load() {
			batches = last
			s.behind.Store(s.buffersAreFilling())
		}
	}
}

// buffersAreFilling allows each database one buffer that fills and one that is flushed.
func (s *Store) buffersAreFilling() bool {
	state := s.acquireView().state
	defer state.release()
	return state.depth() > s.options.easyDepth() ||
		state.db.Metrics().MemTable.Size >= uint64(3*s.options.memtableSize()) ||
		s.log.db.Metrics().MemTable.Size >= uint64(3*s.options.logMemtableSize())
}
