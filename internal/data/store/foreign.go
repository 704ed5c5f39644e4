package store

import (
	"fmt"
	"time"

	"github.com/perchdb/perch/internal/data/table"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// This file is the table's part in R35. A foreign key is one outside the store's share. The table has its changes
// like any other's, but a miss says nothing of it, and only package facts can fill that.

var _ machine.Borrower = (*Store)(nil)

func (v *view) isForeign(key []byte) bool { return !v.state.part.stores(key) }

func errForeign(key []byte) error {
	return fmt.Errorf("Get cannot wait for a keeper, and %q is outside this node's share", key)
}

// Seed implements machine.Borrower.
func (s *Store) Seed() share.Seed { return s.view.Load().state.part.seed }

// LastChange is for facts.Data.
func (s *Store) LastChange(hash uint64) wire.Slot {
	return max(wire.Slot(s.recent.Last(hash)), s.view.Load().base)
}

// Shelf implements machine.Borrower.
func (s *Store) Shelf() machine.Shelf {
	v := s.view.Load()
	return shelf{v, v.table.Ticket()}
}

// HoldingCost implements machine.Holder.
func (s *Store) HoldingCost(keys int) (bytes int64, isWelcome bool) {
	return s.view.Load().table.HoldingCost(keys)
}

// HoldKeys implements machine.Holder. A Clear or a snapshot ends what it does.
func (s *Store) HoldKeys(keys [][]byte, hashes []uint64, isFirm bool) machine.Hold {
	return s.view.Load().table.Hold(hashes, keys, isFirm)
}

type shelf struct {
	view   *view
	ticket table.Ticket
}

// Floor allows for a new table, whose ticket is zero although it has none of the earlier changes.
func (s shelf) Floor() wire.Slot { return max(wire.Slot(s.ticket), s.view.base) }

func (s shelf) Fill(key []byte, hash uint64, value []byte) bool {
	return s.view.table.Fill(s.ticket, hash, key, value)
}

// A fact is of no use once the table has unpinned a later slot. So unpinning trails the saves, to allow for a keeper
// that is a little behind, or far away. It trails by trailTime, or less if the changes would take a trailShare of the table.
const (
	trailTime  = time.Second
	trailShare = 16

	// An entry takes about this much beyond its key and value.
	entryOverhead = 24
)

// A trail is the latest saves. It is guarded by Store.unpinning.
type trail struct {
	saves []trailedSave // oldest first
	bytes int64
	end   wire.Slot // of the last that has left it
}

type trailedSave struct {
	slot  wire.Slot
	at    time.Time
	bytes int64
}

// noteTrail takes saves before they are filtered.
func (s *Store) noteTrail(saves []*machine.Save) {
	if s.share.IsWhole() || len(saves) == 0 {
		return
	}
	saved := trailedSave{slot: saves[len(saves)-1].Checkpoint.Slot, at: time.Now()}
	for _, save := range saves {
		for i := range save.Mutations {
			if m := &save.Mutations[i]; m.Space == machine.Data {
				saved.bytes += int64(len(m.Key) + len(m.Value) + entryOverhead)
			}
		}
	}
	s.unpinning.Lock()
	defer s.unpinning.Unlock()
	s.trail.saves = append(s.trail.saves, saved)
	s.trail.bytes += saved.bytes
}

// advance returns the slot through which the table may unpin.
func (t *trail) advance(tableSize int64) wire.Slot {
	for len(t.saves) > 0 && (t.bytes > tableSize/trailShare || time.Since(t.saves[0].at) >= trailTime) {
		t.end = t.saves[0].slot
		t.bytes -= t.saves[0].bytes
		t.saves = t.saves[1:]
	}
	return t.end
}
