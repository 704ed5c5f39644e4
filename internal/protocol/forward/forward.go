// Package forward has other nodes answer the reads that this node's gate refuses.
//
//	routes.go     which node to ask
//	asker.go      the node that has the client
//	lapse.go      its last try, if the neighbours' leases lapsed with its own
//	responder.go  the node that has the lease
//
// A read goes from the edge of one node to the edge of another, and enters the protocol's
// loop on neither. The loop only says, once a beat, which peers are worth asking. A wrong
// word there costs time, since the responder puts each read to its own gate.
//
// The package has no goroutines, sockets or parser, so the simulator runs the same code.
package forward

import (
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/gate"
	"github.com/perchdb/perch/internal/wire"
)

// A message is closed at this many bytes of commands or replies, so that the
// other side can start on it while the next is being made.
const batchBytes = 32 << 10

// Config is what a Forwarder needs of its host. Any goroutine may call the functions.
type Config struct {
	Self  wire.Peer
	Gate  *gate.Gate
	Clock func() wire.Time // the gate's

	// Send must not block. It may lose, repeat or reorder messages.
	Send func(*wire.Message)

	// Later calls a function soon, and never before it has returned. Whatever gathers
	// meanwhile shares a message.
	Later func(func())

	// Parse prepares a peer's read. It reports false if the command is no read of keys.
	Parse func(command []byte, large bool) (Lookup, bool)
}

// A Lookup is a peer's read, ready to be run on this node's data.
type Lookup struct {
	Keys   [][]byte
	Hashes []uint64

	// Run returns the reply. It reports false if that takes more than the read may have.
	Run func() (reply []byte, fits bool)
}

// A Forwarder is both ends of forwarding, for one node. It is safe for concurrent use.
type Forwarder struct {
	cfg    Config
	routes atomic.Pointer[Routes]

	asker     asker
	responder responder

	messages atomic.Uint64 // sent
}

// New returns a forwarder that knows no peers yet.
func New(cfg Config) *Forwarder {
	f := &Forwarder{cfg: cfg}
	f.routes.Store(&Routes{})
	f.asker.open = map[uint64]*Read{}
	f.responder.callers = map[wire.NodeID]*caller{}
	return f
}

// Takes reports whether a message that has arrived is for Receive, and not for the replica.
func (f *Forwarder) Takes(m *wire.Message) bool {
	switch m.Body.(type) {
	case *wire.Query, *wire.Answer:
		return m.To == f.cfg.Self.Node // otherwise the replica passes it on (R11)
	}
	return false
}

// Receive takes a message from a peer. It may wait for the disk if that is a Query.
func (f *Forwarder) Receive(m *wire.Message) {
	if m.Cluster == 0 || m.Cluster != f.routes.Load().Cluster {
		return
	}
	switch body := m.Body.(type) {
	case *wire.Query:
		f.onQuery(m.From, body)
	case *wire.Answer:
		f.onAnswer(m.From, body)
	}
}

// Review is the loop's call, once a beat. It replaces the routes, and gives up on the
// responders that are silent or too slow.
//
// All waits are measured by awake, a clock that stands still while this node is frozen.
// So a node that wakes still takes the answers that came meanwhile.
func (f *Forwarder) Review(routes *Routes, awake time.Duration) {
	f.routes.Store(routes)
	f.expire(awake)
}

// Messages counts the queries and answers sent. It stands still while nothing is forwarded.
func (f *Forwarder) Messages() uint64 { return f.messages.Load() }

func (f *Forwarder) send(to wire.NodeID, body wire.Body) {
	routes := f.routes.Load()
	f.messages.Add(1)
	m := &wire.Message{Cluster: routes.Cluster, From: f.cfg.Self, To: to, Via: routes.Detours[to], Body: body}
	if to == f.cfg.Self.Node {
		f.cfg.Later(func() { f.Receive(m) })
		return
	}
	f.cfg.Send(m)
}
