package gate

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// The simulator runs a node on one goroutine, so it cannot see the gate's races. Here the loop,
// the applier and each connection have their own, and every answer is checked against the log.

const (
	racedKeys  = "abcd"
	racedSlots = 4000
)

// A racedSlot sets each of its keys to its own number. Time is counted in slots: slot s happens at time s.
type racedSlot struct {
	letters  string
	unmarked bool // like a flush or a snapshot
	after    [len(racedKeys)]wire.Slot
}

type race struct {
	*Gate
	log      []racedSlot
	data     [len(racedKeys)]atomicSlot
	happened atomicSlot // the last slot that some node has released

	answered, waited atomic.Int64
}

func newRace(buckets int, dice *rand.Rand) *race {
	r := &race{log: make([]racedSlot, racedSlots+1)}
	r.Gate = New(r.now, buckets)
	r.Open(time.Hour, allKeys)
	for slot := 1; slot <= racedSlots; slot++ {
		s := &r.log[slot]
		*s = racedSlot{letters: someLetters(dice), unmarked: dice.IntN(50) == 0, after: r.log[slot-1].after}
		for _, letter := range s.letters {
			s.after[letter-'a'] = wire.Slot(slot)
		}
	}
	return r
}

func someLetters(dice *rand.Rand) string {
	letters := make([]byte, 1+dice.IntN(3))
	for i := range letters {
		letters[i] = racedKeys[dice.IntN(len(racedKeys))]
	}
	return string(letters)
}

// dawdle lets other goroutines in, even on one core.
func dawdle() {
	for rand.IntN(2) == 0 {
		runtime.Gosched()
	}
}

func (r *race) now() wire.Time { return wire.Time{Mono: time.Duration(r.happened.load())} }

// awaitApplied releases the log through a slot, and waits for the applier.
func (r *race) awaitApplied(slot wire.Slot) {
	r.happened.store(max(slot, r.happened.load()))
	for r.applied.load() < slot {
		runtime.Gosched()
	}
}

func (r *race) runLoop(dice *rand.Rand) {
	for slot := wire.Slot(1); slot <= racedSlots; slot++ {
		if r.log[slot].unmarked {
			r.Close()
			r.awaitApplied(slot)
			r.Open(time.Hour, allKeys)
			continue
		}
		keys := split(r.log[slot].letters + strings.Repeat("x", dice.IntN(pageEntries))) // so that pages are swept often
		stop := wire.Time{Mono: time.Duration(slot - min(slot, wire.Slot(dice.IntN(3)))), Wall: time.Hour}
		switch mark := r.Mark(slot, keys, Stamp{From: stop}); dice.IntN(20) {
		case 0:
			r.Expose(mark)
		case 1: // A new ballot proposes the slot before again.
			r.Mark(slot-1, split(r.log[slot-1].letters), Stamp{})
		case 2:
			r.Expire(r.now().Mono - 3)
		}
		dawdle()
		r.happened.store(max(r.happened.load(), slot-min(slot, wire.Slot(dice.IntN(12)))))
		r.awaitApplied(slot - min(slot, 16))
	}
	r.awaitApplied(racedSlots)
}

func (r *race) runApplier(stop *atomic.Bool) {
	for slot := wire.Slot(1); !stop.Load(); runtime.Gosched() {
		r.Resume()
		for ; slot <= r.happened.load(); slot++ {
			r.Start(slot)
			for _, letter := range r.log[slot].letters {
				r.data[letter-'a'].store(slot)
				r.Resume()
				dawdle()
			}
			r.Finish(slot)
		}
	}
}

// pipeline sends a few reads on a connection that has shown a prefix, and returns the prefix that it has shown then.
func (r *race) pipeline(t *testing.T, dice *rand.Rand, shown wire.Slot) wire.Slot {
	now := r.now()
	shown = max(shown, wire.Slot(now.Mono))
	var reads []string
	var tickets []Ticket
	for range 1 + dice.IntN(4) {
		letters := someLetters(dice)
		reads = append(reads, letters)
		tickets = append(tickets, r.Ticket(now, split(letters)))
	}
	for i, letters := range reads {
		seen, answered := r.read(tickets[i], letters)
		if !answered {
			break
		}
		shown = max(shown, slices.Max(seen))
		for j, letter := range letters {
			if want := r.log[shown].after[letter-'a']; seen[j] != want {
				t.Errorf("a read of %s saw %v, but slot %d had happened, and %c was then %d", letters, seen, shown, letter, want)
			}
		}
		r.answered.Add(1)
		if tickets[i].slot != 0 {
			r.waited.Add(1)
		}
	}
	return shown
}

func (r *race) read(ticket Ticket, letters string) (seen []wire.Slot, answered bool) {
	seen = make([]wire.Slot, len(letters))
	done := make(chan bool, 1)
	r.Hold(ticket, split(letters), blind(func() {
		for i, letter := range letters {
			seen[i] = r.data[letter-'a'].load()
			dawdle()
		}
	}), func(answered bool) { done <- answered })
	return seen, <-done // This hangs if a held read is never resumed.
}

func (r *race) run(t *testing.T, dice *rand.Rand) {
	var stop atomic.Bool
	var applier, connections sync.WaitGroup
	applier.Go(func() { r.runApplier(&stop) })
	for range 6 {
		dice := rand.New(rand.NewPCG(dice.Uint64(), 0))
		connections.Go(func() {
			for shown := wire.Slot(0); shown < racedSlots && !t.Failed(); runtime.Gosched() {
				shown = r.pipeline(t, dice, shown)
			}
		})
	}
	r.runLoop(dice)
	connections.Wait()
	stop.Store(true)
	applier.Wait()
}

func TestConcurrentReadsAreNeitherTornNorStale(t *testing.T) {
	const enough = 2000
	var answered, waited int64
	for seed := uint64(0); !t.Failed() && (seed < 6 || waited < enough); seed++ {
		dice := rand.New(rand.NewPCG(seed, 0))
		r := newRace([]int{1, 4, 1024}[seed%3], dice)
		r.run(t, dice)
		answered += r.answered.Load()
		waited += r.waited.Load()
	}
	t.Logf("%d reads were answered, %d of them after a wait", answered, waited)
}
