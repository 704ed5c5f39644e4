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
// them, so neither has them loaded, nor has inputs for them (R34). The WATCH has, and notes their deadlines. Those hold until a key changes.

// noteDeadlines looks up some keys of a WATCH.
func (m *Machine) noteDeadlines(w *heldWatch, isWanted func(key []byte) bool) {
	for i, k := range w.keys {
		key := []byte(k.key)
		if !isWanted(key) {
			continue
		}
		deadline := m.passedDeadline(key, gate.Hash(key), math.MaxInt64)
		if w.deadlines == nil && deadline != 0 {
			w.deadlines = make([]int64, len(w.keys))
		}
		if w.deadlines != nil {
			w.deadlines[i] = deadline
		}
	}
}

// recallWatchedDeadlines is for a machine that has been loaded. Only those of spread keys are saved.
func (m *Machine) recallWatchedDeadlines() {
	for w := range m.watchTable.all() {
		m.noteDeadlines(w, func(key []byte) bool { return !m.isSpread(key) })
	}
}

// saveDeadlines is for a WATCH that runs while spreading is on, or is held when that is switched on.
func (w *heldWatch) saveDeadlines(changes []machine.Mutation) []machine.Mutation {
	var value []byte
	for i, deadline := range w.deadlines {
		if !share.IsSpread([]byte(w.keys[i].key)) {
			deadline = 0
		}
		w.savesDeadlines = w.savesDeadlines || deadline != 0
		value = binary.BigEndian.AppendUint64(value, uint64(deadline))
	}
	if !w.savesDeadlines {
		return changes
	}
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
	if w.deadlines == nil {
		return 0
	}
	if now := max(o.clock, o.guessedTime()); now == 0 || w.deadlines[i] > now {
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
