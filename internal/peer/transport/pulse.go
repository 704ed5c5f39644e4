package transport

import (
	"sync/atomic"
	"time"
)

const (
	// A peer that has a heavy log to do with sends a copy of its control lane once in copyInterval. After a longer gap
	// than the first of these, it or this node has stalled. The second is ample for the datagrams of that time to be answered.
	pulseGap  = 2 * copyInterval
	pulseTime = 2 * copyInterval
)

// A pulse says whether a peer's connections have been bringing bytes steadily.
type pulse struct{ since, last atomic.Int64 }

func (p *pulse) note(now time.Duration) {
	if now > time.Duration(p.last.Swap(int64(now)))+pulseGap {
		p.since.Store(int64(now))
	}
}

func (p *pulse) hasLasted(now time.Duration) bool {
	return now <= time.Duration(p.last.Load())+pulseGap && now >= time.Duration(p.since.Load())+pulseTime
}
