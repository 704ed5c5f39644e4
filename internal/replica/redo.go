package replica

import (
	"fmt"

	"github.com/perchdb/perch/internal/data/migrate"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Redo takes a machine from its saved checkpoint to a later one that this node had issued before it crashed,
// and passes the results to save. Every slot between the two had been released, so Redo needs no peer.
// It shows load each stretch of ops before it runs them. Some of those are nil.
//
// The last checkpoint keeps the hash of the changes as Redo made them. If they differ from
// the first time, the node's peers notice (R21).
func Redo(from, to *wire.Checkpoint, log machine.Archive, m machine.Machine, load func([]machine.Op), save func(*machine.Save) error) error {
	reached := migrate.Checkpoint(from)
	saveStep := func(step *machine.Save) error {
		reached = step.Checkpoint
		reached.Ballot = to.Ballot
		if reached.Slot == to.Slot {
			changes := reached.Changes
			*reached = *to
			reached.Changes = changes
		}
		return save(step)
	}
	for reached.Slot < to.Slot {
		entries := log.Entries(reached.Slot+1, replayBytes/4)
		if len(entries) == 0 {
			return fmt.Errorf("the log lacks slot %d", reached.Slot+1)
		}
		entries = entries[:min(wire.Slot(len(entries)), to.Slot-reached.Slot)]
		ops := make([]machine.Op, len(entries))
		for i := range entries {
			if command := entries[i].Command; command != nil {
				ops[i] = m.Parse(command)
			}
		}
		load(ops)
		opOf := func(entry int) machine.Op { return ops[entry] }
		if err := replay(machine.Boot{Checkpoint: reached, Entries: entries}, m, opOf, saveStep); err != nil {
			return err
		}
	}
	return nil
}
