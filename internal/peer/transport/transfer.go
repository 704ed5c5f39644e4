package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/queue"
)

// A snapshot has a TCP connection of its own. Between regions only the request goes that way, and
// the answer takes the path's spare lane. There it waits behind all messages and makes no queue in
// the network. Nor is it bound by the kernel's buffers, which by default let TCP carry only about
// 10 MB a second across an ocean.
//
// Each frame on that lane starts with the number of its transfer, so that the rest of one that
// was broken off is not taken for the next. A frame with nothing more ends the transfer.
const (
	transferNumberSize = 8
	transferFrameSize  = 64 << 10
	transferQueueSize  = 1 << 20

	// stallTimeout ends a snapshot that makes no progress.
	stallTimeout = 30 * time.Second
)

// DialSnapshot opens a connection to the given node's Options.ServeSnapshot.
// It is closed when ctx ends, which the caller must see to.
func (t *Transport) DialSnapshot(ctx context.Context, to wire.NodeID) (net.Conn, error) {
	p := t.peer(to)
	if p == nil {
		return nil, fmt.Errorf("no address is known for %s: add it to this node's cluster file", to)
	}
	ctx = p.whileTrusted(ctx)
	conn, err := p.dial(ctx)
	if err != nil {
		return nil, err
	}
	in := newInTransfer(ctx)
	p.transfer.Store(in)
	h := t.hello(to, snapshotLane)
	h.Transfer = in.number
	if conn, err = p.greet(ctx, conn, h); err != nil {
		return nil, err
	}
	v, err := readVerdict(stallGuard{conn})
	if err == nil && v.Datagrams { // A second one says whether they get through.
		v, err = readVerdict(stallGuard{conn})
	}
	if err != nil {
		return nil, err
	}
	if !v.Datagrams {
		return stallGuard{conn}, nil
	}
	_ = conn.SetDeadline(time.Time{}) // if it is closed, the next read says so
	go func() {
		_, _ = io.Copy(io.Discard, conn) // The source hangs up only if it fails.
		_ = in.pipe.Close()
	}()
	return split{conn, stallGuard{in.reader}, conn, func() { _ = in.reader.Close() }}, nil
}

// A split is a connection whose two directions go different ways.
type split struct {
	net.Conn
	reader io.Reader
	writer io.Writer
	hangUp context.CancelFunc
}

func (s split) Read(b []byte) (int, error)  { return s.reader.Read(b) }
func (s split) Write(b []byte) (int, error) { return s.writer.Write(b) }

// Close ends a call that is waiting in either direction.
func (s split) Close() error {
	s.hangUp()
	return s.Conn.Close()
}

// An inTransfer is a snapshot that this node expects on a path.
type inTransfer struct {
	number       uint64
	pipe, reader net.Conn // the two ends
}

func newInTransfer(ctx context.Context) *inTransfer {
	in := &inTransfer{number: rand.Uint64() | 1}
	in.pipe, in.reader = net.Pipe()
	context.AfterFunc(ctx, func() { _ = in.reader.Close() })
	return in
}

// A transferInflow is the consumer of a path's spare lane.
type transferInflow struct {
	peer   *peer
	frames frames
}

func (*transferInflow) offer() error { return nil }

func (f *transferInflow) consume() error {
	payload, err := f.frames.next(headerSize + transferNumberSize + transferFrameSize)
	if err != nil {
		return err
	}
	if len(payload) < transferNumberSize {
		return errGarbled
	}
	in, data := f.peer.transfer.Load(), payload[transferNumberSize:]
	if in == nil || in.number != binary.BigEndian.Uint64(payload) {
		return nil
	}
	defer context.AfterFunc(f.peer.ctx, func() { _ = in.pipe.Close() })()
	if _, err := (stallGuard{in.pipe}).Write(data); err != nil || len(data) == 0 {
		_ = in.pipe.Close()
	}
	return nil
}

// An outTransfer is a snapshot that this node sends on a path.
type outTransfer struct {
	path   *path
	number uint64
	frames *queue.Queue[[]byte]
	hangUp context.CancelFunc
}

// serveSnapshot answers a hello that asked for one.
func (p *peer) serveSnapshot(ctx context.Context, conn net.Conn, h hello) {
	var v verdict
	if p.t.takesDatagrams(h) {
		v.Datagrams = p.path.awaitUse(ctx)
		if writeJSON(conn, v) != nil {
			return
		}
	}
	if v.Datagrams {
		p.serveOnPath(ctx, conn, h)
	} else {
		p.t.opts.ServeSnapshot(ctx, p.name, stallGuard{conn})
	}
}

// awaitUse reports whether the path is in use. A node asks for a snapshot as soon as it has
// started, so a path that is not known to be blocked is given time.
func (p *path) awaitUse(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, longestStart/2)
	defer cancel()
	for {
		var t Traffic
		p.describe(&t)
		if t.UDP || t.Fallback || !clock.Sleep(ctx, choiceInterval) {
			return t.UDP
		}
	}
}

func (p *peer) serveOnPath(ctx context.Context, conn net.Conn, h hello) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	out := &outTransfer{p.path, h.Transfer, queue.New[[]byte](transferQueueSize, nil), hangUp}
	context.AfterFunc(ctx, out.frames.Close)
	if !p.path.beginTransfer(out) {
		return
	}
	defer p.path.endTransfer(out)
	// No write on the path fails when the fetcher hangs up. Only a read of its connection shows that.
	pipe, request := net.Pipe()
	context.AfterFunc(ctx, func() { _ = pipe.Close() })
	p.t.running.Go(func() {
		_, _ = io.Copy(pipe, conn) // ends with the connection, at the latest
		hangUp()
	})
	p.t.opts.ServeSnapshot(ctx, p.name, split{conn, stallGuard{request}, out, hangUp})
	if out.put(nil) == nil {
		// The end is still on its way, and the fetcher would take a closed connection for a failure.
		_ = request.SetDeadline(time.Now().Add(lingerTimeout)) // if it is closed, the read says so
		_, _ = io.Copy(io.Discard, request)
	}
}

// lingerTimeout is how long the slowest link may take for what is queued and in flight.
const lingerTimeout = 5 * time.Minute

func (t *outTransfer) Write(b []byte) (int, error) {
	for part := range slices.Chunk(b, transferFrameSize) {
		if err := t.put(part); err != nil {
			return 0, err
		}
	}
	return len(b), nil
}

func (t *outTransfer) put(data []byte) error {
	frame := make([]byte, 0, headerSize+transferNumberSize+len(data))
	frame = appendFrame(frame, func(b []byte) []byte { return append(binary.BigEndian.AppendUint64(b, t.number), data...) })
	stalled := time.AfterFunc(stallTimeout, t.hangUp)
	defer stalled.Stop()
	if !t.frames.Put(frame, len(frame)) {
		return errors.New("the peer hung up, stopped reading, or can no longer be reached over UDP")
	}
	t.path.wake()
	return nil
}

// beginTransfer reports whether the path is still in use.
func (p *path) beginTransfer(t *outTransfer) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.way() == byTCP {
		return false
	}
	p.out.transfer = t
	return true
}

func (p *path) endTransfer(t *outTransfer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.out != nil && p.out.transfer == t {
		p.out.transfer = nil
	}
}

// breakOffTransfer has the fetcher ask again, and go on from where it is. The caller holds p.mu, as for the next two.
func (p *path) breakOffTransfer() {
	if t := p.out.transfer; t != nil {
		t.hangUp()
	}
}

func (p *path) transferWaits() bool {
	t := p.out.transfer
	return t != nil && p.state.Wants(int(transferLane)) && !t.frames.IsEmpty()
}

// takeTransfer moves frames of the snapshot to its lane.
func (p *path) takeTransfer() {
	if p.transferWaits() {
		for _, frame := range p.out.transfer.frames.Take(nil, writeBatch) {
			p.state.Write(int(transferLane), frame)
		}
	}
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
