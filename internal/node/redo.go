package node

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/store"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

func (n *node) newMachine(s *store.Store) *kv.Machine {
	return kv.NewMachineWithin(s, kv.TokenRoom{Memory: n.memory.tokens, Scratch: n.scratchFile, CanSpare: s.CanSpare})
}

// redo is a store.Options' Redo. The node goes on with the same machine, which may have taken seconds to load.
func (n *node) redo(s *store.Store, from, to *wire.Checkpoint) error {
	m := n.newMachine(s)
	if err := redoWith(m, s, s, from, to); err != nil {
		return err
	}
	n.redone = m
	return nil
}

func redoWith(m *kv.Machine, s *store.Store, log machine.Archive, from, to *wire.Checkpoint) error {
	load := func(ops []machine.Op) { loadSideBySide(m, ops) }
	return replica.Redo(from, to, log, m, load, func(save *machine.Save) error { return s.SaveState([]*machine.Save{save}) })
}

// loadSideBySide brings the keys that some ops will read into memory. A start has none there, and
// to read those of two million writes one at a time would take minutes.
func loadSideBySide(m *kv.Machine, ops []machine.Op) {
	const readers = 64
	type wanted struct {
		key     []byte
		hash    uint64
		isWhole bool
	}
	var keys []wanted
	var loads []machine.Load
	for _, op := range ops {
		if op == nil {
			continue
		}
		loads = op.AppendLoads(loads[:0])
		for _, load := range slices.DeleteFunc(loads, func(l machine.Load) bool { return l.ForReply }) {
			for i, key := range load.Keys {
				keys = append(keys, wanted{key, load.Hashes[i], load.Values})
			}
		}
	}
	var taken atomic.Int64
	var reading sync.WaitGroup
	for range min(readers, len(keys)) {
		reading.Go(func() {
			var buffer []byte
			for i := taken.Add(1); i <= int64(len(keys)); i = taken.Add(1) {
				k := keys[i-1]
				buffer = m.Fetch(buffer[:0], k.key, k.hash, k.isWhole)
			}
		})
	}
	reading.Wait()
}
