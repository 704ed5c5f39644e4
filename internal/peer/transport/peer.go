package transport

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/poll"
	"github.com/perchdb/perch/internal/sys/tcp"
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

	// stallTimeout ends a snapshot that makes no progress.
	stallTimeout = 30 * time.Second
)

// peer is the way to one other node.
type peer struct {
	t       *Transport
	name    wire.NodeID
	address string
	log     *slog.Logger
	stop    context.CancelFunc
	links   [wire.Lanes]*link
	copier  copier

	sent, received, dropped atomic.Uint64
	unwritten               atomic.Int64 // messages queued or being written
	welcomed                atomic.Int32 // lanes that are up
}

func (t *Transport) startPeer(name wire.NodeID, address string) *peer {
	ctx, stop := context.WithCancel(t.ctx)
	p := &peer{t: t, name: name, address: address, stop: stop, log: t.opts.Log.With("peer", name, "address", address)}
	for lane := range wire.Lanes {
		l := newLink(p, lane)
		p.links[lane] = l
		t.running.Go(func() { l.run(ctx) })
	}
	return p
}

func (p *peer) dial(ctx context.Context) (net.Conn, error) {
	return tcp.Dialer{Timeout: dialTimeout, Control: func(_, _ string, raw syscall.RawConn) error {
		newCongestion(raw).use(byLoss)
		return nil
	}}.Dial(ctx, p.address)
}

// noteCaller lets a node that has started without DNS dial a peer where that peer called from.
func (p *peer) noteCaller(from net.Addr) {
	if ip, _, err := net.SplitHostPort(from.String()); err == nil {
		tcp.SystemNames.Suggest(p.address, ip)
	}
}

// greet secures a dialled connection and says hello. The connection is closed
// when ctx ends, whatever greet returns.
func (p *peer) greet(ctx context.Context, raw net.Conn, lane wire.Lane) (net.Conn, error) {
	context.AfterFunc(ctx, func() { _ = raw.Close() })
	conn := poll.Quiet(raw)
	if security := p.t.opts.Security; security != nil {
		ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		var err error
		if conn, err = security.Client(ctx, conn, p.name); err != nil {
			if conn != nil { // see Options.Refused
				_ = writeJSON(conn, p.t.hello(p.name, lane))
			}
			return nil, err
		}
	}
	conn = metered{conn, p}
	return conn, writeJSON(conn, p.t.hello(p.name, lane))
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

// stallGuard fails a read or write after stallTimeout without either.
type stallGuard struct{ net.Conn }

func (c stallGuard) Read(b []byte) (int, error) {
	c.extend()
	return c.Conn.Read(b)
}

func (c stallGuard) Write(b []byte) (int, error) {
	c.extend()
	return c.Conn.Write(b)
}

func (c stallGuard) extend() {
	_ = c.SetDeadline(time.Now().Add(stallTimeout)) // if it is closed, the next call says so
}
