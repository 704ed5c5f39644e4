package health

import (
	"sort"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

// Timeline remembers when this node received each of the last few seconds'
// slots, to tell how far behind a peer is in time.
type Timeline struct {
	points []point // ascending in both
}

type point struct {
	at   awake.Time
	slot wire.Slot
}

// Note records that everything through slot has been received by now. A lower
// slot than before starts the timeline afresh.
func (t *Timeline) Note(now awake.Time, slot wire.Slot) {
	const memory = 2 * time.Second
	if n := len(t.points); n > 0 && slot == t.points[n-1].slot {
		return
	} else if n > 0 && slot < t.points[n-1].slot {
		t.points = nil
	}
	t.points = append(t.points, point{now, slot})
	for len(t.points) > 1 && t.points[1].at < now.Add(-memory) {
		t.points = t.points[1:]
	}
}

// Lag returns how long ago this node received the slot after the given one.
func (t *Timeline) Lag(now awake.Time, slot wire.Slot) time.Duration {
	i := sort.Search(len(t.points), func(i int) bool { return t.points[i].slot > slot })
	if i == len(t.points) {
		return 0
	}
	return now.Sub(t.points[i].at)
}
