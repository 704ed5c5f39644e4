package sim

import (
	"reflect"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// checkRedo demands that the log alone could make up for the saves that a crash is about to lose.
// The process then starts without them, which is the harder case for the protocol.
func (s *store) checkRedo() {
	w, n, whole := s.process.world, s.process.node, s.disk
	kept := &Disk{steps: whole.steps[:whole.firm]}
	if kept.checkpointSlot() == whole.checkpointSlot() || n.forked {
		return
	}
	state := kept.state()
	var reached *wire.Checkpoint
	err := replica.Redo(kept.checkpoint(), whole.checkpoint(), whole, w.newMachine(state), func([]machine.Op) {}, func(save *machine.Save) error {
		state.Apply(save.Mutations)
		reached = save.Checkpoint
		return nil
	})
	switch {
	case err != nil:
		w.Failf("%s could not redo its last saves: %v", n, err)
	case !reflect.DeepEqual(reached, whole.checkpoint()):
		w.Failf("wrong answer: %s would redo its way to checkpoint %+v, and not %+v", n, reached, whole.checkpoint())
	case !state.SavesTheSameAs(whole.state()):
		w.Failf("wrong answer: %s would have other data if it redid slots %d to %d", n, kept.checkpointSlot()+1, reached.Slot)
	}
}

func (w *World) newMachine(state machine.State) *kv.Machine {
	m := kv.NewMachine(state)
	m.Once = w.options.Once
	return m
}
