package gate

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// A plainMark is what the gate is told of a mark, for a search that goes through them all.
type plainMark struct {
	*Mark
	slot    wire.Slot
	letters string
	stamp   Stamp
}

func (m *plainMark) holds(letter string, n *node, known wire.Ceiling) bool {
	from := m.stamp.From
	if m.stamp.TrueStop != 0 {
		from.Mono = min(from.Mono, known.MayReach(m.stamp.TrueStop))
	}
	inEffect := m.slot <= n.started.load() || n.now.Mono >= from.Mono || n.now.Wall >= from.Wall
	return inEffect && strings.Contains(m.letters, letter)
}

// Stamps come in any order, ballots go over slots again, and the wall clock steps back.
func TestTicketsMatchAPlainSearch(t *testing.T) {
	for _, buckets := range []int{1, 2, 1024} {
		n, dice := newNode(buckets), rand.New(rand.NewPCG(1, uint64(buckets)))
		n.Open(time.Hour, allKeys)
		upTo := func(limit time.Duration) time.Duration { return time.Duration(dice.Int64N(int64(limit))) }
		letter := func() string { return string("aaaabbc"[dice.IntN(7)]) }
		var marks []*plainMark
		var received wire.Slot
		for range 20_000 {
			n.now = wire.Time{Mono: n.now.Mono + upTo(ms), Wall: n.now.Wall + upTo(3*ms) - ms}
			known := wire.Ceiling{At: n.now.Mono, Latest: n.now.Wall + upTo(10*ms)}
			n.KnowTrueTime(known)
			applied := n.applied.load()
			switch roll := dice.IntN(100); {
			case roll < 52 || received == applied:
				received++
				m := &plainMark{slot: received, letters: letter() + letter()}
				m.stamp.From = wire.Time{Mono: n.now.Mono + upTo(time.Second), Wall: n.now.Wall + upTo(time.Second)}
				m.stamp.TrueStop = []time.Duration{0, n.now.Wall + upTo(time.Second)}[dice.IntN(2)]
				m.Mark = n.Mark(m.slot, split(m.letters), m.stamp)
				marks = append(marks, m)
			case roll < 53:
				received -= wire.Slot(dice.IntN(int(received - applied)))
			case roll < 54:
				m := marks[dice.IntN(len(marks))]
				n.Expose(m.Mark)
				m.stamp = Stamp{}
			case n.started.load() == applied:
				n.Start(applied + 1)
			default:
				n.Finish(applied + 1)
				marks = slices.DeleteFunc(marks, func(m *plainMark) bool { return m.slot == applied+1 })
			}
			key, want := letter(), wire.Slot(0)
			for _, m := range marks {
				if m.holds(key, n, known) {
					want = max(want, m.slot)
				}
			}
			if got := n.ticket(key).slot; got != want {
				t.Fatalf("with %d buckets, a read of %s waits for slot %d, want %d", buckets, key, got, want)
			}
		}
	}
}

func TestAPageStaysUntilItsHighestSlotIsApplied(t *testing.T) {
	n := newNode(1)
	n.mark(2, "a")
	n.write(strings.Repeat("x", 4*pageEntries))
	n.mark(3, "x")
	n.want(t, Held, "a")
}

func TestMarksAreFreedOnceTheirSlotsAreApplied(t *testing.T) {
	n := newNode(1024)
	const slots = 100 * pageEntries
	for slot := range wire.Slot(slots) {
		n.mark(slot+1, "a")
	}
	n.apply(slots)
	n.Expire(0)
	if pages := len(n.index.queue.Load().pages); pages > 2 {
		t.Errorf("%d pages are left after a burst", pages)
	}
	for range slots {
		n.write("a")
	}
	if pages := len(n.index.queue.Load().pages); pages > 2 {
		t.Errorf("%d pages are left under steady writes", pages)
	}
}

// A flood on one key once left a tail whose overwriting stopped the protocol's loop for minutes.
func TestOverwritingALongTailTakesLinearTime(t *testing.T) {
	const tail = 500_000
	const patience = 30 * time.Second // a hundred times what it takes, and a fraction of what it took
	for _, over := range []string{"a", "b"} {
		n, start := newNode(1024), time.Now()
		for slot := range wire.Slot(tail) {
			n.mark(slot+1, "a")
		}
		for slot := range wire.Slot(tail) {
			n.mark(slot+1, []string{"a", over}[slot%2]) // Every other write is the same as before.
			if time.Since(start) > patience {
				t.Fatalf("only %d slots of %d were overwritten in %v", slot, tail, patience)
			}
		}
		for slot := range wire.Slot(tail) {
			n.want(t, Held, over)
			n.apply(slot + 1)
		}
		n.want(t, Answered, "a", "b")
	}
}

// Entries that a search must not reach are spoilt, so that it would find them in effect.
func TestASearchPassesOverMostMarksOfAHotKey(t *testing.T) {
	n := newNode(1)
	var middle *Mark
	for slot := range wire.Slot(1000) {
		if m := n.stamp(slot+1, "a", n.later()); slot == 300 {
			middle = m
		}
	}
	middle.stamp = Stamp{}
	n.want(t, Answered, "a")
	n.index.queue.Load().entry(middle.first).id = n.id([]byte("b"))
	n.want(t, Answered, "b")
}

func TestAKeyThatASlotNamesManyTimesIsMarkedOnce(t *testing.T) {
	n := newNode(1024)
	n.mark(1, strings.Repeat("ab", 10_000))
	id, q := n.id([]byte("a")), n.index.queue.Load()
	if e := q.entry(q.find(id, head(n.index.bucket(id).Load()).newest(), q.swept)); e.older != 0 {
		t.Error("one slot left several marks on a key")
	}
	n.want(t, Held, "a", "b")
	n.apply(1)
	n.want(t, Answered, "a", "b", "ab")
}

// flood keeps 80,000 of a million keys marked, as 275,000 writes a second do. Each call of step marks one more slot, and applies one.
func flood(keysInSlot int) (n *node, keys [][]byte, step func()) {
	n = newNode(1 << 18)
	for i := range 1_000_000 {
		keys = append(keys, fmt.Appendf(nil, "ent:%016d", i))
	}
	inFlight, slot := 80_000/keysInSlot, 0
	step = func() {
		slot++
		n.Mark(wire.Slot(slot), keys[slot*keysInSlot%len(keys):][:keysInSlot], Stamp{From: n.later()})
		n.apply(wire.Slot(max(slot-inFlight, 0)))
	}
	for range 3 * inFlight {
		step()
	}
	return n, keys, step
}

func BenchmarkMarkAndApply(b *testing.B) {
	for _, keysInSlot := range []int{1, 250} {
		b.Run(fmt.Sprint(keysInSlot, " keys a slot"), func(b *testing.B) {
			_, _, step := flood(keysInSlot)
			for b.Loop() {
				step()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*keysInSlot), "ns/key")
		})
	}
}

func BenchmarkReadInAFlood(b *testing.B) {
	n, keys, _ := flood(250)
	for i := 0; b.Loop(); i++ {
		n.Try(n.now, keys[i%len(keys):][:1], NoLook)
	}
}

// BenchmarkHotKey has 100 reads to each write of one key, which has 250 writes in
// flight and 60 of them in effect. It includes resuming the reads.
func BenchmarkHotKey(b *testing.B) {
	n, keys := newNode(1024), split("a")
	for i := 0; b.Loop(); i++ {
		if slot := i/100 + 1; i%100 == 0 {
			n.now = wire.Time{Mono: n.now.Mono + ms, Wall: n.now.Wall + ms}
			n.Open(n.now.Mono+leaseEnd, allKeys)
			n.stamp(wire.Slot(slot), "a", From(n.now, n.now.Wall+190*ms, 500*ms))
			n.apply(wire.Slot(max(slot-250, 0)))
			n.Resume()
		}
		if n.Try(n.now, keys, NoLook) == Held {
			n.Hold(n.Ticket(n.now, keys), keys, NoLook, func(bool) {})
		}
	}
}
