package node

import (
	"time"

	"github.com/perchdb/perch/internal/kv"
	"github.com/perchdb/perch/internal/protocol/forward"
	"github.com/perchdb/perch/internal/wire"
)

// forwardingLingers is how long after a forwarded read the next is expected.
const forwardingLingers = 200 * time.Millisecond

func (n *node) newForwarder(self wire.Peer, now func() wire.Time) *forward.Forwarder {
	date := func() wire.Time { return n.Status().Calendar.Correct(now()) }
	return forward.New(forward.Config{
		Self: self, Gate: n.gate, Clock: now,
		Send:  func(m *wire.Message) { n.peers.Send(m) },
		Later: func(do func()) { go do() },
		Parse: kv.NewPeerReader(n.store, n.store, date).Parse,
	})
}

// forwarding is the loop's view of the forwarder.
type forwarding struct {
	*forward.Forwarder
	seen   uint64 // its count of messages
	seenAt time.Duration
}

// isActive reports whether reads are being forwarded, by this node or to it. Peers' messages
// must then be read as they come, and not between the loop's naps.
func (f *forwarding) isActive(now time.Duration) bool {
	if messages := f.Messages(); messages != f.seen {
		f.seen = messages
		f.seenAt = now
	}
	return f.seen > 0 && now-f.seenAt < forwardingLingers
}
