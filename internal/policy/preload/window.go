package preload

import (
	"slices"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// maxAhead covers 150,000 keys a second for a write's whole latency, and fits in a small node's table.
const maxAhead = 48 << 10

// A window bounds the keys that are loaded for slots which have yet to run.
//
// A node that catches up receives seconds of the log at once. If it loaded all their keys, the later
// ones would push the earlier out of memory. Its applier would then read those again, one at a time,
// which may be slower than the log grows. So loads beyond the window wait until the applier is nearer.
type window struct {
	begun   []begun // in the order of their slots, as is waiting
	keys    int     // in those
	waiting []waiting
}

type begun struct {
	slot wire.Slot
	keys int
}

type waiting struct {
	slot wire.Slot
	load machine.Load
}

// forgetFrom is for a slot that has arrived. It replaces any that was there, and the log may now end with it.
func (w *window) forgetFrom(slot wire.Slot) {
	for n := len(w.begun); n > 0 && w.begun[n-1].slot >= slot; n-- {
		w.keys -= w.begun[n-1].keys
		w.begun = w.begun[:n-1]
	}
	for n := len(w.waiting); n > 0 && w.waiting[n-1].slot >= slot; n-- {
		w.waiting = slices.Delete(w.waiting, n-1, n)
	}
}

// start is Loaders.Start, unless the load has to wait.
func (w *window) start(loaders machine.Loaders, slot wire.Slot, load machine.Load) (_ machine.Loading, onDisk int) {
	switch {
	case load.Requested: // Its origin paces those.
		return loaders.Start(load)
	case w.keys < maxAhead && len(w.waiting) == 0:
		return w.begin(loaders, slot, load)
	}
	load.Keys = slices.Clone(load.Keys)
	load.Hashes = slices.Clone(load.Hashes)
	w.waiting = append(w.waiting, waiting{slot, load})
	return nil, 0
}

func (w *window) begin(loaders machine.Loaders, slot wire.Slot, load machine.Load) (_ machine.Loading, onDisk int) {
	loading, onDisk := loaders.Start(load)
	if onDisk > 0 {
		w.begun = append(w.begun, begun{slot, onDisk})
		w.keys += onDisk
	}
	return loading, onDisk
}

func (w *window) advance(loaders machine.Loaders, applied wire.Slot) {
	for len(w.begun) > 0 && w.begun[0].slot <= applied {
		w.keys -= w.begun[0].keys
		w.begun = w.begun[1:]
	}
	for len(w.waiting) > 0 && w.keys < maxAhead {
		if next := w.waiting[0]; next.slot > applied {
			w.begin(loaders, next.slot, next.load)
		}
		w.waiting[0] = waiting{}
		w.waiting = w.waiting[1:]
	}
}
