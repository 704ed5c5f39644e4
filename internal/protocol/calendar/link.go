package calendar

import (
	"cmp"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// After a pause at either end, answers come in a burst, each quicker than the last. They count
// as one, or they would push every good sample out.
const burst = time.Millisecond

// Link measures the way to one peer.
//
// It goes by the quickest of the last few exchanges. Queues, pauses and lost
// packets only ever add to a round trip, so a sick peer does not come to look
// merely distant, while a real change of distance shows within half a second.
type Link struct {
	best    sample // the first of the quickest samples
	count   int
	samples [10]sample
}

type sample struct {
	at        time.Duration // on the monotonic clock
	roundTrip time.Duration
	offset    time.Duration
	calendar  Calendar // the peer's
}

// Observe records an exchange that ended now, during which the peer's wall clock
// read wall.
func (l *Link) Observe(now wire.Time, roundTrip, wall time.Duration) {
	s := sample{now.Mono, roundTrip, wall - (now.Wall - roundTrip/2), Calendar(wall - (now.Mono - roundTrip/2))}
	last := &l.samples[max(l.count-1, 0)%len(l.samples)]
	if l.count > 0 && s.at-last.at < burst && s.roundTrip < last.roundTrip {
		*last = s
	} else {
		l.samples[l.count%len(l.samples)] = s
		l.count++
	}
	l.best = slices.MinFunc(l.samples[:min(l.count, len(l.samples))], func(a, b sample) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
}

// Best returns the round trip and how far the peer's wall clock seems to be
// ahead, or false if nothing has been measured.
func (l *Link) Best() (roundTrip, offset time.Duration, ok bool) {
	return l.best.roundTrip, l.best.offset, l.count > 0
}
