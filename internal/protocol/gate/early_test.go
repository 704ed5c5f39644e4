package gate

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/perchdb/perch/internal/protocol/wire"
)

func TestEarlyMarksEndInAnyOrder(t *testing.T) {
	for _, order := range []string{"abc", "bac", "cba", "bca"} {
		n := newNode(1)
		marks := map[rune]*Early{}
		for _, key := range "abc" {
			marks[key] = n.MarkEarly(split(string(key)+string(key)), Stamp{})
		}
		for i, key := range order {
			for _, standing := range order[i:] {
				n.want(t, Held, string(standing))
			}
			n.Place(marks[key], 1)
			n.TidyEarly()
			n.want(t, Answered, order[:i+1], "d")
		}
	}
}

func TestAnEarlyMarkIsIgnoredUntilItsStopTime(t *testing.T) {
	n := newNode(1)
	n.MarkEarly(split("a"), Stamp{From: n.later()})
	n.MarkEarly(split("b"), Stamp{})
	placed := n.MarkEarly(split("c"), Stamp{From: n.later()})
	n.want(t, Held, "b")
	n.Place(placed, 1)
	n.TidyEarly()
	n.want(t, Held, "b")
	n.want(t, Answered, "a")
	n.now = n.later()
	n.want(t, Held, "a")
}

func TestATicketFollowsItsWritesIntoTheirSlots(t *testing.T) {
	n := newNode(1)
	first, second := n.MarkEarly(split("a"), Stamp{}), n.MarkEarly(split("a"), Stamp{})
	answered := false
	n.Hold(n.Ticket(n.now, split("a")), split("a"), NoLook, func(ok bool) { answered = ok })
	n.mark(1, "a")
	n.Place(second, 1)
	n.apply(1)
	n.mark(2, "a")
	n.Place(first, 2)
	n.mark(3, "a")
	n.Resume()
	if answered {
		t.Fatal("the read has passed a write")
	}
	n.apply(2)
	if !answered {
		t.Error("the read waits for a write that came after it")
	}
}

// The key always has a mark in effect that is not applied: first an early one, and then its slot's.
func TestNoReadSlipsBetweenAnEarlyMarkAndItsSlot(t *testing.T) {
	n := newNode(1)
	var announced atomicSlot
	var ended atomic.Bool
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for keys := split("a"); !ended.Load(); {
				slot := announced.load()
				awaited := n.Ticket(n.now, keys).awaited()
				if max(awaited, n.applied.load()) < slot {
					t.Errorf("a read missed slot %d", slot)
					return
				}
			}
		})
	}
	for slot := wire.Slot(1); slot < 50_000; slot++ {
		early := n.MarkEarly(split("ba"), Stamp{})
		announced.store(slot)
		n.apply(slot - 1)
		n.mark(slot, "ba")
		n.Place(early, slot)
		n.TidyEarly()
	}
	ended.Store(true)
	readers.Wait()
}
