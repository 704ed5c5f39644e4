package window

import (
	"encoding/binary"
	"slices"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Record is the first byte of the window's keys in machine.Records:
//
//	Record | 0:64                        ->  the header
//	Record | half:64 | byKey  | key      ->  a bulky record
//	Record | half:64 | bySlot | slot:64  ->  digest:64 | the slot's entries
const Record byte = 'W'

const (
	byKey byte = iota
	bySlot

	prefixSize = 1 + 8
)

// Buffers returns an empty buffer with some room, which lasts until the running slot is saved.
type Buffers func(size int) []byte

func appendPrefix(dst []byte, half uint64) []byte {
	return binary.BigEndian.AppendUint64(append(dst, Record), half)
}

func (w *Window) saveSlot(changes []machine.Mutation, slot wire.Slot, buffers Buffers) []machine.Mutation {
	slices.Sort(w.openBulky)
	for _, key := range slices.Compact(w.openBulky) {
		name := append(appendPrefix(buffers(prefixSize+1+len(key)), w.Number), byKey)
		changes = append(changes, machine.Mutation{Space: machine.Records, Key: append(name, key...), Value: w.newer.bulky[key]})
	}
	name := binary.BigEndian.AppendUint64(append(appendPrefix(buffers(prefixSize+1+8), w.Number), bySlot), uint64(slot))
	value := append(binary.BigEndian.AppendUint64(buffers(8+len(w.open)), w.digest), w.open...)
	if w.open, w.openBulky = w.open[:0], nil; cap(w.open) > 1<<blockBits {
		w.open = nil
	}
	return append(changes, machine.Mutation{Space: machine.Records, Key: name, Value: value})
}

func (w *Window) saveHeader(changes []machine.Mutation) []machine.Mutation {
	if w.dropsFrom != 0 {
		changes = append(changes, machine.Mutation{Space: machine.Records, Ranged: true, Key: appendPrefix(nil, w.dropsFrom), End: appendPrefix(nil, w.Number-1)})
	}
	if w.isRestated {
		value, _ := binary.Append(nil, binary.BigEndian, &w.header) // All its fields have fixed sizes.
		changes = append(changes, machine.Mutation{Space: machine.Records, Key: appendPrefix(nil, 0), Value: value})
	}
	w.dropsFrom, w.isRestated = 0, false
	return changes
}

func loadHeader(state machine.Scanner) (h header) {
	state.Scan(machine.Records, appendPrefix(nil, 0), appendPrefix(nil, 1), func(_, value []byte) bool {
		_, _ = binary.Decode(value, binary.BigEndian, &h) // saveHeader wrote it.
		return false
	})
	return h
}

// Saved returns the spreading of a saved state.
func Saved(state machine.Scanner) share.Spreading { return loadHeader(state).Spreading }

// Load replaces the window with the one that a state has saved. room is as for Seal.
func (w *Window) Load(state machine.Scanner, room int) {
	w.older.drop()
	w.newer.drop()
	w.header, w.older, w.newer = loadHeader(state), nil, nil
	w.open, w.openBulky, w.isRestated, w.dropsFrom = nil, nil, false, 0
	if !w.Spreading.IsOn() {
		w.view.Store(nil)
		return
	}
	w.hints = new(hints)
	var last wire.Slot
	w.older = w.loadHalf(state, w.Number-1, &last)
	w.newer = w.loadHalf(state, w.Number, &last)
	w.publish(last, room)
}

// loadHalf moves last on to the half's last slot, if it has any.
func (w *Window) loadHalf(state machine.Scanner, number uint64, last *wire.Slot) *half {
	h := new(half)
	state.Scan(machine.Records, appendPrefix(nil, number), appendPrefix(nil, number+1), func(name, value []byte) bool {
		defer h.fit(w.Room)
		if name[prefixSize] == byKey {
			h.setBulky(name[prefixSize+1:], value)
			return true
		}
		w.digest = binary.BigEndian.Uint64(value)
		*last = wire.Slot(binary.BigEndian.Uint64(name[prefixSize+1:]))
		h.mark(*last, w.digest)
		for entries := value[8:]; len(entries) > 0; {
			key, _, rest := cutEntry(entries)
			h.add(entries[:len(entries)-len(rest)], gate.Hash(key))
			entries = rest
		}
		return true
	})
	return h
}
