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
