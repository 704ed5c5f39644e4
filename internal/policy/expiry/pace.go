package expiry

import "time"

// Rates are in Weight a second.
const (
	// leastRate is 32,768 short keys a second.
	leastRate = 2 << 20
	mostRate  = 32 * leastRate

	// A node's strain is reported about half a second after the chores that caused it. The rate grows by little more than half in that time.
	growth = 1.25

	// longestBurst bounds what one search may take, so that no write or closing waits long behind it at an applier.
	longestBurst = 50 * time.Millisecond
)

// A Pace says how fast the leader clears closed keys away (R33).
//
// No reader waits for that, so a mass expiry must not cost any node its lease. The pace starts low, grows while every
// node has time to spare, and halves when one has none. But it is always twice the rate at which keys get lifetimes,
// so that the data stays level. If the cluster cannot bear that, the Brake slows the writers.
//
// It belongs to the applier. The zero value is ready.
type Pace struct {
	spare  float64 // the rate that the nodes have time for
	inflow float64 // the highest recent rate of new lifetimes

	added               int // since the last review
	reviewedAt, takenAt time.Duration
}

// Added is told of each key that gets a lifetime.
func (p *Pace) Added(key []byte) { p.added += Weight(key) }

// Review is called a few times a second, with the monotonic time. isBehind says that the last search left keys.
func (p *Pace) Review(now time.Duration, isBehind, hasSlack bool) {
	const memory = 0.9
	if elapsed := now - p.reviewedAt; elapsed > 0 {
		p.inflow = max(float64(p.added)/max(elapsed, longestBurst).Seconds(), memory*p.inflow)
	}
	p.added, p.reviewedAt = 0, now
	if isBehind && hasSlack {
		p.spare = min(growth*max(p.spare, leastRate), mostRate)
	} else {
		p.spare /= 2
	}
}

// Take returns the weight of the keys that a search may take now.
func (p *Pace) Take(now time.Duration) int {
	elapsed := min(max(now-p.takenAt, 0), longestBurst)
	p.takenAt = now
	return max(int(max(leastRate, p.spare, 2*p.inflow)*elapsed.Seconds()), leastRate/128)
}
