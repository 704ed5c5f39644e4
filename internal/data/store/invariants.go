package store

import (
	"slices"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A miss is right only if the table and the disk fit together, as view describes. These assertions check that, in
// production too: a stale value would stay in the table, and a write could spread it to every node.

func assert(holds bool, invariant string) {
	if !holds {
		panic("store: broken invariant: " + invariant)
	}
}

// assertMayReadDisk is called before misses go to files that are as of some slot. Nobody takes an answer from a replaced view.
func (s *Store) assertMayReadDisk(v *view, asOf wire.Slot) {
	assert(asOf >= v.cleared || s.view.Load() != v, "no miss reads the keys from before a Clear")
}

// assertClearIsSaved is called before saves go to the disk. Their checkpoints will let misses read it.
func assertClearIsSaved(v *view, saves []*machine.Save) {
	if len(saves) == 0 || v.cleared <= slotOf(v.state.latest.Load()) {
		return
	}
	if i := slices.IndexFunc(saves, func(save *machine.Save) bool { return save.Checkpoint.Slot >= v.cleared }); i >= 0 {
		assert(loadOf(saves[i]).clearsData, "the save of a Clear's slot deletes every key")
	}
}
