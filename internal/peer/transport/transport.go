// Package transport carries messages and snapshots between nodes: over TCP within a region, and
// over UDP between regions, wherever that gets through.
package transport

import (
	"cmp"
	"context"
	"crypto/x509"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	calls "github.com/perchdb/perch/internal/protocol/link"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/tcp"
	"github.com/perchdb/perch/internal/sys/udp"
)

// Options configure a Transport.
type Options struct {
	Cluster string
	Self    wire.NodeID
	Region  string

	// Datagrams has the same port as the listener, and the transport owns it. If it is nil, only TCP is used.
	Datagrams udp.Conn

	// Dial reaches peers. Nil means the system's sockets.
	Dial tcp.DialFunc

	// Addresses are the peer addresses in this node's cluster file, its own
	// among them. They overrule all others: this node's way to a peer may lead
	// through a proxy that no other node knows of. But one is dropped when the
	// log gives its name a new address, since the name is then another machine's.
	Addresses map[wire.NodeID]string

	// Deliver is called with each message, on its connection's goroutine. While
	// it blocks, that lane of that peer is held back and no other.
	Deliver func(*wire.Message)

	// Offer takes Deliver's place on goroutines that serve many peers, so it must not
	// block. A message that it declines goes to Deliver.
	Offer func(*wire.Message) bool

	// ServeSnapshot is called with each connection that DialSnapshot opens. The
	// connection is closed when it returns, or when ctx ends.
	ServeSnapshot func(ctx context.Context, from wire.NodeID, conn net.Conn)

	// ServeScan, if set, is the same for DialScan.
	ServeScan func(ctx context.Context, from wire.NodeID, conn net.Conn)

	// Caller gets a connection to each peer that has an Answer. That makes the session for each such connection. Both may be nil.
	Caller *calls.Caller
	Answer func(from wire.NodeID, wake func()) *calls.Session

	// Unstarted reports whether this node has yet to know of a ballot. It may be nil.
	Unstarted func() bool

	// Refused is told of each node that is turned away although it has this cluster's name, has proved
	// that to Security, and does not say that it is Unstarted. It may be nil, and must not block.
	Refused func(from wire.NodeID)

	// Security is nil for plain TCP.
	Security Security

	// Trusts says whether Security would still accept a chain of certificates. It is for Recheck, and may be nil.
	Trusts func(chain []*x509.Certificate) error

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
// by a second connection: see copier. Between regions the connections mostly stand by, and the
// lanes go as datagrams: see path.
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
	pump    *pump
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

// Start accepts peers on l, which it owns from now on, and dials them.
func Start(l net.Listener, opts Options) *Transport {
	t := &Transport{opts: opts, callers: map[laneKey]*caller{}, peers: map[wire.NodeID]*peer{}}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.redials = semaphore.NewWeighted(int64(cmp.Or(opts.MaxRedials, 4096)))
	t.file = maps.Clone(opts.Addresses)
	t.pump = newPump(opts.Datagrams)
	if socket := opts.Datagrams; socket != nil {
		t.running.Go(func() { t.pump.receive(t.complain) })
		t.running.Go(func() { t.pump.send(t.ctx) })
		t.running.Go(func() {
			<-t.ctx.Done()
			_ = socket.Close()
		})
	}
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
	if p.path.way() == byTCP && p.copier.wants(m.Body, time.Now) {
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

// SetNames takes the addresses in the cluster file as it is now. Names that are gone from both the file and the
// members are dialled no more. A peer that has answered at an address keeps it until the next start, so that an
// operator can edit the files before moving a node. Any other address counts at once, since the last may have been wrong.
func (t *Transport) SetNames(addresses map[wire.NodeID]string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	file := maps.Clone(addresses)
	for name, address := range t.file {
		isKept := t.members[name] != ""
		if p := t.peers[name]; file[name] != "" {
			isKept = p == nil || p.hasAnswered.Load() // This node is no peer.
		}
		if isKept {
			file[name] = address
		}
	}
	t.file = file
	t.reconcile()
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

func (t *Transport) writing() bool { return slices.ContainsFunc(t.allPeers(), (*peer).isWriting) }

func (t *Transport) allPeers() []*peer {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return slices.Collect(maps.Values(t.peers))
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
