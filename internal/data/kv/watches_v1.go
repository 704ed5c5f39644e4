package kv

import (
	"encoding/binary"
	"slices"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Sweeping keeps ahead of new watches, and goes on when there are none, without ever taking long.
const (
	sweptPerAdd    = 2
	sweptPerChores = 8192
)

// watches is how the first release kept watches. No server writes its commands any more
// (a WATCH outside formWatch, and formWatching), but a log of that release must replay to the
// results that it had. New code belongs in watchTable.
//
// It knows, for each hash of a watched key, since when no such key has changed.
//
// WATCH is a command in the log, and replies with its slot. The transaction that
// follows carries that slot, and goes ahead only if the key has been watched without a
// break from then on. Any change breaks the watch, so a key that is created and deleted
// again is noticed, although neither it nor any other key has a version.
//
// A watch is forgotten with the tokens, once the horizon passes its last WATCH. On disk,
// each slot that set or broke any has a record that lists
//
//	+---------+----------+
//	| hash:64 | since:64 |   where since is zero for a break
//	+---------+----------+
type watches struct {
	byHash map[uint64]keyWatch

	// queue has every WATCH of a key that is not swept yet, in the order in which they ran.
	queue []hashWatch
}

type keyWatch struct{ since, last wire.Slot }

// hashWatch is a key that a client watches, and the slot of its WATCH.
type hashWatch struct {
	hash uint64
	slot wire.Slot
}

const watchedSize = 8 + 8

func (w hashWatch) appendTo(dst []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, w.hash), uint64(w.slot))
}

func eachWatched(list []byte, visit func(hashWatch)) {
	for b := range slices.Chunk(list, watchedSize) {
		visit(hashWatch{binary.BigEndian.Uint64(b), wire.Slot(binary.BigEndian.Uint64(b[8:]))})
	}
}

func loadWatches(state machine.State, horizon wire.Slot) (w watches) {
	w.byHash = map[uint64]keyWatch{}
	scanRecords(state, recordWatch, uint64(horizon)+1, func(slot uint64, list []byte) bool {
		eachWatched(list, func(event hashWatch) { w.apply(wire.Slot(slot), event) })
		return true
	})
	return w
}

// apply carries out one element of a slot's record.
func (w *watches) apply(slot wire.Slot, event hashWatch) {
	if event.slot == 0 {
		delete(w.byHash, event.hash)
		return
	}
	w.byHash[event.hash] = keyWatch{since: event.slot, last: slot}
	w.queue = append(w.queue, hashWatch{event.hash, slot})
}

// since returns the first slot of a key's unbroken watch, or zero if it has none.
func (w *watches) since(hash uint64, horizon wire.Slot) wire.Slot {
	if watch := w.byHash[hash]; watch.last > horizon {
		return watch.since
	}
	return 0
}

func (w *watches) clear() { w.byHash, w.queue = map[uint64]keyWatch{}, nil }

// sweep reclaims up to limit forgotten watches.
func (w *watches) sweep(horizon wire.Slot, limit int) {
	for ; limit > 0 && len(w.queue) > 0 && w.queue[0].slot <= horizon; limit-- {
		if oldest := w.queue[0]; w.byHash[oldest.hash].last == oldest.slot {
			delete(w.byHash, oldest.hash)
		}
		w.queue = w.queue[1:]
	}
}

func (w *watches) memory() int64 {
	const perEntry = 48
	return int64(perEntry*len(w.byHash) + watchedSize*len(w.queue))
}

func watch(c *call) error {
	o, w := c.op, &c.op.machine.watches
	w.sweep(o.machine.horizon, sweptPerAdd*len(c.hashes))
	for _, hash := range c.hashes {
		since := w.since(hash, o.horizon)
		if since == 0 {
			since = o.number
		}
		o.noteWatch(hashWatch{hash, since})
	}
	return c.replyInt(int64(o.number))
}

func (o *op) noteWatch(event hashWatch) {
	o.machine.watches.apply(o.number, event)
	o.watchRecord = event.appendTo(o.watchRecord)
}

func (o *op) breakWatch(hash uint64) {
	if o.machine.watches.since(hash, o.horizon) != 0 {
		o.noteWatch(hashWatch{hash: hash})
	}
}

// unchanged reports whether all the keys that the op depends on are as they were.
func (o *op) unchanged() bool {
	unchanged := true
	eachWatched(o.watched, func(w hashWatch) {
		since := o.machine.watches.since(w.hash, o.horizon)
		unchanged = unchanged && since != 0 && since <= w.slot
	})
	return unchanged
}
