package transport

import (
	"github.com/perchdb/perch/internal/peer/datagram"
	"github.com/perchdb/perch/internal/wire"
)

// The transport adds lanes of its own to the protocol's.
const (
	// relayLane carries the bulky messages that go by way of a third node. On the log's lane they
	// would delay a healthy node for the sake of one with a bad link.
	relayLane = wire.Lanes

	// messageLanes is the number of lanes for messages. Each has a TCP connection.
	messageLanes = relayLane + 1

	// transferLane carries snapshots over UDP.
	transferLane = messageLanes

	// snapshotLane marks a connection that asks for one snapshot, and carries no messages.
	snapshotLane wire.Lane = 255
)

func laneOf(m *wire.Message) wire.Lane {
	lane := m.Body.Lane()
	if m.Via != "" && lane != wire.ControlLane {
		return relayLane
	}
	return lane
}

// queueLimits bounds the bytes waiting on each lane. The entries in a node's log
// lanes are mostly the same ones, so those limits do not add up.
var queueLimits = [messageLanes]int{
	wire.ControlLane: 1 << 20,
	wire.LogLane:     64 << 20,
	wire.ReadLane:    16 << 20,
	relayLane:        32 << 20,
}

// datagramLanes are the same lanes over UDP. A window of 16,384 chunks is 19 MB, and so carries
// 60 MB a second over a round trip of 300 ms.
var datagramLanes = []datagram.Lane{
	wire.ControlLane: {Priority: datagram.Urgent, Window: 4096},
	wire.LogLane:     {Priority: datagram.Normal, Window: 16384},
	wire.ReadLane:    {Priority: datagram.Normal, Window: 4096},
	relayLane:        {Priority: datagram.Low, Window: 8192},
	transferLane:     {Priority: datagram.Spare, Window: 32768},
}
