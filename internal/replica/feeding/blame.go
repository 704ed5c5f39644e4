package feeding

import (
	"time"

	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	// A blame stands from this much, which one ordinary freeze does not bring, until none is left.
	standingBlame = 250 * time.Millisecond
	maxBlame      = 2 * standingBlame

	// Blame fades so many times more slowly than it grows.
	forgiveness = 50
)

// A blame is the time for which a peer has lately made the log late.
type blame struct {
	time       time.Duration
	reviewedAt awake.Time
	stands     bool
}

func (b *blame) review(now awake.Time, isAtFault bool) {
	elapsed := min(now.Sub(b.reviewedAt), peers.Beat)
	b.reviewedAt = now
	if isAtFault {
		b.time = min(b.time+elapsed, maxBlame)
	} else {
		b.time = max(b.time-elapsed/forgiveness, 0)
	}
	b.stands = b.time >= standingBlame || (b.stands && b.time > 0)
}
