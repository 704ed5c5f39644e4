package store

import (
	"context"
	"errors"
	"slices"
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

	// known has the bins whose sums are there: the node's own, and those that keepers have added (R38).
	known []share.Span
	// copied has those of them that count as no source: they rest on a snapshot which no audit has confirmed,
	// or on a node that was not of this replica at the audit's slot, and that another voter may have counted.
	copied []share.Span

	keepers []wire.NodeID // this node's, at that slot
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

// overlap returns how many of some bins are in spans that lie apart.
func overlap(bins share.Span, spans []share.Span) (count int) {
	for _, span := range spans {
		count += span.Overlap(bins).Len()
	}
	return count
}

// Audited is a replica.Config's Audited.
func (s *Store) Audited(part share.Share) (slot wire.Slot, hash uint64) {
	switch a, bins := s.audited.Load(), part.Span(); {
	case a == nil || overlap(bins, a.known) < bins.Len():
	case a.sums != nil:
		return a.slot, a.sums.of(part)
	case part.IsWhole():
		return a.slot, a.hash
	}
	return 0, 0
}

// AuditRestsOnCopy is a replica.Config's RestsOnCopy.
func (s *Store) AuditRestsOnCopy(part share.Share) bool {
	a := s.audited.Load()
	return a != nil && overlap(part.Span(), a.copied) > 0
}

// Sums are what an audit has found in some bins.
type Sums struct {
	Slot   wire.Slot // zero if there are none
	Bins   share.Span
	Each   []uint64
	IsCopy bool // their node's state came by a snapshot, and no audit has confirmed it
}

// AuditedSums returns those of the latest audit, for bins of this node's own share.
func (s *Store) AuditedSums(bins share.Span) Sums {
	a := s.audited.Load()
	if a == nil || a.sums == nil || !s.share.Span().Contains(bins) {
		return Sums{}
	}
	sums := Sums{Slot: a.slot, Bins: bins}
	for bin := bins.First; bin < bins.End; bin++ {
		sums.Each = append(sums.Each, a.sums.below[bin+1]-a.sums.below[bin])
	}
	return sums
}

// WantsSums reports whether the latest audit lacks the sums of all these bins.
func (s *Store) WantsSums(bins share.Span) bool { return s.audited.Load().wants(bins) }

func (a *audit) wants(bins share.Span) bool {
	return a != nil && a.sums != nil && overlap(bins, a.known) == 0
}

// AddSums takes a keeper's sums, if they are of the latest audit and are wanted.
func (s *Store) AddSums(from wire.NodeID, more Sums) {
	old := s.audited.Load()
	if !old.wants(more.Bins) || more.Slot != old.slot || len(more.Each) != more.Bins.Len() || !share.Whole.Span().Contains(more.Bins) {
		return
	}
	a := *old
	a.sums, a.known = new(*old.sums), append(slices.Clip(old.known), more.Bins)
	if more.IsCopy || !slices.Contains(old.keepers, from) {
		a.copied = append(slices.Clip(old.copied), more.Bins)
	}
	var added uint64
	for bin := more.Bins.First; bin < share.Bins; bin++ {
		if bin < more.Bins.End {
			added += more.Each[bin-more.Bins.First]
		}
		a.sums.below[bin+1] += added
	}
	s.audited.CompareAndSwap(old, &a) // or another audit has ended meanwhile
}

// newAudit goes by the replicas as of the audit's checkpoint. All nodes agree on those, so each disk counts for one voter at most.
func (s *Store) newAudit(c *wire.Checkpoint) *audit {
	self := wire.NodeID(s.options.Node)
	a := &audit{slot: c.Slot, known: []share.Span{s.share.Span()}}
	for _, m := range c.Members {
		if m.Completes == self {
			a.keepers = append(a.keepers, m.Node)
		} else if m.Node == self && m.Completes != "" { // It may be promoted.
			a.copied = slices.Clone(a.known)
		}
	}
	return a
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
	result := s.newAudit(state.saved.Load())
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
			result.hash, result.sums = hasher.Sum64(), sums
			s.audited.Store(result)
		}
		s.must(snapshot.Close())
	})
}
