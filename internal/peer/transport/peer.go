package transport

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/perchdb/perch/internal/peer/route"
	"github.com/perchdb/perch/internal/poll"
	"github.com/perchdb/perch/internal/wire"
)

const (
	// dialTimeout allows for any round trip on earth, several times over.
	dialTimeout = 3 * time.Second

	handshakeTimeout = 10 * time.Second

	// ackTimeout ends a lane whose bytes the peer's kernel does not take. Left to
	// itself, TCP doubles its wait at each try, and may notice a healed partition
	// only minutes later. The kernel of a paused peer takes bytes until its buffer
	// is full; if a lane ends then, only a stale backlog is lost.
	ackTimeout = time.Second
)

// peer is the way to one other node.
type peer struct {
	t       *Transport
	name    wire.NodeID
	address string
	log     *slog.Logger
	ctx     context.Context // ends on stop
	stop    context.CancelFunc
	links   [messageLanes]*link
	path    *path

	transfer atomic.Pointer[inTransfer] // the last snapshot that was asked of it

	logReceived atomic.Uint64 // bytes on the log lane
	isFull      atomic.Bool

	// These belong to Transport.watch.
	gauge      route.Gauge
	logCounted uint64

	sent, received, dropped atomic.Uint64
	unwritten               atomic.Int64 // messages queued or being written
	welcomed                atomic.Int32 // lanes that are up
	version                 atomic.Int32 // as last agreed
	isFar                   atomic.Bool  // it has agreed to take datagrams
}

func (t *Transport) startPeer(name wire.NodeID, address string) *peer {
	ctx, stop := context.WithCancel(t.ctx)
	p := &peer{t: t, name: name, address: address, ctx: ctx, stop: stop, log: t.opts.Log.With("peer", name, "address", address)}
	p.path = newPath(p)
	for lane := range messageLanes {
		p.links[lane] = newLink(p, lane)
	}
	for _, l := range p.links {
		t.running.Go(func() { l.run(ctx) })
	}
	return p
}

// dial leaves keep-alive probes to the acceptor. Under ackTimeout, one lost probe would end a connection.
func (p *peer) dial(ctx context.Context) (net.Conn, error) {
	return (&net.Dialer{Timeout: dialTimeout, KeepAlive: -1, Control: func(_, _ string, raw syscall.RawConn) error {
		newCongestion(raw).use(byLoss)
		return nil
	}}).DialContext(ctx, "tcp", p.address)
}

// greet secures a dialled connection and says hello. The connection is closed
// when ctx ends, whatever greet returns.
func (p *peer) greet(ctx context.Context, raw net.Conn, h hello) (net.Conn, error) {
	context.AfterFunc(ctx, func() { _ = raw.Close() })
	conn := poll.Quiet(raw)
	if security := p.t.opts.Security; security != nil {
		ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		var err error
		if conn, err = security.Client(ctx, conn, p.name); err != nil {
			return nil, err
		}
	}
	conn = metered{conn, p}
	return conn, writeJSON(conn, h)
}

// prepareLane applies ackTimeout, and returns how many bytes a packet takes. On a system
// that can do neither, the lane works as well, and only recovers later.
func prepareLane(raw syscall.RawConn) (segment int) {
	_ = raw.Control(func(fd uintptr) {
		_ = setAckTimeout(int(fd), ackTimeout)
		segment, _ = syscall.GetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG)
	})
	return max(segment, usualSegment)
}

// metered counts a connection's bytes toward its peer.
type metered struct {
	net.Conn
	peer *peer
}

func (c metered) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.peer.received.Add(uint64(n))
	return n, err
}

func (c metered) Write(b []byte) (int, error) {
	n, err := c.Conn.Write(b)
	c.peer.sent.Add(uint64(n))
	return n, err
}
