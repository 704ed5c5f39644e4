package apply

import (
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/batch"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/cpucache"
)

// warmKeys is how many keys begin to be fetched together.
const warmKeys = 16

// A slot's own memory is asked for so many slots before its keys are read.
const slotsAhead = 1

// No keys are fetched from beyond so many slots.
const warmSlots = 48

// A lone command, such as an expiry, has this many fetched. It runs without a break in which to fetch more.
const loneWarmKeys = 512

// warmth fetches the memory of the keys whose commands are about to run.
//
// Each key costs a few misses of the processor's caches. Taken one command at a time they
// add up; asked for ahead, they overlap each other and the commands before them.
type warmth struct {
	// The next key to fetch is this one of that slot.
	slot wire.Slot
	key  int

	fetched wire.Slot // the last whose own memory has been asked for
	ahead   int       // about how many keys are fetched and not yet used

	keys   [][]byte
	hashes []uint64
	sizes  []uint16
}

// prepare comes before each command. slots begins with its slot.
func (w *warmth) prepare(slots []*Slot, hints machine.Hints) {
	first := slots[0].Number
	if w.slot < first {
		w.slot = first
		w.key = 0
		w.ahead = 0
	}
	for more := hints != nil; more && w.ahead < warmKeys; {
		more = w.advance(slots, hints)
	}
}

// advance begins the next group of keys, and reports whether any are not yet ready.
func (w *warmth) advance(slots []*Slot, hints machine.Hints) (more bool) {
	next, room := int(w.slot-slots[0].Number), warmKeys
	if next < len(slots) && slots[next].Commands == 1 {
		room = min(max(len(slots[next].Footprint.Keys), room), loneWarmKeys)
	}
	for i := next; i < min(len(slots), warmSlots) && len(w.keys) < room; i++ {
		w.fetchSlots(slots[i:min(i+slotsAhead+1, len(slots))])
		w.gather(slots[i], room)
	}
	ready, more := hints.PrefetchPuts(w.keys, w.hashes, w.sizes)
	w.ahead = max(w.ahead, 0) + ready
	clear(w.keys)
	w.keys = w.keys[:0]
	w.hashes = w.hashes[:0]
	w.sizes = w.sizes[:0]
	return more
}

// fetchSlots asks for what the slots themselves hold. They were received a round trip ago, on another core.
func (w *warmth) fetchSlots(slots []*Slot) {
	for _, s := range slots {
		if s.Number <= w.fetched {
			continue
		}
		if w.fetched = s.Number; len(s.Command) <= batch.MaxBytes {
			cpucache.Fetch(s.Footprint.Keys)
			cpucache.Fetch(s.Footprint.Hashes)
			cpucache.Fetch(s.Footprint.Sizes)
			cpucache.Fetch(s.Command)
		}
	}
}

// gather takes the next keys of one slot, as far as there is room.
func (w *warmth) gather(s *Slot, room int) {
	f, from := &s.Footprint, w.key
	if op, ok := s.Op.(machine.Warmer); ok && from == 0 {
		op.Warm()
	}
	w.key = min(from+room-len(w.keys), len(f.Keys))
	w.keys = append(w.keys, f.Keys[from:w.key]...)
	w.hashes = append(w.hashes, f.Hashes[from:w.key]...)
	if f.Sizes != nil {
		w.sizes = append(w.sizes, f.Sizes[from:w.key]...)
	} else {
		w.sizes = append(w.sizes, make([]uint16, w.key-from)...)
	}
	if w.key == len(f.Keys) {
		w.slot++
		w.key = 0
	}
}

func (w *warmth) use(keys int) { w.ahead -= keys }
