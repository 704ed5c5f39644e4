package peers

import "testing"

func TestOnlyGroupsGetTheRoomThatOverlooksAFilledDisk(t *testing.T) {
	var b Bounds
	b.spareDisks.Store(&SpareDisks{Now: -1, ForGroups: 1 << 30})
	if now, forGroups := b.SpareDisk(); now != -1 || forGroups != 1<<30 {
		t.Errorf("got %d now, and %d for groups", now, forGroups)
	}
}
