package recovery

import (
	"testing"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// The disk joined at slot 20, but a power cut has taken its checkpoint back to slot 5.
func TestAFormerDisksProcessIsNoStranger(t *testing.T) {
	node := &Tail{Of: wire.Peer{Node: "a", Incarnation: 6}, Log: wire.ChosenLog{Through: 5}}
	history := machine.History{Processes: []wire.Incarnation{4, 6}, Since: 20}
	for seenAt, want := range map[wire.Slot]int{10: 0, 20: 1} {
		other := &Tail{Log: wire.ChosenLog{Through: seenAt}, Members: []wire.Member{{Node: "a", Incarnation: 2}}}
		if got := Strangers(node, history, []*Tail{other}); len(got) != want {
			t.Errorf("with another disk's process at slot %d, the strangers are %v", seenAt, got)
		}
	}
}
