package transport

import (
	"context"
	"log/slog"
	"math/rand/v2"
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
)

// peer is the way to one other node.
type peer struct {
	t       *Transport
	name    wire.NodeID
	address string
	log     *slog.Logger
	ctx     context.Context // ends on stop
	stop    context.CancelFunc
	series  uint64 // names the numbering of the outboxes
	links   [wire.Lanes]*link
	path    *path
	copier  copier
	pulse   pulse

	takesRequests atomic.Bool // by its last verdict
	isFar         atomic.Bool // by the same, it is in another region and can use datagrams
	tunnels       tunnels

	proofs   proofs
	trusted  context.Context // ends when one of the proofs no longer holds
	distrust context.CancelFunc

	transfer atomic.Pointer[inTransfer] // the snapshot that was last asked of it

	sent, received, dropped atomic.Uint64
	expected                atomic.Int64 // the rate given to KeepOpen since the path last looked
	logReceived             atomic.Uint64
	welcomed                atomic.Int32 // lanes that are up
	hasAnswered             atomic.Bool  // a lane has been up, so the address was right
}

func (t *Transport) startPeer(name wire.NodeID, address string) *peer {
	p := t.newPeer(name, address)
	for _, l := range p.links {
		t.running.Go(func() { l.run(p.ctx) })
	}
	if t.opts.Caller != nil {
		t.running.Go(p.keepCalling)
	}
	t.running.Go(func() {
		<-p.ctx.Done()
		p.path.close()
	})
	return p
}

func (t *Transport) newPeer(name wire.NodeID, address string) *peer {
	p := &peer{t: t, name: name, address: address, series: rand.Uint64() | 1, log: t.opts.Log.With("peer", name, "address", address)}
	p.ctx, p.stop = context.WithCancel(t.ctx)
	p.trusted, p.distrust = context.WithCancel(context.Background())
	p.path = newPath(p)
	for lane := range wire.Lanes {
		p.links[lane] = newLink(p, lane)
	}
	return p
}

// isWriting reports whether messages are on their way that would be lost if the node stopped now.
func (p *peer) isWriting() bool {
	for _, l := range p.links {
		if !l.outbox.isEmpty() || l.isWriting.Load() {
			return p.welcomed.Load() > 0
		}
	}
	return false
}

func (p *peer) dial(ctx context.Context) (net.Conn, error) {
	return tcp.Dialer{Via: p.t.opts.Dial, Timeout: dialTimeout, Control: func(_, _ string, raw syscall.RawConn) error {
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
func (p *peer) greet(ctx context.Context, raw net.Conn, h hello) (net.Conn, error) {
	context.AfterFunc(ctx, func() { _ = raw.Close() })
	conn := poll.Quiet(raw)
	if security := p.t.opts.Security; security != nil {
		ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		var err error
		if conn, err = security.Client(ctx, conn, p.name); err != nil {
			if conn != nil { // see Options.Refused
				_ = writeJSON(conn, h)
			}
			return nil, err
		}
		if err := p.noteProof(conn); err != nil {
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
	if n > 0 {
		c.peer.received.Add(uint64(n))
		c.peer.pulse.note(c.peer.t.pump.now())
	}
	return n, err
}

func (c metered) Write(b []byte) (int, error) {
	n, err := c.Conn.Write(b)
	c.peer.sent.Add(uint64(n))
	return n, err
}
