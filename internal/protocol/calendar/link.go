package calendar

import (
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
	s := sample{now.Mono, roundTrip, wall - (now.Wall - roundTrip/2), Calendar(wall - (now.Mono - roundTrip/2))}
	if l.count > 0 {
		last := &l.samples[(l.count-1)%len(l.samples)]
		if s.at-last.at < burst && s.roundTrip < last.roundTrip {
			*last = s
			return
		}
	}
	l.samples[l.count%len(l.samples)] = s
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
