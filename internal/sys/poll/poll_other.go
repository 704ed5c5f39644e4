//go:build !linux

package poll

import (
	"errors"
	"io"
	"net"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// fionread asks how many bytes a socket holds, on macOS and the BSDs.
const fionread = 0x4004667f

// takeOver returns listeners whose connections only count their input: only Linux has Lenders.
func takeOver(ports []Port, _ bool) (listeners []Listener, _ error) {
	for _, port := range ports {
		listeners = append(listeners, &listener{Port: port})
	}
	return listeners, nil
}

// NewProxy returns a Proxy without workers.
func NewProxy() (Proxy, error) { return proxy{}, nil }

type proxy struct{}

func (proxy) Listen(port Port) Listener     { return &listener{Port: port} }
func (proxy) Dialed(conn net.Conn) net.Conn { return conn }
func (proxy) Close()                        {}

// NewReactor fails.
func NewReactor() (Reactor, error) { return nil, errors.ErrUnsupported }

type listener struct {
	Port
	sockets sync.Map // a set of *countingConn
}

func (*listener) Relieve(bool) {}
func (*listener) Sweep()       {}

func (l *listener) Accept() (net.Conn, error) {
	accepted, err := l.Port.Accept()
	if err != nil {
		return nil, err
	}
	conn := accepted.(stream)
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	s := &countingConn{stream: conn, raw: raw, listener: l}
	l.sockets.Store(s, nil)
	return s, nil
}

func (l *listener) Connections() (all []Metered) {
	for s := range l.sockets.Range {
		all = append(all, s.(*countingConn))
	}
	return all
}

type countingConn struct {
	stream
	raw      syscall.RawConn
	listener *listener

	reading sync.Mutex // held from a read until it is counted
	meter   Meter
}

func (s *countingConn) Read(b []byte) (n int, err error) {
	failure := s.raw.Read(func(fd uintptr) bool {
		s.reading.Lock()
		defer s.reading.Unlock()
		for n, err = unix.Read(int(fd), b); err == unix.EINTR; {
			n, err = unix.Read(int(fd), b)
		}
		s.meter.Count(n)
		return err != unix.EAGAIN
	})
	switch {
	case failure != nil:
		return 0, failure
	case err != nil:
		return 0, err
	case n == 0 && len(b) > 0:
		return 0, io.EOF
	}
	return n, nil
}

func (s *countingConn) Close() error {
	s.listener.sockets.Delete(s)
	return s.stream.Close()
}

func (s *countingConn) Meter() *Meter { return &s.meter }

func (s *countingConn) Arrived() (uint64, error) {
	s.reading.Lock()
	defer s.reading.Unlock()
	var unread int
	var err error
	failure := s.raw.Control(func(fd uintptr) { unread, err = unix.IoctlGetInt(int(fd), fionread) })
	return s.meter.Taken() + uint64(unread), errors.Join(failure, err)
}

func (s *countingConn) ShutDown() {
	_ = s.CloseRead()
	_ = s.CloseWrite()
}

// Quiet returns conn.
func Quiet(conn net.Conn) net.Conn { return conn }

// Detach returns conn.
func Detach(conn net.Conn) (net.Conn, error) { return conn, nil }
