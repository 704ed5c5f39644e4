package node

import (
	"runtime"
	"time"
)

const (
	roundInterval = time.Millisecond
	roundBurst    = 8

	// With fewer writes than this in flight there is no batch to wait for.
	worthBatching = 4

	// With this many, the loop has more to gain from its caches than a thread costs.
	worthAThread = 64
)

// pacer makes batches. It lets a few rounds start at once, and after that one in
// each roundInterval, so the cost of reports and syncs does not grow with the
// rate of writes.
type pacer struct {
	next time.Duration // the earliest start of the next round
}

// delay counts a round, and returns how long it must wait.
func (p *pacer) delay(now time.Duration) time.Duration {
	start := max(p.next, now-(roundBurst-1)*roundInterval)
	p.next = start + roundInterval
	return max(start-now, 0)
}

// A seat keeps the loop on one thread, which the kernel keeps on one core. Otherwise
// each round starts wherever Go wakes it, with nothing in that core's caches. Waking
// a particular thread costs more, so an idle loop does without.
type seat struct{ kept bool }

func (s *seat) keep(keep bool) {
	if keep && !s.kept {
		runtime.LockOSThread()
	} else if s.kept && !keep {
		runtime.UnlockOSThread()
	}
	s.kept = keep
}
