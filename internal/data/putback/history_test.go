package putback

import (
	"maps"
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
	if !reflect.DeepEqual(loaded, h) {
		t.Error("a node that restarts would judge otherwise")
	}
}

func TestAClaimEitherDeliversOrPutsBack(t *testing.T) {
	for steps, want := range map[string]int{"LA": 1, "AL": 1, "LAA": 1, "AALA": 1, "NLA": 1, "LDA": 0, "NA": 0, "AN": 0, "L": 0} {
		putBacks := 0
		c := NewClaim(Pop{lone: step{"LPUSH", []byte("q")}}, func([]byte) { putBacks++ })
		do := map[rune]func(){
			'L': func() { c.Learn([]byte("$1\r\na\r\n")) }, 'N': func() { c.Learn([]byte("*-1\r\n")) }, 'A': c.Abandon, 'D': c.Deliver,
		}
		for _, step := range steps {
			do[step]()
		}
		if putBacks != want {
			t.Errorf("%s put back %d times, want %d", steps, putBacks, want)
		}
	}
}
