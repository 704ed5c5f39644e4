package sequence

import "time"

// A host takes no command behind a blocking pop until that is over. So each pop costs the rest of its pipeline a
// write's time, even if it need not wait for an element. A client that timed out would drop the elements that it had
// been sent, and send the whole pipeline again. So the writes that have been held up for maxDelay are refused.
//
// That leaves the last write that starts time to cross the world, and be answered within 3 s of its arrival.
const maxDelay = 2250 * time.Millisecond

// AddDelay takes time for which a pop has held up the input in hand, other than by waiting for elements.
// It is only for clients that time out.
func (q *Queue[C]) AddDelay(d time.Duration) { q.delay += d }

// Delay returns the sum of those times.
func (q *Queue[C]) Delay() time.Duration { return q.delay }

// ForgetDelay is for input that may begin a new pipeline.
func (q *Queue[C]) ForgetDelay() { q.delay = 0 }
