package poll

import (
	"net"

	"golang.org/x/sys/unix"
)

func (l *listener) Connections() (all []Metered) {
	l.poller.mu.Lock()
	defer l.poller.mu.Unlock()
	for _, s := range l.poller.sockets {
		if s.listener == l {
			all = append(all, s)
		}
	}
	return all
}

func (s *socket) Meter() *Meter { return &s.meter }

func (s *socket) receive(fd uintptr, b []byte) (int, error) {
	n, err := receive(fd, b)
	s.meter.Count(n)
	return n, err
}

// Arrived shuts out the reader, so that no byte is between the kernel's count and the meter's.
func (s *socket) Arrived() (uint64, error) {
	s.open.Lock()
	defer s.open.Unlock()
	if s.fd < 0 {
		return 0, net.ErrClosed
	}
	unread, err := unix.IoctlGetInt(s.fd, unix.SIOCINQ)
	return s.meter.Taken() + uint64(unread), err
}

func (s *socket) ShutDown() {
	_ = s.Control(func(fd uintptr) { _ = unix.Shutdown(int(fd), unix.SHUT_RDWR) })
}
