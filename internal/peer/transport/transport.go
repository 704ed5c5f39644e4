// Package transport carries messages and snapshots between nodes.
//
// Every pair of nodes has TCP connections, one for each lane. They prove who the nodes are, and
// within a region they carry everything. Between regions the same lanes run over UDP, where package
// datagram repairs a lost packet without waiting a round trip, and TCP is the fallback.
//
//	                    ┌─► link ───────────► TCP ────────► inflow ─┐
//	Send ─► lane's queue┤                                           ├─► Deliver
//	                    └─► path ─► pump ───► UDP ─► pump ─► inflow ┘
package transport

import (
	"context"
	"log/slog"
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/peer/datagram"
	"github.com/perchdb/perch/internal/sys/udp"
	"github.com/perchdb/perch/internal/wire"
)

// Options configure a Transport.
type Options struct {
	Cluster string
	Self    wire.NodeID
	Region  string

	// Datagrams is the UDP socket on the peer port, which the transport owns from now on.
	// With none, all lanes use TCP.
	Datagrams *udp.Socket

	// Addresses are the peer addresses in this node's cluster file, its own
	// among them. They overrule all others: this node's way to a peer may lead
	// through a proxy that no other node knows of. But one is dropped when the
	// log gives its name a new address, since the name is then another machine's.
	Addresses map[wire.NodeID]string

	// Deliver is called with each message for this node, on its lane's goroutine. While
	// it blocks, that lane of that peer is held back and no other.
	Deliver func(*wire.Message)

	// Offer takes Deliver's place on goroutines that serve many peers, so it must not
	// block. A message that it declines goes to Deliver.
	Offer func(*wire.Message) bool

	// ServeSnapshot is called with each connection that DialSnapshot opens. The
	// connection is closed when it returns, or when ctx ends.
	ServeSnapshot func(ctx context.Context, from wire.NodeID, conn net.Conn)

	// Security is nil for plain TCP.
	Security Security

	// MaxStrangers bounds the accepted connections that have not finished the handshake.
	// It is 1,024 unless set.
	MaxStrangers int

	Log *slog.Logger
}

// Security authenticates and encrypts connections, beneath the handshake.
type Security interface {
	// Client secures a connection that must lead to the given node.
	Client(ctx context.Context, conn net.Conn, to wire.NodeID) (net.Conn, error)

	// Server secures an accepted connection, and says which node dialled it.
	Server(ctx context.Context, conn net.Conn) (net.Conn, wire.NodeID, error)
}

// Transport keeps the lanes to each peer apart, so that reports
// and leases never queue behind the log.
//
// A node sends only on connections that it dialled and receives only on those
// that it accepted. So two nodes never race to set up one connection, and each
// direction is repaired by the end that knows it has something to say.
//
// The protocol survives the loss of any message, and is better served by a
// fresh one than by a backlog. So Send never waits, and a message is dropped if
// its queue is full or its peer cannot be reached.
type Transport struct {
	opts    Options
	ctx     context.Context // ends on Close
	cancel  context.CancelFunc
	running sync.WaitGroup
	pump    *pump // nil without a UDP socket

	complained atomic.Int64 // when complain last logged, in Unix nanoseconds

	mu      sync.RWMutex
	members []wire.Member          // as the log has them
	logged  map[wire.NodeID]string // the last that the log gave to each name in file
	file    map[wire.NodeID]string // what is left of Addresses
	callers map[laneKey]*caller    // the newest accepted connection of each lane

	// peers has each other node that Addresses, members or callers names.
	peers map[wire.NodeID]*peer
}

// Traffic is what has passed between this node and a peer.
type Traffic struct {
	Sent, Received uint64 // bytes, snapshots included
	Dropped        uint64 // messages that were never written
	Connected      bool   // the peer has welcomed every lane
	Version        int    // of the peer format, as agreed

	// UDP says that messages go in datagrams, and Fallback that they should but cannot.
	UDP, Fallback bool
	Path          datagram.View
}

// Start accepts peers on l, which it owns from now on, and dials them.
func Start(l net.Listener, opts Options) *Transport {
	t := &Transport{opts: opts, callers: map[laneKey]*caller{}, peers: map[wire.NodeID]*peer{}}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.file = maps.Clone(opts.Addresses)
	t.logged = map[wire.NodeID]string{}
	if opts.Datagrams != nil {
		if opts.Datagrams.HasSmallBuffer() {
			opts.Log.Info("the system limits the buffer for peers' datagrams, so a busy machine may lose some: raise net.core.rmem_max to 8388608")
		}
		t.pump = newPump(opts.Datagrams)
		context.AfterFunc(t.ctx, func() { _ = opts.Datagrams.Close() })
		t.running.Go(func() { t.pump.send(t.ctx) })
		t.running.Go(func() { t.pump.receive(t.complain) })
	}
	t.SetMembers(nil)
	t.running.Go(func() { t.watch(t.ctx) })
	t.running.Go(func() { t.accept(l) })
	return t
}

// Send queues m for its next hop. It never blocks.
func (t *Transport) Send(m *wire.Message) {
	if p := t.peer(m.Hop(t.opts.Self)); p != nil {
		p.links[laneOf(m)].send(m)
	}
}

// SetMembers gives the members, whom the cluster file may not all name. It keeps the slice.
func (t *Transport) SetMembers(members []wire.Member) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.members = members
	for _, m := range members {
		if m.Address != "" {
			t.noteAddress(m)
		}
	}
	t.reconcile()
}

// noteAddress drops the file's address for a name that was removed and added again elsewhere.
func (t *Transport) noteAddress(m wire.Member) {
	if _, inFile := t.file[m.Node]; !inFile {
		return
	}
	if last, known := t.logged[m.Node]; known && last != m.Address {
		delete(t.file, m.Node)
	}
	t.logged[m.Node] = m.Address
}

// Traffic returns the figures for each present peer.
func (t *Transport) Traffic() map[wire.NodeID]Traffic {
	t.mu.RLock()
	defer t.mu.RUnlock()
	traffic := make(map[wire.NodeID]Traffic, len(t.peers))
	for name, p := range t.peers {
		connected, udp := p.welcomed.Load() == int32(messageLanes), p.path.inUse.Load()
		traffic[name] = Traffic{
			Sent: p.sent.Load(), Received: p.received.Load(), Dropped: p.dropped.Load(),
			Connected: connected, Version: int(p.version.Load()),
			UDP: udp, Fallback: connected && p.isFar.Load() && !udp, Path: p.path.view(),
		}
	}
	return traffic
}

// Close gives the queued messages a moment to be written, and then ends every
// connection. Deliver must no longer block.
func (t *Transport) Close() {
	const linger, poll = 200 * time.Millisecond, 2 * time.Millisecond
	for end := time.Now().Add(linger); t.writing() && time.Now().Before(end); {
		time.Sleep(poll)
	}
	t.mu.Lock()
	t.cancel()
	t.mu.Unlock()
	t.running.Wait()
}

func (t *Transport) writing() bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, p := range t.peers {
		if p.welcomed.Load() > 0 && (p.unwritten.Load() > 0 || p.path.isWriting()) {
			return true
		}
	}
	return false
}

func (t *Transport) peer(name wire.NodeID) *peer {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.peers[name]
}

// reconcile restores the invariant of t.peers. The caller holds t.mu.
func (t *Transport) reconcile() {
	if t.ctx.Err() != nil {
		return
	}
	addresses := map[wire.NodeID]string{}
	for key, c := range t.callers {
		addresses[key.node] = c.address
	}
	for _, m := range t.members {
		if m.Address != "" {
			addresses[m.Node] = m.Address
		}
	}
	maps.Copy(addresses, t.file)
	delete(addresses, t.opts.Self)
	for name, p := range t.peers {
		if address, wanted := addresses[name]; !wanted || address != p.address {
			p.stop()
			delete(t.peers, name)
		}
	}
	for name, address := range addresses {
		if t.peers[name] == nil {
			t.peers[name] = t.startPeer(name, address)
		}
	}
}
