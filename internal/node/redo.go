package node

import (
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/store"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

func (n *node) newMachine(s *store.Store) *kv.Machine {
	return kv.NewMachineWithin(s, kv.TokenRoom{Memory: n.memory.tokens, Scratch: n.scratchFile})
}

// redo is a store.Options' Redo. The node goes on with the same machine, which may have taken seconds to load.
func (n *node) redo(s *store.Store, from, to *wire.Checkpoint) error {
	m := n.newMachine(s)
	if err := redoWith(m, s, from, to); err != nil {
		return err
	}
	n.redone = m
	return nil
}

func redoWith(m *kv.Machine, s *store.Store, from, to *wire.Checkpoint) error {
	return replica.Redo(from, to, s, m, func(save *machine.Save) error { return s.SaveState([]*machine.Save{save}) })
}
