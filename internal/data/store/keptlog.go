package store

import (
	"context"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// KeepLogAfter stops the entries after a slot from being trimmed, while twice the headroom is free.
// The rest of the disk is for clients' writes. Any goroutine may call it.
func (s *Store) KeepLogAfter(slot wire.Slot) { s.keptAfter.Store(&slot) }

// MayDropKeptLog reports whether the disk is so full that KeepLogAfter will soon have no effect, or has none.
func (s *Store) MayDropKeptLog() bool { return s.space.free.Load() < 4*s.space.headroom.Load() }

// lastUnkept returns the last slot that KeepLogAfter lets go.
func (s *Store) lastUnkept() wire.Slot {
	if s.space.free.Load() < 2*s.space.headroom.Load() {
		return noSlot
	}
	if slot := s.keptAfter.Load(); slot != nil {
		return *slot
	}
	if s.options.KeepsLog {
		return 0
	}
	return noSlot
}

// lastUnneeded returns the last slot that other nodes' keys do not rest on (R37). No want of room overrides that.
func (s *Store) lastUnneeded() wire.Slot {
	switch needed := s.needed.Load(); {
	case needed == nil && !s.share.IsWhole():
		return 0
	case needed == nil || *needed == 0:
		return noSlot
	default:
		return *needed - 1
	}
}

// ReadLog is Entries for a goroutine that may outlive the store.
func (s *Store) ReadLog(ctx context.Context, from wire.Slot, limit int) (entries []wire.Entry, err error) {
	err = s.transfer(ctx, nil, func(context.Context) (err error) {
		entries, _, err = s.log.read(from, limit)
		s.must(err)
		return nil
	})
	return entries, err
}
