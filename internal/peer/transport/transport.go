// Package transport carries messages and snapshots between nodes, over TCP.
package transport

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// Options configure a Transport.
type Options struct {
	Cluster string
	Self    wire.NodeID

	// Addresses are the peer addresses in this node's cluster file, its own
	// among them. They overrule all others: this node's way to a peer may lead
	// through a proxy that no other node knows of. But one is dropped when the
	// log gives its name a new address, since the name is then another machine's.
	Addresses map[wire.NodeID]string

	// Deliver is called with each message, on its connection's goroutine. While
	// it blocks, that lane of that peer is held back and no other.
	Deliver func(*wire.Message)

	// Offer takes Deliver's place on the workers of a poll.Listener, so it must not
	// block. A message that it declines goes to Deliver.
	Offer func(*wire.Message) bool

	// ServeSnapshot is called with each connection that DialSnapshot opens. The
	// connection is closed when it returns, or when ctx ends.
	ServeSnapshot func(ctx context.Context, from wire.NodeID, conn net.Conn)

	// Unstarted reports whether this node has yet to know of a ballot. It may be nil.
	Unstarted func() bool

	// Refused is told of each node that is turned away although it has this cluster's name, has proved
	// that to Security, and does not say that it is Unstarted. It may be nil, and must not block.
	Refused func(from wire.NodeID)

	// Security is nil for plain TCP.
	Security Security

	// MaxStrangers bounds the accepted connections that have not finished the handshake.
	// It is 1,024 unless set.
	MaxStrangers int

	// MaxRedials bounds the attempts to reach peers that overlap an earlier attempt of their
	// lane. Each holds a descriptor. It is 4,096 unless set.
	MaxRedials int

	Log *slog.Logger
}

// Security authenticates and encrypts connections, beneath the handshake.
type Security interface {
	// Client secures a connection that must lead to the given node. If it leads to another
	// node of the cluster, the error may come with a connection, which gets a hello and no more.
	Client(ctx context.Context, conn net.Conn, to wire.NodeID) (net.Conn, error)

	// Server secures an accepted connection, and says which node dialled it.
	Server(ctx context.Context, conn net.Conn) (net.Conn, wire.NodeID, error)
}

// Transport keeps one connection to each peer for each lane, so that reports
// and leases never queue behind the log. While packets are being lost, they also go
// by a second connection: see copier.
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
	redials *semaphore.Weighted // see Options.MaxRedials

	complained atomic.Int64 // when complain last logged, in Unix nanoseconds

	mu      sync.RWMutex
	members map[wire.NodeID]string // addresses in the log
	voters  map[wire.NodeID]bool   // has every member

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
	Address        string // where it is dialled
}

// Start accepts peers on l, which it owns from now on, and dials them.
func Start(l net.Listener, opts Options) *Transport {
	t := &Transport{opts: opts, callers: map[laneKey]*caller{}, peers: map[wire.NodeID]*peer{}}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.redials = semaphore.NewWeighted(int64(cmp.Or(opts.MaxRedials, 4096)))
	t.file = maps.Clone(opts.Addresses)
	t.SetMembers(nil)
	t.running.Go(func() { t.accept(l) })
	return t
}

// Send queues m for its next hop. It never blocks.
func (t *Transport) Send(m *wire.Message) {
	p := t.peer(m.Hop(t.opts.Self))
	if p == nil {
		return
	}
	p.links[m.Body.Lane()].send(m)
	if p.copier.wants(m.Body, time.Now) {
		p.links[copyLane].send(m)
	}
}

// SetMembers gives the addresses of nodes that the cluster file may not name.
func (t *Transport) SetMembers(members []wire.Member) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.members = map[wire.NodeID]string{}
	t.voters = map[wire.NodeID]bool{}
	for _, m := range members {
		t.voters[m.Node] = m.Voter
		if m.Address != "" {
			t.members[m.Node] = m.Address
		}
	}
	t.reconcile()
}

// SetNames takes the addresses in the cluster file as it is now. New names count at once, and those that are gone
// from both the file and the members are dialled no more. Any other keeps its address until the next start,
// so that an operator can edit the files before moving a node.
func (t *Transport) SetNames(addresses map[wire.NodeID]string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	file := maps.Clone(addresses)
	for name, address := range t.file {
		if file[name] != "" || t.members[name] != "" {
			file[name] = address
		}
	}
	t.file = file
	t.reconcile()
}

// DialSnapshot opens a connection to the given node's Options.ServeSnapshot.
// It is closed when ctx ends, which the caller must see to.
func (t *Transport) DialSnapshot(ctx context.Context, to wire.NodeID) (net.Conn, error) {
	p := t.peer(to)
	if p == nil {
		return nil, fmt.Errorf("no address is known for %s: add it to this node's cluster file", to)
	}
	conn, err := p.dial(ctx)
	if err != nil {
		return nil, err
	}
	if conn, err = p.greet(ctx, conn, snapshotLane); err != nil {
		return nil, err
	}
	conn = stallGuard{conn}
	return conn, readVerdict(conn)
}

// Traffic returns the figures for each present peer.
func (t *Transport) Traffic() map[wire.NodeID]Traffic {
	t.mu.RLock()
	defer t.mu.RUnlock()
	traffic := make(map[wire.NodeID]Traffic, len(t.peers))
	for name, p := range t.peers {
		traffic[name] = Traffic{p.sent.Load(), p.received.Load(), p.dropped.Load(), p.welcomed.Load() == int32(wire.Lanes), p.address}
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
		if p.welcomed.Load() > 0 && p.unwritten.Load() > 0 {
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

// openingTurn says whether the lane to a peer is worth opening, and how long it should wait for that.
// It is if one end could lead the other. Lanes with a reader take turns, by chance, since those of
// all readers at once could fill a voter's network.
func (t *Transport) openingTurn(name wire.NodeID) (wait time.Duration, worthIt bool) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	theirs, ours := t.voters[name], t.voters[t.opts.Self]
	if theirs == ours {
		return 0, ours
	}
	return rand.N(time.Duration(len(t.voters)) * openingSpacing), true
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
	maps.Copy(addresses, t.members)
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
