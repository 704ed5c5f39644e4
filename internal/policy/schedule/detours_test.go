package schedule

import (
	"testing"

	"github.com/perchdb/perch/internal/wire"
)

func TestOnlyWhatWaitsForASlowCommandLeavesItsChain(t *testing.T) {
	var d Detours
	for i, step := range []struct {
		applied wire.Slot
		command Command
		leaves  bool
	}{
		{0, Command{Slow: true, Hashes: []uint64{1}}, true},
		{0, Command{Hashes: []uint64{2}}, false},
		{0, Command{Hashes: []uint64{1}, Ties: []uint64{9}}, true},
		{0, Command{Hashes: []uint64{3}, Ties: []uint64{9}}, true},
		{0, Command{AfterAll: true}, true},
		{1, Command{Hashes: []uint64{3}, Ties: []uint64{9}}, false}, // a busy connection is not off for ever
		{6, Command{AfterAll: true}, false},
	} {
		if got := d.Order(wire.Slot(i+1), step.applied, step.command); got != step.leaves {
			t.Errorf("slot %d leaves its chain: %t", i+1, got)
		}
	}
	if d.behind.Len()+len(d.taken) > 0 {
		t.Error("it remembers commands that are applied")
	}
}
