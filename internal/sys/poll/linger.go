package poll

import (
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"
)

// Input that reaches a closed socket resets the connection. The peer then loses the replies that it has
// yet to read, and may send their writes again. So a server ends only its output, and discards input for a while.

const (
	// lingerTime is how long input is discarded if the peer seems idle, or has nothing to lose.
	lingerTime = 100 * time.Millisecond

	// A peer that is behind may take no output for stallPatience, and has maxDelivery to take all of it.
	stallPatience = 10 * time.Second
	maxDelivery   = time.Minute

	// A peer whose machine lacks this much output is behind with its reading.
	minBacklog = 32 << 10

	// closingBytes is room for the end of the stream and for TLS's notice of it, which are no replies.
	closingBytes = 32
)

// A Delivery follows a peer that is taking a connection's last replies.
type Delivery struct {
	socket         Lender // may be nil
	unacknowledged int
	began, movedAt time.Time
}

// NewDelivery begins to follow a socket's output.
func NewDelivery(socket net.Conn) *Delivery {
	now := time.Now()
	return &Delivery{socket: LenderOf(socket), began: now, movedAt: now}
}

// NoteWrite says that the socket took more output at some time. A steady reader behind a full buffer always lacks the same amount.
func (d *Delivery) NoteWrite(at time.Time) {
	if at.After(d.movedAt) {
		d.movedAt = at
	}
}

// IsOverdue is called several times a second. It reports whether the peer has taken nothing for so long, or is out of time.
func (d *Delivery) IsOverdue(patience time.Duration) bool {
	if d.socket != nil {
		if n := d.socket.Unacknowledged(); n != d.unacknowledged {
			d.unacknowledged, d.movedAt = n, time.Now()
		}
	}
	return time.Since(d.movedAt) >= patience || time.Since(d.began) >= maxDelivery
}

// HangUp closes a socket soon. It is for a peer that has sent nothing that it must not send again.
func HangUp(socket net.Conn) {
	if closeWrite(socket) && socket.SetReadDeadline(time.Now().Add(lingerTime)) == nil {
		_, _ = io.Copy(io.Discard, socket)
	}
	_ = socket.Close()
}

// Linger closes a socket once the peer has, or is overdue. The socket's reads must not be hurried.
//
// A pool does not notice the end of an idle connection. So unless the peer is known to notice,
// Linger waits only for one that still sends, or whose machine lacks some replies.
func Linger(socket net.Conn, willNotice bool) { startDiscarding(socket).close(willNotice) }

// DiscardRest drops all further input, since the peer reads its error only once it has sent its whole pipeline.
// The socket's reads must not be hurried. The result follows the last write, and is like Linger.
func DiscardRest(socket net.Conn) (hangUp func()) {
	giveUpInput(socket)
	d := startDiscarding(socket)
	return func() { d.close(true) }
}

// A discarder drops a socket's input until that ends.
type discarder struct {
	socket   net.Conn
	hadInput atomic.Bool
	ended    chan struct{}
}

func startDiscarding(socket net.Conn) *discarder {
	d := &discarder{socket: socket, ended: make(chan struct{})}
	go func() {
		defer close(d.ended)
		for socket.SetReadDeadline(time.Time{}) == nil { // A deadline may be meant for the former reader.
			if _, err := io.Copy(d, socket); !errors.Is(err, os.ErrDeadlineExceeded) {
				return
			}
		}
	}()
	return d
}

func (d *discarder) Write(input []byte) (int, error) {
	d.hadInput.Store(true)
	return len(input), nil
}

func (d *discarder) close(willNotice bool) {
	if closeWrite(d.socket) || closeWrite(beneath(d.socket)) { // TLS gives up its notice if the socket stays full.
		d.awaitPeer(willNotice)
	}
	_ = d.socket.Close()
	<-d.ended
}

func (d *discarder) awaitPeer(willNotice bool) {
	delivery := NewDelivery(d.socket)
	for {
		select {
		case <-d.ended:
			return
		case <-time.After(lingerTime):
		}
		if delivery.IsOverdue(stallPatience) {
			return
		}
		if d.hadInput.Load() || delivery.unacknowledged >= minBacklog {
			willNotice = true
		}
		if !willNotice && delivery.unacknowledged <= closingBytes {
			return
		}
	}
}

// closeWrite reports whether it has ended the socket's output.
func closeWrite(socket net.Conn) bool {
	half, ok := socket.(interface{ CloseWrite() error })
	return ok && half.CloseWrite() == nil
}
