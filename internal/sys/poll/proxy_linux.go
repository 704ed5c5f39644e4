package poll

import (
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// A proxy's listener has no port, and the sockets that were dialled.
type proxy struct{ *listener }

// NewProxy returns a Proxy, which the caller must close.
func NewProxy() (Proxy, error) {
	urgent, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll", err)
	}
	p, err := startPoller(1, false)
	if err != nil {
		_ = unix.Close(urgent) // The first error says more.
		return nil, err
	}
	p.urgent.Store(&epoll{fd: urgent})
	return &proxy{p.newListener(nil)}, nil
}

func (x *proxy) Close() { x.release() }

func (x *proxy) Listen(port Port) Listener {
	x.poller.mu.Lock()
	defer x.poller.mu.Unlock()
	x.poller.users++
	return x.poller.newListener(port)
}

// Dialed may return a connection that is closed, as when descriptors have run out. Its first use then fails.
func (x *proxy) Dialed(conn net.Conn) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	lender, err := x.adopt(tcp)
	if err != nil {
		return conn
	}
	s := lender.(*socket)
	s.isUrgent.Store(true)
	if x.poller.urgent.Load().watch(unix.EPOLL_CTL_ADD, s.fd, true) != nil {
		_ = s.Close()
	}
	return &dialed{Conn: s, control: s.Control, read: s.Read, write: func(b []byte, mayWait bool) (int, error) {
		if mayWait {
			return s.Write(b)
		}
		return s.tryWrite(b), nil
	}}
}

// serveUrgent follows a shift that has left sockets waiting. With thousands ahead of it, a server would seem silent.
func (p *poller) serveUrgent(r *round, room []unix.EpollEvent) {
	if urgent := p.urgent.Load(); urgent != nil && !r.rescued {
		if events := urgent.take(room); len(events) > 0 {
			p.serve(r, events, len(room))
		}
	}
}
