package health

import (
	"time"

	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	// An applier lags once a slot has waited for it this long, and for lagMemory afterwards.
	noticeableLag = 200 * time.Millisecond
	lagMemory     = 500 * time.Millisecond

	// By this lag, reads that meet a write have given up waiting for it.
	hopelessLag = 1500 * time.Millisecond

	// Appliers do not catch up in step, so it excuses one for this long that most have lagged.
	sharedLagMemory = 2 * time.Second
)

// Lag is a node's watch on its own applier.
//
// The loop goes on beside a slow applier, so the node's receipts and renewals are on time, and no peer
// would bar it. Its reads would wait for writes that the others applied long ago. So it steps aside until it has
// caught up. If most appliers lag, the log itself is slow to run, and no other node would answer sooner.
type Lag struct {
	until, sharedUntil awake.Time
	isOutrun           bool
}

// Review is told how long the oldest released slot has waited, whether very many
// commands wait, and whether a majority of voters say that they lag.
func (l *Lag) Review(now awake.Time, lag time.Duration, isBacklogged, isShared bool) {
	if lag > noticeableLag || isBacklogged {
		l.until = now.Add(lagMemory)
	}
	if isShared {
		l.sharedUntil = now.Add(sharedLagMemory)
	}
	switch {
	case !l.Lags(now):
		l.isOutrun = false
	case lag > hopelessLag && now >= l.sharedUntil:
		l.isOutrun = true
	}
}

// Lags reports whether the applier has lately been behind.
func (l *Lag) Lags(now awake.Time) bool { return now < l.until }

// IsOutrun reports whether the node should hand back its lease and its turn as leader.
func (l *Lag) IsOutrun() bool { return l.isOutrun }
