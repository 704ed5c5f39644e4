// Package window holds the newest value of each spread key that has changed lately (R34).
//
// It is part of the replicated state: every node has the same window after the same slot, whatever it stores.
// A write's origin reads a Mark, and then the old values that the write needs. When the write runs:
//
//   - If the window has the key, that is its value.
//   - If not, and the window Covers the mark, the key has not changed since. So what the origin read is still its value.
//
// The window has two halves. When the newer is full, the older is dropped, and the window's start moves up:
//
//	      start            boundary                now
//	--------|----- older ------|------ newer -------|
//
// So a mark lasts for at least as long as the cluster takes to write one half.
//
//	window.go   the rules
//	half.go     one half in memory
//	saved.go    the records on disk
//	spill.go    what a node has no memory for
//	view.go     what an origin may know
package window

import (
	"cmp"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/cpu"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/cpucache"
)

// A Mark names the spread keys' values after a slot that changed the window. Its digest covers every change since the
// switch. So the mark of a node that ran another log, or got other results, is covered by no other node's window.
type Mark struct {
	Slot   wire.Slot
	Digest uint32
}

// A Window belongs to the applier, except for View. The zero Window is off.
type Window struct {
	Room Room

	header
	older, newer *half // nil while it is off
	digest       uint64

	// What the running slot has done.
	open       []byte   // its entries
	openBulky  []string // the keys of those that are tagBulky
	isRestated bool     // it has changed the header
	dropsFrom  uint64   // the first half that it has dropped, or zero

	burst cpucache.Burst
	hints *hints

	_    cpu.CacheLinePad
	view atomic.Pointer[View]
	_    cpu.CacheLinePad
}

// A header is the part of the state that seldom changes.
type header struct {
	share.Spreading
	Boundary uint64 // the older half's last slot
	Limit    uint64 // on the size of a half

	// Halves are numbered. While the newer's number is at most WholeThrough, none has been
	// dropped since a FLUSHALL. So the window then has every spread key that exists.
	Number, WholeThrough uint64
}

// IsOn reports whether the switch has run.
func (w *Window) IsOn() bool { return w.newer != nil }

// Open is the switch. base stands for the state before it. If the window is on already, only the limit changes.
func (w *Window) Open(slot wire.Slot, seed share.Seed, base uint64, limit int) {
	w.Limit, w.isRestated = uint64(limit), true
	if !w.IsOn() {
		w.Seed, w.Since, w.digest, w.hints = seed, uint64(slot), base, new(hints)
		w.restart(slot)
	}
}

// Flush is for a command that deletes every key.
func (w *Window) Flush(slot wire.Slot) {
	if w.IsOn() {
		w.dropsFrom = cmp.Or(w.dropsFrom, w.Number-1)
		w.restart(slot)
		w.WholeThrough = w.Number + 1
	}
}

func (w *Window) restart(slot wire.Slot) {
	w.Start, w.Boundary = uint64(slot), uint64(slot)
	w.Number += 2
	w.older.drop()
	w.newer.drop()
	w.older, w.newer = new(half), new(half)
	w.open, w.openBulky, w.isRestated = w.open[:0], nil, true
}

// Find returns a key's record, which is empty if the key is absent. It is valid until the slot ends, and must not be changed.
func (w *Window) Find(key []byte, hash uint64) (record []byte, isKnown bool) {
	if record, isKnown = w.newer.find(key, hash); !isKnown {
		record, isKnown = w.older.find(key, hash)
	}
	return record, isKnown || w.Number <= w.WholeThrough
}

// Covers reports whether the window has every change since a mark.
func (w *Window) Covers(mark Mark) bool { return w.newer.hasMark(mark) || w.older.hasMark(mark) }

// WarmIndex starts to fetch what a Put of some keys touches first, and a Find of some others.
func (w *Window) WarmIndex(written, read []uint64) {
	for _, hash := range written {
		w.newer.indexOf(hash).Warm(&w.burst, hash)
	}
	for _, hash := range read {
		w.older.indexOf(hash).Warm(&w.burst, hash)
	}
	w.burst.Fetch()
}

// WarmEntries comes a while later, and asks for the entries that those Puts will replace, and those Finds read.
func (w *Window) WarmEntries(written, read []uint64) {
	const usualKey, usualEntry = 32, 96
	for _, hash := range written {
		w.newer.warmEntry(&w.burst, hash, usualKey)
	}
	for _, hash := range read {
		w.older.warmEntry(&w.burst, hash, usualEntry)
	}
	w.burst.Fetch()
}

// Put copies a key's new record, which is empty if the key was deleted.
func (w *Window) Put(key []byte, hash uint64, record []byte) {
	start := len(w.open)
	w.open = appendEntry(w.open, key, record)
	w.newer.add(w.open[start:], hash)
	if len(record) >= Bulky {
		w.openBulky = append(w.openBulky, w.newer.setBulky(key, record))
	}
	if len(record) >= minHinted {
		w.hints.note(w.salt(), key, hash, len(record))
	}
}

// Keep is Put for a key's present record, so that origins can leave that out of their next commands.
func (w *Window) Keep(key []byte, hash uint64, record []byte) {
	if _, isKept := w.newer.find(key, hash); !isKept {
		w.Put(key, hash, record)
	}
	w.hints.note(w.salt(), key, hash, len(record))
}

// Seal ends a slot, and appends what must be saved for it. room bounds a half, and must be the same on every node.
func (w *Window) Seal(changes []machine.Mutation, slot wire.Slot, room int, buffers Buffers) []machine.Mutation {
	if len(w.open) == 0 && !w.isRestated {
		return changes
	}
	w.digest = xxh3.HashSeed(w.open, w.digest^uint64(slot))
	w.newer.mark(slot, w.digest)
	changes = w.saveSlot(changes, slot, buffers)
	if w.newer.size >= w.halfSize(room) {
		w.dropsFrom, w.isRestated = cmp.Or(w.dropsFrom, w.Number-1), true
		w.Start, w.Boundary = w.Boundary, uint64(slot)
		w.Number++
		w.older, w.newer = w.newer, w.older.successor(w.newer.held())
	}
	w.newer.fit(w.Room)
	w.publish(slot, room)
	return w.saveHeader(changes)
}

func (w *Window) halfSize(room int) int { return min(int(w.Limit), room) }
