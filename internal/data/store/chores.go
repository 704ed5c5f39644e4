package store

import (
	"errors"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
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
			s.lookForContradicted()
		}
	}
}

func (s *Store) chores(now time.Time) error {
	if err := errors.Join(s.log.receipt.syncCount(), s.offers.expire(now), s.offers.giveWay(s.Room()), s.staging.expire(now)); err != nil {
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
	s.measureUse(state.db)
	return s.trimLog(durable)
}

// trimLog keeps the log that follows each snapshot on offer, for as long as the disk has room. Without that log the
// peer would need another snapshot. But one that never finishes must not fill the disk, and so take this node out as well.
func (s *Store) trimLog(durable wire.Slot) error {
	retention := s.logRetention()
	switch {
	case s.Room() == machine.Exhausted:
		retention = min(retention, s.space.headroom.Load()/compactionShare)
	case s.hasRoomToSpare():
		durable = min(durable, s.offers.oldest())
		durable = min(durable, s.lastUnkept())
	}
	return s.log.trim(min(durable, s.lastUnneeded()), retention)
}
