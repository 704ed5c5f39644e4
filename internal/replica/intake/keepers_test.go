package intake

import (
	"testing"

	"github.com/perchdb/perch/internal/protocol/wire"
)

func TestMilestonesStayFewAndStillKnowOldSlots(t *testing.T) {
	const first, last, slotSize = 100, 1_000_000, 300
	var all milestones
	for slot := first; slot <= last; slot += 10 {
		all.add(milestone{wire.Slot(slot), float64(slot * slotSize)})
	}
	if len(all) > maxMilestones {
		t.Errorf("there are %d", len(all))
	}
	for _, slot := range []int{first, first + 5, last / 2, last - 1, last} {
		if volume, isKnown := all.volumeAt(wire.Slot(slot)); !isKnown || int(volume+0.5) != slot*slotSize {
			t.Errorf("slot %d is at %v bytes (known: %v)", slot, volume, isKnown)
		}
	}
	if _, isKnown := all.volumeAt(first - 1); isKnown {
		t.Error("a slot before the first is known")
	}
}
