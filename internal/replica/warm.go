package replica

import "github.com/perchdb/perch/internal/protocol/wire"

// warmKeys is about how many keys have their memory fetched together.
const warmKeys = 48

// warmth gathers the keys of slots that are about to be worked on.
//
// A write is handled three times, tens of milliseconds apart, so each time all that
// belongs to it has left the processor's caches. Those misses are most of the loop's
// work. Taken one write at a time they add up; taken for many at once they overlap.
type warmth struct {
	released wire.Slot // through which the slots have been warmed to run

	parsed []*slot
	keys   [][]byte
	hashes []uint64
}

// gather takes the keys of the first few slots, and returns the last of those.
func (w *warmth) gather(slots []*slot) (last wire.Slot) {
	clear(w.keys)
	w.keys, w.hashes = w.keys[:0], w.hashes[:0]
	for _, s := range slots[:min(len(slots), warmKeys)] {
		w.keys, w.hashes = append(w.keys, s.footprint.Keys...), append(w.hashes, s.footprint.Hashes...)
		if last = s.number; len(w.keys) >= warmKeys {
			break
		}
	}
	return last
}

// parseAll parses commands that are about to be received. The result is valid until
// the next call.
func (r *Replica) parseAll(count int, command func(i int) []byte) []*slot {
	w := &r.warmth
	clear(w.parsed)
	w.parsed = w.parsed[:0]
	for i := range count {
		s := r.parse(command(i))
		w.parsed = append(w.parsed, s)
	}
	return w.parsed
}

// warmToRun comes before a slot is carried out.
func (r *Replica) warmToRun(number wire.Slot) {
	if w := &r.warmth; number > w.released {
		w.released = w.gather(r.slots[number-r.settled.slot-1:])
		if r.cfg.Hints != nil {
			r.cfg.Hints.Prefetch(w.keys, w.hashes)
		}
	}
}
