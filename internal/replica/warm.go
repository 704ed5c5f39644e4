package replica

import (
	"github.com/perchdb/perch/internal/sys/prefetch"
	"github.com/perchdb/perch/internal/wire"
)

const (
	// warmKeys is about how many keys have their memory fetched together.
	warmKeys = 32

	// warmBytes is how much of a command is fetched. The processor foresees the rest.
	warmBytes = 256
)

// Hints is told of keys before they are needed. Nothing that it does or leaves
// undone can change an answer.
type Hints interface {
	// Expect says that a command which reads the keys will run in a round trip or so.
	// If they are only on disk, that is time enough to load them away from the loop.
	Expect(keys [][]byte, hashes []uint64)

	// InMemory guesses that reading the keys will not wait for the disk.
	InMemory(keys [][]byte, hashes []uint64) bool

	// Prefetch says that the keys are about to be used.
	Prefetch(keys [][]byte, hashes []uint64)
}

// warmth gathers the keys of slots that are about to be worked on.
//
// A write is handled three times, tens of milliseconds apart, so each time all that
// belongs to it has left the processor's caches. Those misses are most of the loop's
// work. Taken one write at a time they add up; taken for many at once they overlap.
type warmth struct {
	chosen, released wire.Slot // through which the slots have been warmed for each step

	parsed []*slot
	keys   [][]byte
	hashes []uint64
	ties   []uint64
}

// warmFrom takes the keys of a few slots from the given one on, and returns those slots. Each pass
// asks for the memory that the next one needs.
func (r *Replica) warmFrom(first wire.Slot) []*slot {
	w := &r.warmth
	slots := r.slots[first-r.settled.slot-1:]
	slots = slots[:min(len(slots), warmKeys)]
	for i, s := range slots {
		number := first + wire.Slot(i)
		prefetch.Object(s)
		prefetch.Object(r.log.At(number))
		r.tracker.WarmSlot(number)
	}
	for _, s := range slots {
		if s.op != nil {
			s.op.Prefetch()
			prefetch.Object(s.mark)
			prefetch.Bytes(r.log.At(s.number).Command, warmBytes)
		}
	}
	clear(w.keys)
	w.keys = w.keys[:0]
	w.hashes = w.hashes[:0]
	w.ties = w.ties[:0]
	for i, s := range slots {
		w.keys = append(w.keys, s.footprint.Keys...)
		w.hashes = append(w.hashes, s.footprint.Hashes...)
		w.ties = append(w.ties, s.footprint.Ties...)
		if len(w.keys) >= warmKeys {
			slots = slots[:i+1]
			break
		}
	}
	r.tracker.Warm(w.hashes)
	r.tracker.Warm(w.ties)
	return slots
}

// parseAll parses commands that are about to be received. The result is valid until
// the next call.
func (r *Replica) parseAll(count int, command func(i int) []byte) []*slot {
	w := &r.warmth
	clear(w.parsed)
	w.parsed, w.hashes = w.parsed[:0], w.hashes[:0]
	for i := range count {
		s := r.parse(command(i))
		w.parsed, w.hashes = append(w.parsed, s), append(w.hashes, s.footprint.Hashes...)
		if r.cfg.Hints != nil && !s.footprint.Blind {
			r.cfg.Hints.Expect(s.footprint.Keys, s.footprint.Hashes)
		}
	}
	r.cfg.Gate.Warm(w.hashes)
	return w.parsed
}

// warmToChoose comes before a slot is handed to the tracker.
func (r *Replica) warmToChoose(number wire.Slot) {
	if w := &r.warmth; number > w.chosen {
		w.chosen = number + wire.Slot(len(r.warmFrom(number))) - 1
	}
}

// warmToRun comes before a slot is carried out. Most are, in log order.
func (r *Replica) warmToRun(number wire.Slot) {
	w := &r.warmth
	if number <= w.released {
		return
	}
	w.released = number + wire.Slot(len(r.warmFrom(number))) - 1
	r.cfg.Gate.Warm(w.hashes)
	if r.cfg.Hints != nil {
		r.cfg.Hints.Prefetch(w.keys, w.hashes)
	}
	r.cfg.Gate.WarmMarked(w.hashes)
}
