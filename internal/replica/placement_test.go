package replica

import (
	"testing"
	"time"
)

// Only a leader that was replaced for the first time of late is owed its turn back.
func TestOnlyTheFirstShunningOfLateCountsAsFirst(t *testing.T) {
	var p peer
	now := time.Hour
	if !p.shun(now) {
		t.Error("the first shunning counts as a repeat")
	}
	for repeat := 1; repeat <= 8; repeat++ {
		now += 5 * time.Second
		if p.shun(now) {
			t.Errorf("repeat %d counts as the first shunning", repeat)
		}
	}
	if !p.shun(now + time.Hour) {
		t.Error("a shunning after a quiet hour counts as a repeat")
	}
}
