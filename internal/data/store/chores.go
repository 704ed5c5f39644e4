package store

import (
	"errors"
	"time"

	"github.com/perchdb/perch/internal/machine"
)

// choreInterval is how far the state on disk may trail after a power loss.
const choreInterval = 500 * time.Millisecond

func (s *Store) runChores() {
	ticker := time.NewTicker(choreInterval)
	defer ticker.Stop()
	for {
		select {
		case <-s.ctx.Done():
			return
		case now := <-ticker.C:
			s.must(s.chores(now))
			s.must(s.noteVoters(s.view.Load().state.latest.Load()))
			s.lookForAside(s.SetAside())
		}
	}
}

func (s *Store) chores(now time.Time) error {
	if err := errors.Join(s.offers.expire(now), s.staging.expire(now)); err != nil {
		return err
	}
	state := s.acquireView().state
	defer state.release()
	if err := state.gatherer.review(); err != nil {
		return err
	}
	durable, err := state.sync()
	if err != nil {
		return err
	}
	s.space.used.Store(int64(state.db.Metrics().DiskSpaceUsage()))
	s.space.logged.Store(int64(s.log.db.Metrics().DiskSpaceUsage()))
	retention := s.logRetention()
	if s.Room() == machine.Exhausted {
		return s.log.trim(durable, min(retention, s.space.headroom.Load()/compactionShare))
	}
	// A peer that is taking a snapshot will need the log from there on, but one
	// that never finishes must not fill the disk, and so take this node out as well.
	const snapshotGrace, reserve = 16, 3
	if usage, err := s.folder.fs.GetDiskUsage(s.folder.dir); err == nil && usage.AvailBytes < uint64(reserve*retention) {
		return s.log.trim(durable, retention)
	}
	if err := s.log.trim(min(durable, s.offers.oldest()), retention); err != nil {
		return err
	}
	return s.log.trim(durable, snapshotGrace*retention)
}
