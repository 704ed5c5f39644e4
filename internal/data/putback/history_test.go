package putback

import (
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

func TestAFullHistoryForgetsItsOldestPopsAlikeInMemoryAndOnDisk(t *testing.T) {
	var h History
	disk := map[uint64][]byte{}
	const perSlot, slots = 1000, MaxEvents/1000 + 20
	for slot := uint64(1); slot <= slots; slot++ {
		for i := range uint64(perSlot) {
			h.Popped(slot*perSlot+i, Receipt(i))
		}
		disk[slot] = h.TakeRecord(slot)
		through := h.Forget(0)
		maps.DeleteFunc(disk, func(number uint64, _ []byte) bool { return number <= through })
		if len(h.events) > MaxEvents || len(h.pops) != len(h.events) {
			t.Fatalf("%d events of %d keys are kept", len(h.events), len(h.pops))
		}
	}
	if h.Judge(perSlot, 0, 0).MayRun || !h.Judge((slots-190)*perSlot, 0, 0).MayRun {
		t.Error("the wrong pops are forgotten")
	}
	var loaded History
	for _, number := range slices.Sorted(maps.Keys(disk)) {
		loaded.Load(number, disk[number])
	}
	if !reflect.DeepEqual(loaded.events, h.events) || !maps.Equal(loaded.pops, h.pops) {
		t.Error("a node that restarts would judge otherwise")
	}
}

// walk is the rule of feature level 4, whose verdicts and charges are frozen.
func (h *History) walk(key uint64, receipt Receipt, now int64) (v Verdict) {
	if !h.Follows(key) {
		return v
	}
	for _, e := range slices.Backward(h.events) {
		switch v.Steps++; {
		case e.key != key:
		case e.kind == popped && e.value == uint64(receipt):
			v.MayRun = true
			return v
		case e.kind == cleared, e.kind == emptied && int64(e.value) <= now:
			return v
		case e.kind == emptied && v.Deadline == 0:
			v.Deadline = int64(e.value)
		}
	}
	return v
}

func TestTheIndexJudgesAsAWalkWould(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var h History
	for slot := uint64(1); slot < 200_000; slot++ {
		key, receipt, time := random.Uint64N(4), Receipt(random.IntN(20)), 1+random.Int64N(100)
		switch n := random.IntN(100); {
		case n < 50:
			h.Popped(key, receipt)
		case n < 53:
			h.Cleared(key)
		case n < 70:
			h.Emptied(key, time)
		default:
			if got, want := h.Judge(key, receipt, time/3), h.walk(key, receipt, time/3); got != want {
				t.Fatalf("slot %d: got %+v, want %+v", slot, got, want)
			}
		}
		h.TakeRecord(slot)
		h.Forget(slot - min(slot, random.Uint64N(2000)))
	}
}

func TestAPushWithAnUnknownReceiptLooksAtNoEvent(t *testing.T) {
	var h History
	for i := range 1000 {
		h.Popped(1, Receipt(i))
	}
	h.Judge(1, 5000, 0)
	h.events[0].value = 5000
	if h.Judge(1, 5000, 0).MayRun {
		t.Error("the history was walked again")
	}
}
