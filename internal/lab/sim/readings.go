package sim

import (
	"time"

	"github.com/perchdb/perch/internal/peer/route"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// An inflow counts the bytes that have come over the log's lane of a narrow link, parts of messages included.
// Any other link brings each message at one instant, and counts nothing.
type inflow struct {
	whole    uint64
	arriving []stretch // in order
}

// A stretch is one message, whose bytes arrive evenly between two times.
type stretch struct {
	from, until time.Duration
	bytes       int
}

// occupy says that a narrow link sends so many bytes between two times.
func (l *Link) occupy(from, until time.Duration, bytes int) {
	if l.cut == 0 {
		trip := l.distance(wire.LogLane)
		l.inflow.arriving = append(l.inflow.arriving, stretch{from + trip, until + trip, bytes})
	}
}

func (m *inflow) read(now time.Duration) uint64 {
	for len(m.arriving) > 0 && m.arriving[0].until <= now {
		m.whole += uint64(m.arriving[0].bytes)
		m.arriving = m.arriving[1:]
	}
	if len(m.arriving) == 0 || now <= m.arriving[0].from {
		return m.whole
	}
	s := m.arriving[0]
	return m.whole + uint64(time.Duration(s.bytes)*(now-s.from)/(s.until-s.from))
}

// readLink stands in for the transport's Link.
func (n *Node) readLink(peer wire.NodeID) route.Reading {
	from := n.world.byName[peer]
	if from == nil {
		return route.Reading{}
	}
	l := from.Link(n)
	isFar := from.region != n.region
	return route.Reading{Datagrams: l.hasDatagrams(), Loses: isFar && l.roughness().Loss > 0, Received: l.inflow.read(n.world.now)}
}
