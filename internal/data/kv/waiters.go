package kv

import (
	"github.com/perchdb/perch/internal/data/blocking"
	"github.com/perchdb/perch/internal/data/tree"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
)

// Waiters returns the room in which this node's blocked pops wait. Any goroutine may use it.
func (m *Machine) Waiters() *blocking.Room { return &m.waiters }

// callWaiters must follow each change to the state.
func (m *Machine) callWaiters(ch *change) {
	if m.waiters.IsEmpty() {
		return
	}
	if v := parseRecord(ch.record); !v.exists() || isOrdered(v.kind&^flagLarge) {
		m.waiters.Note(ch.key, v.poppable())
	}
}

// Poppable returns the size that a list or a sorted set has on this node, and zero for any other key. It may be stale.
func Poppable(state machine.State, key []byte) int {
	record, _ := state.Get(nil, key, gate.Hash(key), maxRecordHeader+tree.SmallSize)
	return parseRecord(record).poppable()
}

func (v value) poppable() int {
	switch {
	case !isOrdered(v.kind &^ flagLarge):
		return 0
	case v.isLarge():
		return v.summary().orderLen
	}
	return countFields(v.payload)
}
