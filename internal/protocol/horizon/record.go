package horizon

import (
	"cmp"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// maxKept bounds each list of a Record. To drop the oldest only makes this node wait for a later horizon.
const maxKept = 4096

// A Record is what one process has said of horizons: as a voter its promises, and as a holder its clock.
// Forgetting any of it is safe. The zero Record has heard nothing.
type Record struct {
	// Invariant: in both lists, each holding includes those before it.
	firsts []wire.Horizon // the first that was heard with each holding
	lasts  []wire.Horizon // the last with each holding that this node has yet to cover

	covered wire.Horizon

	stated  time.Duration // see Clock.Statement
	heardAt time.Duration // on this node's monotonic clock

	latest struct{ stated, second, passed, heardAt time.Duration } // see second.go
}

// Hear takes a report that is later than the last, and arrived no later than now. No horizon is needed for a slot through proved.
func (r *Record) Hear(report *wire.Report, now time.Duration, proved wire.Slot) {
	if report.Clock != 0 && (r.stated == 0 || now <= r.reaches(report.Clock)) {
		r.stated, r.heardAt = report.Clock, now
	}
	r.latest.stated, r.latest.second = report.Clock, report.SecondClock
	r.latest.passed, r.latest.heardAt = cmp.Or(report.Passed, report.Clock), now
	h := report.Horizon
	if h.Until == 0 {
		return
	}
	if n := len(r.firsts); n > 0 && !h.Held.Includes(r.firsts[n-1].Held) { // It has entered another era (R14).
		r.firsts, r.lasts = nil, nil
	}
	for len(r.firsts) > 0 && (r.firsts[0].Held.Through <= proved || len(r.firsts) >= maxKept) {
		r.firsts = r.firsts[1:]
	}
	if n := len(r.firsts); h.Held.Through > proved && (n == 0 || r.firsts[n-1].Held != h.Held) {
		r.firsts = append(r.firsts, h)
	}
	if n := len(r.lasts); n > 0 && (r.lasts[n-1].Held == h.Held || n >= maxKept) {
		r.lasts = r.lasts[:n-1]
	}
	r.lasts = append(r.lasts, h)
}

// First returns the first horizon heard from the voter while it held a slot, at a ballot or a later one.
func (r *Record) First(held wire.Holding) (_ wire.Horizon, known bool) {
	i, _ := slices.BinarySearchFunc(r.firsts, held, func(h wire.Horizon, held wire.Holding) int {
		if h.Held.Includes(held) {
			return 1
		}
		return -1
	})
	if i == len(r.firsts) {
		return wire.Horizon{}, false
	}
	return r.firsts[i], true
}

// latestCovered returns the voter's latest horizon whose slots this node has marked.
func (r *Record) latestCovered(m *marked, chosen wire.Slot) wire.Horizon {
	for len(r.lasts) > 0 && m.covers(r.lasts[0].Held, chosen) {
		r.covered, r.lasts = r.lasts[0], r.lasts[1:]
	}
	return r.covered
}

// Stops returns when the holder has surely stopped counting on horizons and stamps up to a time, on this node's monotonic clock.
//
// No wall clock has a part in that. The holder's statement was made before it was heard, and the two
// monotonic clocks run at rates that differ by at most a fifth (R1). So if the wall clocks are right,
// the answer is late by the statement's trip, and a fifth of what its clock still had to go.
func (r *Record) Stops(t time.Duration) (at time.Duration, known bool) {
	return r.reaches(t), r.stated != 0
}

func (r *Record) reaches(t time.Duration) time.Duration {
	left := slowest(max(t-r.stated, 0))
	return r.heardAt + left + left/5
}
