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
	if v := parseRecord(ch.record); v.kindForPops() != blocking.Other {
		m.waiters.Note(ch.key, v.kindForPops(), v.poppable())
	}
}

// Poppable returns what a key holds on this node, and its size if that is a list or a sorted set. It may be stale.
func Poppable(state machine.State, key []byte) (_ blocking.Kind, size int) {
	record, _ := state.Get(nil, key, gate.Hash(key), maxRecordHeader+tree.SmallSize)
	v := parseRecord(record)
	return v.kindForPops(), v.poppable()
}

func (v value) kindForPops() blocking.Kind {
	switch kind := v.kind &^ flagLarge; {
	case !v.exists():
		return blocking.Missing
	case kind == typeList:
		return blocking.List
	case kind == typeSortedSet:
		return blocking.SortedSet
	}
	return blocking.Other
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
