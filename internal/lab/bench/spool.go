package bench

import (
	"net"
	"sync"
	"syscall"
)

// A spool is a socket whose Write never waits.
//
// A pacer must not wait for a node that has stopped reading, or the load would not be
// open loop. Handing every packet to a writing goroutine would ensure that, but would add
// a wake-up to every request's latency. So Write gives the kernel what it takes at once,
// and starts a goroutine only for the rest. TLS runs on top of a spool.
type spool struct {
	net.Conn
	raw     controller
	attempt func(fd uintptr) // writeOnce, bound in advance so that Write does not allocate

	mu       sync.Mutex
	offered  []byte // what writeOnce has yet to write
	backlog  []byte // empty unless draining
	draining bool
}

// A controller lends out a socket's descriptor.
type controller interface {
	Control(func(fd uintptr)) error
}

func newSpool(socket *net.TCPConn) (*spool, error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil, err
	}
	return spoolOn(socket, raw), nil
}

func spoolOn(socket net.Conn, raw controller) *spool {
	s := &spool{Conn: socket, raw: raw}
	s.attempt = s.writeOnce
	return s
}

// Write never fails. A broken socket is closed, and its reader finds that out.
func (s *spool) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.offered = p
	if !s.draining {
		_ = s.raw.Control(s.attempt) // drain meets any error again
	}
	s.backlog = append(s.backlog, s.offered...)
	s.offered = nil
	if len(s.backlog) > 0 && !s.draining {
		s.draining = true
		go s.drain()
	}
	return len(p), nil
}

func (s *spool) writeOnce(fd uintptr) {
	if n, err := syscall.Write(int(fd), s.offered); err == nil {
		s.offered = s.offered[n:]
	}
}

func (s *spool) drain() {
	for {
		s.mu.Lock()
		batch := s.backlog
		s.backlog = nil
		s.draining = len(batch) > 0
		s.mu.Unlock()
		if len(batch) == 0 {
			return
		}
		if _, err := s.Conn.Write(batch); err != nil {
			_ = s.Close()
		}
	}
}
