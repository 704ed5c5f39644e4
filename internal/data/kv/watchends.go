package kv

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/share"
)

// A watched key whose time has run out counts as changed. An EXEC does not name such keys, and an heir cannot even know
// them, so neither has inputs for them (R34). The WATCH has, and notes their deadlines. Those hold until a key changes.

// noteDeadlines is for a WATCH that has just run, or one that is held when spreading is switched on.
func (m *Machine) noteDeadlines(changes []machine.Mutation, w *heldWatch) []machine.Mutation {
	deadlines := make([]int64, len(w.keys))
	var value []byte
	for i, k := range w.keys {
		if key := []byte(k.key); share.IsSpread(key) {
			deadlines[i] = m.passedDeadline(key, gate.Hash(key), math.MaxInt64)
		}
		value = binary.BigEndian.AppendUint64(value, uint64(deadlines[i]))
	}
	if !slices.ContainsFunc(deadlines, func(deadline int64) bool { return deadline != 0 }) {
		return changes
	}
	w.deadlines = deadlines
	return append(changes, w.deadlinesRecord(value))
}

func (w *heldWatch) deadlinesRecord(value []byte) machine.Mutation {
	return machine.Mutation{Space: machine.Records, Key: appendNumber(nil, recordWatchEnds, uint64(w.slot)), Value: value}
}

func loadWatchedDeadlines(state machine.Scanner) map[uint64][]int64 {
	bySlot := map[uint64][]int64{}
	scanRecords(state, recordWatchEnds, 0, func(slot uint64, value []byte) bool {
		for deadline := range slices.Chunk(value, 8) {
			bySlot[slot] = append(bySlot[slot], int64(binary.BigEndian.Uint64(deadline)))
		}
		return true
	})
	return bySlot
}

// passedWatchedDeadline is passedDeadline for the i-th key of a WATCH, which has not changed since.
func (o *op) passedWatchedDeadline(w *heldWatch, i int) int64 {
	key, now := []byte(w.keys[i].key), max(o.clock, o.guessedTime())
	switch {
	case !o.machine.isSpread(key):
		return o.machine.passedDeadline(key, gate.Hash(key), now)
	case w.deadlines == nil || w.deadlines[i] > now:
		return 0
	}
	return w.deadlines[i]
}

// all visits the WATCHes that are held, in an order that every node shares.
func (t *watchTable) all() iter.Seq[*heldWatch] {
	return func(yield func(*heldWatch) bool) {
		for e := t.byAge.Front(); e != nil; e = e.Next() {
			for _, w := range e.Value.(*heldList).watches {
				if !yield(w) {
					return
				}
			}
		}
	}
}
