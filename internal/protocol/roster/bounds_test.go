package roster

import (
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/protocol/wire"
)

func TestOversizedPinsOfAnEarlierReleaseReplayAndCanBeRemoved(t *testing.T) {
	change := func(prefix string) *wire.RosterChange {
		start, end := Interval(prefix)
		return &wire.RosterChange{Start: start, End: end, Responders: []string{wire.Everyone}, Pinned: true}
	}
	long := strings.Repeat("x", MaxBytes)
	view := New(0, nil, Default()).WithRoster(change("game:a" + long)).WithRoster(change("game:b" + long))
	if len(view.Ranges) != 5 {
		t.Fatalf("two old pins left %d ranges, want 5", len(view.Ranges))
	}

	unpin := change("game:a")
	unpin.Pinned = false
	unpin.Bounded = true
	unpin.Share = "game:"
	if left := len(view.WithRoster(unpin).Ranges); left != 3 {
		t.Errorf("unpinning one left %d ranges, want 3", left)
	}
}
