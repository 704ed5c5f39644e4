package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/poll"
)

// A firewall or NAT that loses its table drops the packets of open connections, and passes new ones. After a cut, TCP's
// own retransmissions can be minutes apart. So a connection that has been silent for a moment dials a second one. If
// the node answers there, and still not on the first, the first is dead. A frozen node answers neither, and loses nothing.

const (
	// deadAfter is how long a socket may be silent, beyond two round trips, before another is tried.
	deadAfter = 300 * time.Millisecond

	// A node that has just woken gets so long to answer on the first socket too.
	wakeGrace = 150 * time.Millisecond

	// If the other machine has acknowledged the PING, the node is more likely busy. But a proxy that is stuck does so too.
	busyPatience = 1200 * time.Millisecond

	// A node may leave a PING unread behind many commands, or a link may be narrow. So each gives it more time.
	timePerCommand = 200 * time.Microsecond
	timePerByte    = time.Microsecond

	// redialAfter is how long a silent socket is kept in any case.
	redialAfter = 15 * time.Second
)

// A secondOpinion is what a new connection says of a silent node.
type secondOpinion struct {
	isSought   atomic.Bool
	answeredAt atomic.Pointer[time.Time]
}

// judgeSilence is for probe, while a PING is overdue.
func (cn *conn) judgeSilence(now time.Time) {
	silence, roundTrip := now.Sub(cn.pingedAt), cn.node.Load().roundTrip
	doubtfulFor := silence - deadAfter - 2*roundTrip - cn.backlogAtPing
	switch answeredAt := cn.opinion.answeredAt.Load(); {
	case silence > max(redialAfter, cn.client.opts.Timeout):
		cn.sever()
	case doubtfulFor < 0, doubtfulFor < busyPatience && cn.isHeardByKernel():
	case answeredAt != nil && answeredAt.After(cn.pingedAt):
		if now.Sub(*answeredAt) <= wakeGrace+roundTrip {
			return
		}
		if !cn.isHeardByKernel() { // The node's other sockets took the same path.
			cn.cutLines()
			for _, side := range cn.sideConns() {
				side.sever()
			}
		}
		cn.sever()
	case cn.opinion.isSought.CompareAndSwap(false, true):
		cn.client.tasks.Go(func() {
			defer cn.opinion.isSought.Store(false)
			if cn.answersAfresh() {
				cn.opinion.answeredAt.Store(new(time.Now()))
			} else {
				clock.Sleep(cn.life, maxBackoff)
			}
		})
	}
}

func (cn *conn) isHeardByKernel() bool {
	cn.mu.Lock()
	defer cn.mu.Unlock()
	return poll.HasAllArrived(cn.socket)
}

// backlog returns how long the node may need for what it has been sent. The caller holds cn.mu.
func (cn *conn) backlog() time.Duration {
	return time.Duration(cn.pending.count)*timePerCommand + time.Duration(cn.pending.writeBytes)*timePerByte
}

// answersAfresh sends no password.
func (cn *conn) answersAfresh() bool {
	ctx, cancel := context.WithTimeout(cn.life, dialTimeout)
	defer cancel()
	socket, err := cn.dialer().Dial(ctx, cn.addr)
	if err != nil {
		return false
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	_, err = greet(socket).ask(ping)
	refusal, _ := errors.AsType[ServerError](err)
	return err == nil || refusal.Code() == "NOAUTH"
}

// sever fails the reader, which dials again.
func (cn *conn) sever() {
	cn.mu.Lock()
	defer cn.mu.Unlock()
	if cn.up.Load() {
		_ = cn.socket.SetDeadline(time.Now())
	}
	cn.pingedAt = time.Time{}
}
