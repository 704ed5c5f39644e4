package kv

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/perchdb/perch/internal/data/window"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/version"
)

// This file has the switch of R34. From that command on, whatever every node runs takes a spread key from the
// window or from its command's inputs, and never from the state. So a node need not store the key: see inputs.go.
//
//	formSpread | seed:64 | the most bytes for a half of the window:64
const (
	formSpread byte = 0x7a

	switchSize = numberSize + 8
)

// A half of the window takes a quarter of what tokens may have beyond windowReserve, within these bounds. Each tick states that
// memory for the smallest member. They decide results.
const (
	minWindowHalf = 4 << 20
	maxWindowHalf = 256 << 20
	windowReserve = 24 << 20 // Without it, the smallest node would pass its bound on memory.
)

func windowHalfFor(tokenMemory int64) int {
	return int(min(max((tokenMemory-windowReserve)/4, minWindowHalf), maxWindowHalf))
}

func (m *Machine) windowRoom() int { return windowHalfFor(m.ticks.memory) }

// loadWindow gives a half what it would have if this node were the smallest, and what the slot that fills it may add.
func (m *Machine) loadWindow() {
	m.window.Room = window.Room{Half: windowHalfFor(m.tokenRoom.Memory) + inputsPerTry, Scratch: m.tokenRoom.Scratch, CanSpare: m.tokenRoom.CanSpare}
	m.window.Load(m.state, m.windowRoom())
}

// SpreadCommand returns the command that switches spreading on. The caller draws the seed at random. If spreading
// is on already, the seed is ignored. windowHalf is zero, except in tests. Any goroutine may call it.
func (m *Machine) SpreadCommand(seed share.Seed, windowHalf int) ([]byte, error) {
	if m.Level() < version.Shares {
		return nil, fmt.Errorf("ERR shares need feature level %d, which `perch upgrade` switches on", version.Shares)
	}
	return binary.BigEndian.AppendUint64(appendNumber(nil, formSpread, uint64(seed)), uint64(windowHalf)), nil
}

// Spreading returns what the applier has reached. Any goroutine may call it.
func (m *Machine) Spreading() share.Spreading {
	if view := m.window.View(); view != nil {
		return view.Spreading
	}
	return share.Spreading{}
}

// WindowBytes returns about how much memory the window takes. Any goroutine may call it.
func (m *Machine) WindowBytes() int64 {
	if view := m.window.View(); view != nil {
		return int64(view.Size)
	}
	return 0
}

// SavedSpreading is Spreading for a saved state.
func SavedSpreading(state machine.Scanner) share.Spreading { return window.Saved(state) }

type spreadOp struct {
	inert
	machine *Machine
	seed    share.Seed
	limit   int
}

func (m *Machine) parseSpread(command []byte) staged {
	limit := min(binary.BigEndian.Uint64(command[numberSize:]), math.MaxInt32)
	return spreadOp{machine: m, seed: share.Seed(max(numberOf(command), 1)), limit: cmp.Or(int(limit), maxWindowHalf)}
}

func (o spreadOp) Run(wantReply bool) []byte {
	if o.machine.Level() < version.Shares {
		return unreadable{err: errUnreadable}.Run(wantReply) // as in an older build (R29)
	}
	return o.inert.Run(wantReply)
}

func (o spreadOp) Settle(changes []machine.Mutation) []machine.Mutation {
	m := o.machine
	if m.Level() < version.Shares {
		return changes
	}
	if !m.window.IsOn() { // Every node still has every key.
		for w := range m.watchTable.all() {
			m.noteDeadlines(w, share.IsSpread)
			changes = w.saveDeadlines(changes)
		}
	}
	m.window.Open(m.batch.slot, o.seed, m.StreamHash(), o.limit)
	return changes
}

// isSpread reports whether the applier must take a key from the window or an input.
func (m *Machine) isSpread(key []byte) bool { return m.window.IsOn() && share.IsSpread(key) }

// isForeign reports whether this node does not store a key.
func (m *Machine) isForeign(key []byte, hash uint64) bool {
	return m.partial != nil && !m.partial.Keeps(key, hash)
}

// getOwn reads this node's own copy of a key, from the disk if need be. It never waits for another node.
func (m *Machine) getOwn(dst, key []byte, hash uint64, limit int) (record []byte, found, known bool) {
	if m.isForeign(key, hash) {
		return m.partial.GetFromMemory(dst, key, hash, limit)
	}
	record, found = m.state.Get(dst, key, hash, limit)
	return record, found, true
}
