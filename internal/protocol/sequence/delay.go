package sequence

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/profile"
)

// A host takes no command behind a blocking pop until that is over. So each pop costs the rest of its pipeline a
// write's time, even if it need not wait for an element. A client that timed out would drop the elements that it had
// been sent, and send the whole pipeline again. So the writes that have been held up for maxDelay are refused.
//
// That leaves the last write that starts time to cross the world, and be answered within 3 s of its arrival.
const maxDelay = profile.MinTimeOut - maxMargin

// A wait for elements may leave less of a client's time than that. Then no further pop starts this near a time-out.
const maxMargin = profile.Margin + profile.ReplyTime

// A delay is how long pops have held up the input in hand.
type delay struct {
	total         time.Duration
	working       time.Duration // other than by waiting for elements
	isNearTimeOut bool
}

func (d *delay) refusesWrites() bool { return d.working >= maxDelay || d.isNearTimeOut }

// AddDelay takes the time for which a pop has held up the input in hand, and that since it last waited for elements.
// It is only for clients that time out.
func (q *Queue[C]) AddDelay(total, sinceWait time.Duration) {
	q.delay.total += total
	q.delay.working += min(total, sinceWait)
}

// ExpectPop comes before the Add of a blocking pop, and takes the times at which its client may give up.
// The margin goes by what the pops before it took, so a few quick ones, or ones that only waited, hardly have any.
func (q *Queue[C]) ExpectPop(timeOuts []time.Duration) {
	d := &q.delay
	for _, timeOut := range timeOuts {
		if left := timeOut - d.total; left > 0 && left < min(2*d.working, maxMargin) {
			d.isNearTimeOut = true
		}
	}
}

// Delay returns how long pops have held up the input in hand, other than by waiting for elements.
func (q *Queue[C]) Delay() time.Duration { return q.delay.working }

// ForgetDelay is for input that may begin a new pipeline.
func (q *Queue[C]) ForgetDelay() { q.delay = delay{} }
