package schedule

import "time"

const (
	latenessStep = 200 * time.Microsecond
	lateShare    = 0.02

	// A new leader starts from about what batching and a quiet network add.
	firstLateness = 6 * time.Millisecond
)

// Lateness estimates how much later than the round trip explains the leader learns that a
// peer has a write. Jitter, queues and batching all add to it, and they add about as much
// between any two nodes. It settles where one report in fifty is later still.
//
// Each report moves it by one step at most, so a stall hardly counts.
type Lateness struct{ shift time.Duration }

// Observe takes the lateness of one report.
func (l *Lateness) Observe(late time.Duration) {
	if late > l.Estimate() {
		l.shift += latenessStep
	} else {
		l.shift -= time.Duration(lateShare * float64(latenessStep))
	}
	l.shift = min(max(l.shift, -firstLateness), Allowance)
}

// Estimate returns the present estimate.
func (l *Lateness) Estimate() time.Duration { return firstLateness + l.shift }
