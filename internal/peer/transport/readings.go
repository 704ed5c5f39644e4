package transport

import (
	"github.com/perchdb/perch/internal/peer/datagram"
	"github.com/perchdb/perch/internal/peer/route"
	"github.com/perchdb/perch/internal/protocol/wire"
)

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
	return route.Reading{Datagrams: p.path.way() != byTCP, Loses: p.copier.hasLost(), Received: p.logReceived.Load()}
}
