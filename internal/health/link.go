package health

import (
	"time"

	"github.com/perchdb/perch/internal/wire"
)

// Link measures the way to one peer.
//
// It goes by the quickest of the last few exchanges. Queues, pauses and lost
// packets only ever add to a round trip, so a sick peer does not come to look
// merely distant, while a real change of distance shows within half a second.
type Link struct {
	samples [10]sample
	count   int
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
	l.samples[l.count%len(l.samples)] = sample{now.Mono, roundTrip, wall - (now.Wall - roundTrip/2), Calendar(wall - (now.Mono - roundTrip/2))}
	l.count++
}

// Best returns the round trip and how far the peer's wall clock seems to be
// ahead, or false if nothing has been measured.
func (l *Link) Best() (roundTrip, offset time.Duration, ok bool) {
	best := l.best()
	return best.roundTrip, best.offset, l.count > 0
}

func (l *Link) best() sample {
	best := l.samples[0]
	for _, s := range l.samples[:min(l.count, len(l.samples))] {
		if s.roundTrip < best.roundTrip {
			best = s
		}
	}
	return best
}
