package health

import (
	"time"

	"github.com/perchdb/perch/internal/sys/awake"
)

// A hiccup is remembered for once or twice this time.
const hiccupMemory = 10 * time.Second

// Hiccups remembers the longest silence from which a voter has lately come back.
//
// In an overload any node stops now and then, for its collector or its compactions. How long
// that takes depends on the machines, so it is measured. A leader that has been silent
// for no longer than its peers often are has probably not failed.
type Hiccups struct {
	since          awake.Time    // when the present span began
	present, prior time.Duration // the longest of each span
}

// Note records a silence that ended now.
func (h *Hiccups) Note(now awake.Time, length time.Duration) {
	h.age(now)
	h.present = max(h.present, length)
}

// Longest returns the longest recent silence.
func (h *Hiccups) Longest(now awake.Time) time.Duration {
	h.age(now)
	return max(h.present, h.prior)
}

func (h *Hiccups) age(now awake.Time) {
	switch {
	case now >= h.since.Add(2*hiccupMemory):
		*h = Hiccups{since: now}
	case now >= h.since.Add(hiccupMemory):
		*h = Hiccups{since: h.since.Add(hiccupMemory), prior: h.present}
	}
}
