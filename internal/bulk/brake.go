package bulk

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/client"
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
func (b *brake) holds(ctx context.Context, c *client.Client) bool {
	if time.Since(b.askedAt) >= brakeInterval && !b.asking.Swap(true) {
		b.askedAt = time.Now()
		go func() {
			defer b.asking.Store(false)
			info, _ := c.Info(ctx) // a cluster that cannot answer takes no writes either
			b.on.Store(info["perch_backlogged"] != "")
		}()
	}
	return b.on.Load()
}
