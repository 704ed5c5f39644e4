package horizon

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// Record.Stops trusts no wall clock, and so costs a write the holder's one-way trip. This file has a shorter way for a
// write with a stop time. R9 lets one wrong clock make a read of that stale, with no fault at all. Here it takes two:
//
//   - The holder says how its Clock stands to a second node's. That is proved by an exchange, so with a neighbour it is exact.
//   - The node that acknowledges waits until its own clock, and a second node's, have passed the time by that measure.

// maxSecondAge ends a comparison before a clock that has stepped since is trusted again.
const maxSecondAge = coast

// A secondClock says that another node's trusted clock had not passed a time, when this node's monotonic clock read at.
type secondClock struct{ time, at time.Duration }

// by returns a time that the other clock has not passed now, however slowly this node's has run.
func (s secondClock) by(now time.Duration) time.Duration { return s.time + mostWhile(now-s.at) }

// mostWhile returns the most time that passes while a node's clock counts so much (R1).
func mostWhile(counted time.Duration) time.Duration { return counted + counted/10 }

// Compare takes another node's answer to a renewal. It must rely on a bound of this node's kind, and no larger.
func (n *Node) Compare(answer *wire.Grant) {
	second, own := secondClock{at: answer.Sent}, n.Clock.trusted
	switch {
	case own.Ceiling.At != 0 && answer.Relies && answer.Claim != wire.Interval{}:
		second.time = answer.Claim.Latest()
	case answer.ClockBound > 0 && answer.ClockBound <= own.Bound:
		second.time = answer.Wall
	default:
		return
	}
	if now := n.Clock.now.Mono; n.second.at == 0 || now > n.second.at+maxSecondAge || second.by(now) < n.second.by(now) {
		n.second = second
	}
}

// SecondClock returns a time that a second node's clock has not passed, for this node's reports, or zero.
func (n *Node) SecondClock() time.Duration {
	if n.second.at == 0 || n.Clock.now.Mono > n.second.at+maxSecondAge || !n.Clock.IsSteady() {
		return 0
	}
	return n.second.by(n.Clock.now.Mono)
}

// StopsBy is Stops by the second clock that the holder has named.
func (r *Record) StopsBy(t time.Duration) (second time.Duration, known bool) {
	return r.latest.second + mostWhile(slowest(max(t-r.latest.stated, 0))), r.latest.second != 0
}

// Passed returns a time that the process's trusted clock has passed, whatever the link to it is like, or zero.
func (r *Record) Passed(now time.Duration) time.Duration {
	if r.latest.second == 0 {
		return 0
	}
	return r.latest.passed + (now-r.latest.heardAt)*5/6
}
