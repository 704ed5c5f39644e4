package store

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/share"
)

// StageFirst stages, like a backup, the first state of a new cluster whose keys are spread from the start (R37).
// The save has only records.
func (s *Store) StageFirst(first *machine.Save, seed share.Seed) (_ *Staged, err error) {
	s.staging.mu.Lock()
	defer s.staging.mu.Unlock()
	st, err := s.beginStaging()
	if err != nil {
		return nil, err
	}
	if st.state, err = s.openState(st.generation, false); err != nil {
		return nil, err
	}
	if !s.share.IsWhole() {
		st.state.part = part{s.share, seed}
	}
	err = st.state.commit(pebble.NoSync, 0, func(batch *pebble.Batch) error { return st.state.mutateAll(batch, []*machine.Save{first}) })
	if err != nil {
		return nil, err
	}
	return st, st.finish(first.Checkpoint)
}
