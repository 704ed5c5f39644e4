package transport

import (
	"context"
	"time"

	"github.com/perchdb/perch/internal/peer/datagram"
	"github.com/perchdb/perch/internal/peer/route"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/clock"
)

// readingInterval is how old a reading may be.
const readingInterval = 25 * time.Millisecond

// Traffic is what has passed between this node and a peer.
type Traffic struct {
	Sent, Received uint64 // bytes, snapshots included
	Dropped        uint64 // messages that were never written
	Connected      bool   // the peer has welcomed every lane
	Address        string // where it is dialled

	UDP      bool // messages go to it as datagrams
	Fallback bool // they should, but only TCP gets through

	datagram.View // zero unless UDP is set
}

// Traffic returns the figures for each present peer.
func (t *Transport) Traffic() map[wire.NodeID]Traffic {
	traffic := map[wire.NodeID]Traffic{}
	for _, p := range t.allPeers() {
		figures := Traffic{
			Sent:      p.sent.Load(),
			Received:  p.received.Load(),
			Dropped:   p.dropped.Load(),
			Connected: p.welcomed.Load() == int32(wire.Lanes),
			Address:   p.address,
		}
		p.path.describe(&figures)
		traffic[p.name] = figures
	}
	return traffic
}

func (p *path) describe(t *Traffic) {
	p.mu.Lock()
	defer p.mu.Unlock()
	t.UDP = p.way() != byTCP
	t.Fallback = p.isBlocked && p.isConnected
	if t.UDP {
		t.View = p.state.View()
	}
}

// Link returns what is known of the log's lane to a peer. It makes no system call.
func (t *Transport) Link(to wire.NodeID) route.Reading {
	p := t.peer(to)
	if p == nil {
		return route.Reading{}
	}
	var reading route.Reading
	if last := p.reading.Load(); last != nil {
		reading = *last
	}
	reading.Received = p.logReceived.Load()
	return reading
}

// takeReadings serves Link until ctx ends.
func (t *Transport) takeReadings(ctx context.Context) {
	for clock.Sleep(ctx, readingInterval) {
		for _, p := range t.allPeers() {
			p.reading.Store(new(p.read()))
		}
	}
}

func (p *peer) read() route.Reading {
	if p.path.way() != byTCP {
		return p.path.read()
	}
	c := p.links[wire.LogLane].congestion.Load()
	if c == nil {
		return route.Reading{}
	}
	state := c.read()
	// Nothing is in flight to a peer whose window is shut, and nothing arrives on a link that is cut.
	isMoving := state.inFlight > 0 && !state.timedOut
	return route.Reading{RoundTrip: state.roundTrip, Backlog: state.unsent > 0 && isMoving, Delivered: state.delivered}
}

func (p *path) read() route.Reading {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.state.Expect(float64(p.peer.expected.Swap(0)))
	c := p.state.Congestion(int(wire.LogLane), p.pump.now())
	return route.Reading{Datagrams: true, RoundTrip: p.state.View().RoundTrip, Backlog: c.Backlog, Delivered: c.Delivered}
}
