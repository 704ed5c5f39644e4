package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/poll"
	"github.com/perchdb/perch/internal/sys/queue"
)

// requestLane marks a connection of package link, within a region. The dialler sends requests on it, and gets the replies. Neither passes the loop.
const requestLane wire.Lane = 253

// An exchange is either end of such a connection.
type exchange interface {
	Take(dst []byte) (_ []byte, found bool)
}

// keepCalling keeps the connection open while it is idle too, since a node loses its lease without warning.
func (p *peer) keepCalling() {
	for wait := time.Duration(0); clock.Sleep(p.ctx, wait); {
		wait = steadyRedial
		if p.welcomed.Load() == 0 || !p.takesRequests.Load() { // The lanes find out when the peer is back, and say why it is not.
			continue
		}
		call := p.call
		if p.isFar.Load() {
			call = p.callByTunnel
		}
		if _, refused := errors.AsType[refusal](call()); refused {
			wait = refusedRedial
		}
	}
}

// noteVerdict takes a lane's. The peer may have come back as an earlier release, which must be sent no segment.
func (p *peer) noteVerdict(v verdict) {
	p.isFar.Store(v.Datagrams)
	p.takesRequests.Store(v.Requests)
}

// call returns when its connection has ended.
func (p *peer) call() error {
	ctx, hangUp := context.WithCancel(p.ctx)
	defer hangUp()
	raw, err := p.dial(ctx)
	if err != nil {
		return err
	}
	limitSilence(raw)
	_ = raw.SetDeadline(time.Now().Add(handshakeTimeout)) // if it is closed, the next call says so
	conn, err := p.greet(ctx, raw, p.t.hello(p.name, requestLane))
	if err == nil {
		_, err = readVerdict(conn)
	}
	if err != nil {
		return err
	}
	_ = raw.SetDeadline(time.Time{})
	return p.callOn(ctx, conn)
}

// callOn leaves a read of conn under way, which the end of ctx must end. So does answerOn.
func (p *peer) callOn(ctx context.Context, conn io.ReadWriter) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	bell := queue.NewBell()
	line := p.t.opts.Caller.Connect(p.name, bell.Ring)
	defer line.Close()
	p.t.running.Go(func() {
		defer hangUp()
		_ = readFrames(conn, line.Receive) // The lanes complain of whatever has ended it.
	})
	return writeFrames(ctx, conn, line, bell)
}

// A movable lies beneath an accepted connection's TLS, so that its socket can be exchanged after the handshake.
type movable struct{ net.Conn }

// answer serves a connection that a peer's call has opened. The loop reads the other lanes itself, between naps, and a request must not wait for that.
func (p *peer) answer(ctx context.Context, beneath *movable, conn net.Conn) error {
	raw, err := poll.Detach(beneath.Conn)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = raw.Close() })
	limitSilence(raw)
	beneath.Conn = poll.Quiet(raw)
	return p.answerOn(ctx, conn)
}

func (p *peer) answerOn(ctx context.Context, conn io.ReadWriter) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	bell := queue.NewBell()
	session := p.t.opts.Answer(p.name, bell.Ring)
	failure := make(chan error, 1)
	p.t.running.Go(func() {
		defer hangUp()
		_ = readFrames(conn, func(frame []byte) error { // The lanes complain of whatever else has ended it.
			err := session.Receive(frame)
			if err != nil {
				failure <- errors.Join(errGarbled, err)
			}
			return err
		})
	})
	_ = writeFrames(ctx, conn, session, bell)
	select {
	case err := <-failure:
		return err
	default:
		return nil
	}
}

func limitSilence(conn net.Conn) {
	if socket, ok := conn.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			prepareLane(raw)
		}
	}
}

// readFrames hands on copies.
func readFrames(conn io.Reader, receive func([]byte) error) error {
	in := frames{r: conn}
	for {
		frame, err := in.next(headerSize + maxPayload)
		if err == nil {
			err = receive(bytes.Clone(frame))
		}
		if err != nil {
			return err
		}
	}
}

func writeFrames(ctx context.Context, conn io.Writer, e exchange, bell queue.Bell) error {
	var buffer []byte
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-bell:
		}
		found := false
		buffer = appendFrame(reuse(buffer), func(b []byte) []byte {
			b, found = e.Take(b)
			return b
		})
		if !found {
			continue
		}
		bell.Ring() // There may be more.
		if _, err := conn.Write(buffer); err != nil {
			return err
		}
	}
}
