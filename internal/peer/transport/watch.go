package transport

import (
	"context"
	"time"

	"github.com/perchdb/perch/internal/peer/route"
	"github.com/perchdb/perch/internal/wire"
)

// LinkIsFull reports whether the link with a peer has lately had more to carry than it can.
func (t *Transport) LinkIsFull(node wire.NodeID) bool {
	p := t.peer(node)
	return p != nil && p.isFull.Load()
}

// watch reads each link's gauge and keeps the fillers going, until ctx ends.
func (t *Transport) watch(ctx context.Context) {
	ticker := time.NewTicker(route.GaugeInterval)
	defer ticker.Stop()
	began := time.Now()
	for tick := 0; ; tick++ {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		t.readGauges(time.Since(began))
		if tick%int(route.StandbyInterval/route.GaugeInterval) == 0 {
			t.standBy()
		}
	}
}

// readGauges looks only at the links with voters. No other can hold up the whole log.
func (t *Transport) readGauges(now time.Duration) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, m := range t.members {
		if p := t.peers[m.Node]; p != nil && m.Voter {
			p.gauge.Observe(now, p.reading())
			p.isFull.Store(p.gauge.IsFull(now))
		}
	}
}

func (p *peer) reading() route.Reading {
	received := p.logReceived.Load()
	if p.path.inUse.Load() {
		c := p.path.congestion()
		return route.Reading{Backlog: c.Backlog, Queue: c.Queue, Carried: received + c.Delivered}
	}
	var state sendState
	if c := p.links[wire.LogLane].congestion.Load(); c != nil {
		state = c.read()
	}
	return route.Reading{Backlog: state.unsent > 0, Carried: received + state.delivered}
}
