package release

import (
	"slices"
	"testing"

	"github.com/perchdb/perch/internal/protocol/roster"
)

func TestEachWallFollowsOnlyTheLast(t *testing.T) {
	const count = 1000
	wall := Needs{Audiences: []*roster.Audience{{}}, Wall: true, AfterAll: true}
	tracker := trackerOf(slices.Repeat([]Needs{wall}, count)...)
	links := 0
	for _, w := range tracker.unsettled {
		links += len(w.followers)
	}
	if links != count-1 {
		t.Errorf("%d walls have %d links", count, links)
	}
}

func TestCheapSlotsDoNotQueueBehindAnotherUsersCostlyOnes(t *testing.T) {
	const costly, cheap = 1, 2
	tracker := trackerOf(append(slices.Repeat([]Needs{{User: costly}}, 3), slices.Repeat([]Needs{{User: cheap}}, 3)...)...)
	var order []int
	for slot, ok := tracker.NextReleased(); ok; slot, ok = tracker.NextReleased() {
		order = append(order, slot)
		if slot <= 3 {
			tracker.Charge(1000)
		} else {
			tracker.Charge(1)
		}
	}
	if want := []int{1, 4, 5, 6, 2, 3}; !slices.Equal(order, want) {
		t.Errorf("got %v, want %v", order, want)
	}
}
