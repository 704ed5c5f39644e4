package store

import (
	"context"
	"errors"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/clock"
)

var errNoRoomToAudit = errors.New("the disk is too full to keep old values for an audit")

type audit struct {
	slot wire.Slot
	hash uint64
}

// Audited is a replica.Config's Audited.
func (s *Store) Audited() (slot wire.Slot, hash uint64) {
	if a := s.audited.Load(); a != nil {
		return a.slot, a.hash
	}
	return 0, 0
}

// startAudit hashes the keys and values as they are saved now, in the background, and ends any earlier audit.
func (s *Store) startAudit() {
	if s.endAudit != nil {
		s.endAudit()
	}
	ctx, end := context.WithCancel(s.ctx)
	s.endAudit = end
	state := s.acquireView().state
	s.must(state.gatherer.flush())
	snapshot := state.db.NewSnapshot()
	slot := state.savedSlot()
	s.background.Go(func() {
		defer state.release()
		hasher := xxh3.New()
		from, to := bounds(machine.Data, nil, nil)
		rested := time.Now()
		err := s.eachChunk(ctx, snapshot, from, to, func(chunk []byte) error {
			if s.Room() != machine.Ample {
				return errNoRoomToAudit
			}
			_, err := hasher.Write(chunk)
			clock.Sleep(ctx, min(time.Since(rested), time.Second)) // It takes half of one processor at most.
			rested = time.Now()
			return err
		})
		if err == nil {
			s.audited.Store(&audit{slot, hasher.Sum64()})
		}
		s.must(snapshot.Close())
	})
}
