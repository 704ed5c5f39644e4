package store

import (
	"context"
	"errors"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/clock"
)

var errNoRoomToAudit = errors.New("the disk is too full to keep old values for an audit")

type audit struct {
	slot wire.Slot
	hash uint64
	sums *binSums // nil unless keys were spread by then
}

// binSums give the hash of any share, since they add up. So one pass of a voter serves every reader (R35).
type binSums struct {
	seed   share.Seed
	common uint64
	below  [share.Bins + 1]uint64 // once totalled, the sum of the bins before each
}

func (b *binSums) add(chunk []byte) {
	for key, value := range pairsOf(chunk) {
		key = key[1:]
		sum := &b.common
		if share.IsSpread(key) {
			sum = &b.below[int(b.seed.Bin(key))+1]
		}
		*sum += xxh3.HashSeed(value, xxh3.Hash(key))
	}
}

func (b *binSums) total() {
	for bin := range share.Bins {
		b.below[bin+1] += b.below[bin]
	}
}

func (b *binSums) of(part share.Share) uint64 {
	first, end := part.Bounds()
	return b.common + b.below[min(end, share.Bins)] - b.below[min(first, share.Bins)]
}

// Audited is a replica.Config's Audited.
func (s *Store) Audited(part share.Share) (slot wire.Slot, hash uint64) {
	switch a := s.audited.Load(); {
	case a == nil || !s.share.Contains(part):
	case part.IsWhole():
		return a.slot, a.hash
	case a.sums != nil:
		return a.slot, a.sums.of(part)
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
		var sums *binSums
		if seed := s.seedIn(snapshot); seed != 0 {
			sums = &binSums{seed: seed}
		}
		from, to := bounds(machine.Data, nil, nil)
		rested := time.Now()
		err := s.eachChunk(ctx, snapshot, from, to, func(chunk []byte) error {
			if s.Room() != machine.Ample {
				return errNoRoomToAudit
			}
			if sums != nil {
				sums.add(chunk)
			}
			_, err := hasher.Write(chunk)
			clock.Sleep(ctx, min(time.Since(rested), time.Second)) // It takes half of one processor at most.
			rested = time.Now()
			return err
		})
		if sums != nil {
			sums.total()
		}
		if err == nil {
			s.audited.Store(&audit{slot, hasher.Sum64(), sums})
		}
		s.must(snapshot.Close())
	})
}
