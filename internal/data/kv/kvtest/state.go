// Package kvtest holds a machine.State in plain memory, for tests and the
// simulator.
package kvtest

import (
	"bytes"
	"slices"
	"sync"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A State keeps what is visible apart from what is saved, as a node does. Put
// changes the first and Apply the second. It is safe for concurrent use.
type State struct {
	mu      sync.RWMutex
	visible map[string][]byte
	saved   [machine.Records + 1][]pair // each sorted by key
}

// The bytes of a pair never change, so clones share them.
type pair struct{ key, value []byte }

// NewState returns an empty State.
func NewState() *State { return &State{visible: map[string][]byte{}} }

// Get implements machine.State.
func (s *State) Get(dst, key []byte, _ uint64, limit int) ([]byte, bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	value, found := s.visible[string(key)]
	return append(dst, value[:min(len(value), limit)]...), found
}

// Put implements machine.State.
func (s *State) Put(_ wire.Slot, key []byte, _ uint64, value []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if value == nil {
		delete(s.visible, string(key))
	} else {
		s.visible[string(key)] = bytes.Clone(value)
	}
}

// Clear implements machine.State.
func (s *State) Clear(wire.Slot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	clear(s.visible)
}

// Scan implements machine.State. The visitor must not call the State.
func (s *State) Scan(space machine.Space, from, to []byte, visit func(key, value []byte) bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	start, end := span(s.saved[space], from, to)
	for _, p := range s.saved[space][start:end] {
		if !visit(p.key, p.value) {
			return
		}
	}
}

// Apply saves mutations.
func (s *State) Apply(mutations []machine.Mutation) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, m := range mutations {
		s.saved[m.Space] = apply(s.saved[m.Space], m)
	}
}

func apply(pairs []pair, m machine.Mutation) []pair {
	start, found := search(pairs, m.Key)
	end := start
	if m.Ranged {
		_, end = span(pairs, m.Key, m.End)
	} else if found {
		end++
	}
	if m.Ranged || m.Value == nil {
		return slices.Delete(pairs, start, end)
	}
	return slices.Replace(pairs, start, end, pair{bytes.Clone(m.Key), bytes.Clone(m.Value)})
}

// Clone returns a State with only what this one has saved: a snapshot, or what a
// restart would find.
func (s *State) Clone() *State {
	clone := NewState()
	clone.Install(s)
	return clone
}

// Forget drops every change that is visible but not saved, as a crash does.
func (s *State) Forget() { s.Install(s) }

// Install replaces everything with what another State has saved.
func (s *State) Install(from *State) {
	from.mu.RLock()
	data, records := slices.Clone(from.saved[machine.Data]), slices.Clone(from.saved[machine.Records])
	from.mu.RUnlock()

	s.mu.Lock()
	defer s.mu.Unlock()
	s.saved[machine.Data], s.saved[machine.Records] = data, records
	clear(s.visible)
	for _, p := range data {
		s.visible[string(p.key)] = p.value
	}
}

// SavesTheSameAs compares what two States have saved. Neither may be in use.
func (s *State) SavesTheSameAs(other *State) bool {
	same := func(a, b pair) bool { return bytes.Equal(a.key, b.key) && bytes.Equal(a.value, b.value) }
	return slices.EqualFunc(s.saved[:], other.saved[:], func(a, b []pair) bool { return slices.EqualFunc(a, b, same) })
}

func search(pairs []pair, key []byte) (int, bool) {
	return slices.BinarySearchFunc(pairs, key, func(p pair, key []byte) int { return bytes.Compare(p.key, key) })
}

func span(pairs []pair, from, to []byte) (start, end int) {
	start, _ = search(pairs, from)
	end = len(pairs)
	if to != nil {
		end, _ = search(pairs, to)
	}
	return start, max(start, end)
}
