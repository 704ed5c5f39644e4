package bubble

import (
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/perchdb/perch/internal/sys/poll"
)

// A listener is a poll.Source.
type listener struct {
	host    *Host
	address netip.AddrPort

	changed  sync.Cond
	queue    []*Conn
	accepted map[*Conn]struct{}
	deadline alarm
	isClosed bool
}

// Listen opens a TCP port at one of the host's own addresses: see Address. Its connections are of type *Conn.
func (h *Host) Listen(address string) (poll.Listener, error) {
	n := h.network
	n.mu.Lock()
	defer n.mu.Unlock()
	at, err := h.bind(address)
	if err == nil && n.listeners[at] != nil {
		err = syscall.EADDRINUSE
	}
	if err != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Err: err}
	}
	l := &listener{host: h, address: at, accepted: map[*Conn]struct{}{}}
	l.changed.L = &n.mu
	n.listeners[at] = l
	return l, nil
}

// connect returns the dialler's end of a new connection.
func (l *listener) connect(from *Host) *Conn {
	n := l.host.network
	dialled, accepted := newConn(from, from.freePort(), dialledBuffer), newConn(l.host, l.address, acceptedBuffer)
	dialled.join(accepted)
	accepted.join(dialled)
	accepted.listener = l
	if len(n.conns) == cap(n.conns) {
		n.forgetEnded()
	}
	n.conns = append(n.conns, dialled, accepted)
	l.queue = append(l.queue, accepted)
	l.changed.Broadcast()
	return dialled
}

func (l *listener) Accept() (net.Conn, error) {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	for ; !l.isClosed; l.deadline.wait(&l.changed) {
		if l.deadline.isDue() {
			return nil, os.ErrDeadlineExceeded
		}
		if len(l.queue) > 0 && l.host.state == running {
			c := l.queue[0]
			l.queue = l.queue[1:]
			l.accepted[c] = struct{}{}
			return c, nil
		}
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	l.close()
	return nil
}

func (l *listener) close() {
	l.unbind()
	l.isClosed = true
	l.changed.Broadcast()
}

// unbind frees the port, but lets Accept wait on: a killed process must not take its death for a failure of its port.
func (l *listener) unbind() {
	if n := l.host.network; n.listeners[l.address] == l {
		delete(n.listeners, l.address)
	}
	for _, c := range l.queue {
		c.abort()
		c.close()
	}
	l.queue = nil
}

func (l *listener) SetDeadline(t time.Time) error {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	l.deadline.set(t, &l.changed)
	return nil
}

func (l *listener) QueueIsEmpty() bool {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	return len(l.queue) == 0
}

func (l *listener) Connections() (all []poll.Metered) {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	for c := range l.accepted {
		all = append(all, c)
	}
	return all
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.address) }

// A guest runs on its owner's goroutine here, so there are no workers to relieve.
func (*listener) Relieve(bool) {}
func (*listener) Sweep()       {}
