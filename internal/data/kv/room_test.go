package kv

import (
	"testing"

	"github.com/perchdb/perch/internal/machine"
)

func TestWhateverIsSavedNeedsRoom(t *testing.T) {
	n := newNode(t)
	for line, want := range map[string]machine.Room{
		"SET k v":                           machine.Ample,
		"ONCE s TICK 1 SEQ 1 FLOOR 1 GET k": machine.Scarce,
		"EVAL_RO return 0":                  machine.Scarce,
		"DEL k":                             machine.Low,
		"GET k":                             machine.Exhausted,
		"FLUSHALL":                          machine.Exhausted,
	} {
		if got := n.Quote(MakeFinal(encode(t, line))).NeedsRoom(); got != want {
			t.Errorf("%s is taken while room is %v, and should be only while it is %v", line, got, want)
		}
	}
}

func TestAWatchOfAnOverdueKeyNeedsNoMoreRoomThanItsDeletion(t *testing.T) {
	n := newRevisedNode(t)
	n.expectAt(1_000_000, "SET lock v PX 100", "+OK")
	list := NewWatchList(1)
	list.Expect()
	command, err := Encode(words("WATCH lock"), 0, wallAt(1_000_200))
	if err != nil {
		t.Fatal(err)
	}
	watch := n.Quote(list.Watch(0, n.DateWatch(command, 0)))
	if got, want := watch.NeedsRoom(), n.Quote(n.dated(1_000_200, 0, "DEL lock")).NeedsRoom(); got != want {
		t.Errorf("it is taken while room is %v, and a deletion while it is %v", got, want)
	}
}
