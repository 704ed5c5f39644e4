package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/lobby"
	"github.com/perchdb/perch/internal/sys/poll"
)

const (
	// maxAccepted bounds the connections from peers, and from strangers.
	maxAccepted = 8192

	// maxStrangerBytes is ample for a handshake. TLS alone would buffer four times as much.
	maxStrangerBytes = 64 << 10

	complaintInterval = 10 * time.Second
)

type laneKey struct {
	node wire.NodeID
	lane wire.Lane
	scan uint64 // Scans run side by side, so each has a key of its own.
}

// caller is a connection that a peer dialled.
type caller struct {
	order   uint64 // in which it was accepted
	address string // at which the peer says it listens
	hangUp  context.CancelFunc
}

func (t *Transport) accept(l net.Listener) {
	t.running.Go(func() {
		<-t.ctx.Done()
		_ = l.Close()
	})
	room := semaphore.NewWeighted(maxAccepted)
	strangers := lobby.New(cmp.Or(t.opts.MaxStrangers, 1024))
	for order := uint64(0); room.Acquire(t.ctx, 1) == nil; order++ {
		conn, err := l.Accept()
		if err != nil {
			room.Release(1)
			if t.ctx.Err() == nil { // out of descriptors, perhaps
				t.complain("cannot accept peers", err)
				time.Sleep(firstRedial)
			}
			continue
		}
		stay := strangers.Enter(t.ctx, conn)
		t.running.Go(func() {
			defer room.Release(1)
			defer stay.Close()
			if err := t.serve(conn, stay, order); err != nil {
				t.complain("ended a connection to the peer port", fmt.Errorf("from %s: %w", conn.RemoteAddr(), err))
			}
		})
	}
}

// serve returns an error only if an operator should hear of it.
func (t *Transport) serve(raw net.Conn, stay *lobby.Guest, order uint64) error {
	ctx, hangUp := context.WithCancel(stay.Context())
	defer hangUp()
	context.AfterFunc(ctx, func() { _ = raw.Close() })
	beneath := &movable{raw}
	conn, h, err := t.welcome(ctx, beneath)
	if conn == nil {
		return err
	}
	stay.Leave()
	key, c := laneKey{node: h.From, lane: h.Lane}, &caller{order, h.Address, hangUp}
	if h.Lane == scanLane {
		key.scan = order
	}
	p := t.register(key, c)
	defer t.unregister(key, c)
	if p == nil {
		return nil
	}
	defer context.AfterFunc(p.ctx, hangUp)() // Its successor must have both directions.
	if err := p.noteProof(conn); err != nil {
		return err
	}
	p.noteCaller(raw.RemoteAddr())
	conn = metered{conn, p}
	if h.Lane == requestLane {
		return p.answer(ctx, beneath, conn)
	}
	if h.Lane == scanLane {
		p.serveScan(ctx, conn)
		return nil
	}
	if h.Lane == snapshotLane {
		pace(raw)
		p.serveSnapshot(ctx, conn, h)
		return nil
	}
	series := p.path.joinSeries(h.Series)
	defer context.AfterFunc(series.ctx, hangUp)()
	l := p.links[h.Lane]
	l.called.Ring()
	if l.receiver.Acquire(ctx, 1) != nil {
		return nil
	}
	defer l.receiver.Release(1)
	lender, _ := raw.(poll.Lender)
	return p.receive(ctx, conn, lender, h, series)
}

// welcome does the acceptor's half of the handshake. It returns no connection
// if that fails, and no error either if the caller merely went away.
func (t *Transport) welcome(ctx context.Context, conn net.Conn) (_ net.Conn, h hello, err error) {
	_ = conn.SetDeadline(time.Now().Add(handshakeTimeout)) // if it is closed, reading says so
	var proven wire.NodeID
	if t.opts.Security != nil {
		limited := &rationed{Conn: conn, left: maxStrangerBytes}
		if conn, proven, err = t.opts.Security.Server(ctx, limited); err != nil {
			return nil, h, err
		}
		limited.lifted = true
	}
	if h, err = readJSON[hello](conn); errors.Is(err, errGarbled) {
		return nil, h, errors.New("that is not a Perch node: point clients at the client address, and browsers at the admin address")
	} else if err != nil {
		return nil, h, nil
	}
	v := verdict{Refusal: t.judge(h), Datagrams: t.takesDatagrams(h), Compressed: true, Requests: t.opts.Answer != nil}
	if t.opts.Security != nil && proven != h.From {
		v.Refusal = refusal(fmt.Sprintf("%q has the credentials of %q: give it its own", h.From, proven))
	}
	if v.Refusal != "" && h.Cluster == t.opts.Cluster && !h.Unstarted && t.opts.Refused != nil {
		t.opts.Refused(cmp.Or(proven, h.From))
	}
	if writeJSON(conn, v) != nil {
		return nil, h, nil
	}
	if v.Refusal != "" {
		// To close with bytes unread would reset the connection, and might lose the verdict.
		_, _ = io.Copy(io.Discard, conn)
		return nil, h, v.Refusal
	}
	_ = conn.SetDeadline(time.Time{})
	return conn, h, nil
}

// A rationed connection fails once too much has been read from it, until the limit is lifted.
type rationed struct {
	net.Conn
	left   int
	lifted bool
}

func (r *rationed) Read(b []byte) (int, error) {
	if r.lifted {
		return r.Conn.Read(b)
	}
	if r.left == 0 {
		return 0, errors.New("its handshake is too long")
	}
	n, err := r.Conn.Read(b[:min(len(b), r.left)])
	r.left -= n
	return n, err
}

// register makes c the connection of its lane, and returns its peer. A peer
// dials again only when it has given up on the last connection, so of two the
// older is ended. If that is c, or the transport is closing, it returns nil.
func (t *Transport) register(key laneKey, c *caller) *peer {
	t.mu.Lock()
	defer t.mu.Unlock()
	if other := t.callers[key]; other != nil {
		if other.order > c.order {
			return nil
		}
		other.hangUp()
	}
	t.callers[key] = c
	t.reconcile()
	return t.peers[key.node]
}

func (t *Transport) unregister(key laneKey, c *caller) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.callers[key] == c {
		delete(t.callers, key)
		t.reconcile()
	}
}

// complain logs a trouble that may come back many times a second, at most once
// in complaintInterval.
func (t *Transport) complain(what string, err error) {
	now, last := time.Now().UnixNano(), t.complained.Load()
	if time.Duration(now-last).Abs() >= complaintInterval && t.complained.CompareAndSwap(last, now) {
		t.opts.Log.Warn(what, "error", err)
	}
}
