package store

import (
	"github.com/perchdb/perch/internal/peer/codec"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// redoKey, in the log, holds a checkpoint that the state had taken, but not yet synced.
//
// A crash may lose millions of gathered writes. The protocol could choose them all again, but it
// would hold them in memory meanwhile, and after a power cut everywhere it would send them between
// regions. The note says that they had been applied here, so a start can redo them alone, a few at
// a time. It rides on a sync that the log makes anyway, later than that of the entries that it covers.
var redoKey = []byte("redo")

// aimBoot moves the checkpoint of Boot on to the one that redo will reach.
func (s *Store) aimBoot() error {
	if s.options.Redo == nil || s.boot.Checkpoint == nil {
		return nil
	}
	noted, err := readRecord(s.log.db, redoKey, codec.ParseCheckpoint)
	if slotOf(noted) > s.boot.Checkpoint.Slot {
		s.boot.Checkpoint = noted
	}
	return err
}

// redo brings the state up to the checkpoint of Boot, if this build can read all of that.
func (s *Store) redo() error {
	// R29. This is no damage, so it must not be diagnosed: the data would be set aside.
	if err := version.Build.CheckSaved("the data folder", s.boot.Checkpoint, s.boot.Entries); err != nil {
		return err
	}
	state := s.view.Load().state
	from, to := state.latest.Load(), s.boot.Checkpoint
	if from == to {
		return nil
	}
	s.options.Log.Info("redoing the last writes from the log", "slots", to.Slot-from.Slot)
	if err := s.options.Redo(s, from, to); err != nil {
		return s.folder.diagnose(err)
	}
	s.boot.Checkpoint = state.latest.Load()
	if s.boot.Checkpoint.Changes != to.Changes {
		s.options.Log.Error("the last writes had other results than before the crash: check this machine's memory and disk", "slot", to.Slot)
	}
	return nil
}

// unsynced returns the latest checkpoint if a crash could lose it, and otherwise nil.
func (d *stateDB) unsynced() *wire.Checkpoint {
	if latest := d.latest.Load(); latest != d.synced.Load() {
		return latest
	}
	return nil
}
