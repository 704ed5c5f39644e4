package bulk

import (
	"context"
	"sync/atomic"
	"time"
)

// brakeInterval is how often the cluster is asked, and how far apart commands are
// while it says that a node is behind.
const brakeInterval = 50 * time.Millisecond

// A brake slows a load to a trickle while any node's disk or link is behind.
//
// Latency cannot show that. Writes are acknowledged before the state is saved, so a
// slow disk delays nothing until its node's buffers are full, and then the node stops
// for so long that it loses its lease or the lead. Once it has no lease, no write waits
// for it, and the load would run away from it. A trickle rather than a halt lets a disk
// that has hung cost its node the lease.
type brake struct {
	askedAt time.Time
	asking  atomic.Bool
	on      atomic.Bool
}

// holds gives the cluster's last answer, and asks again in the background if that is due.
func (b *brake) holds(ctx context.Context, link Link) bool {
	if now := link.Now(); now.Sub(b.askedAt) >= brakeInterval && !b.asking.Swap(true) {
		b.askedAt = now
		link.Backlogged(ctx, func(behind bool) {
			b.on.Store(behind)
			b.asking.Store(false)
		})
	}
	return b.on.Load()
}
