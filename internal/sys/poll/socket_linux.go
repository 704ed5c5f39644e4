package poll

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/perchdb/perch/internal/sys/queue"
)

// A socket is a Lender. Package net's own connection will not do: Go's poller would
// watch it too, and wake an idle thread for every packet.
type socket struct {
	poller        *poller
	listener      *listener
	local, remote net.Addr

	// open is shared during each use of fd, which is another's once it is closed.
	open sync.RWMutex
	fd   int // negative once closed

	// A Unix socket tells of room each time that its client reads, which would double the events. So it is asked only while a write waits.
	isUnix     bool
	interest   sync.Mutex // held while its events change
	awaitsRoom bool

	isUrgent atomic.Bool // see serveUrgent

	in, out waiter
	meter   Meter

	// A read that does not fill its buffer has emptied the socket, so the next is not
	// made until an event sets readable. That does not hold once the socket is ending:
	// its last bytes and its end may have come with one event.
	readable, ending atomic.Bool

	writing sync.Mutex
	unsent  []byte        // left by a hurried Write
	behind  atomic.Bool   // unsent is not empty
	writes  atomic.Uint32 // counts calls of Write

	turn    sync.Mutex  // held by the worker that has the socket in its round
	inRound atomic.Bool // that worker has yet to look at readable, at the end of its turn
	guest   Guest       // nil unless it is lent
	grouped Grouped     // the same, if it is one
}

func (s *socket) LocalAddr() net.Addr  { return s.local }
func (s *socket) RemoteAddr() net.Addr { return s.remote }
func (s *socket) HurryReads(on bool)   { s.in.hurried.Store(on) }
func (s *socket) HurryWrites(on bool)  { s.out.hurried.Store(on) }

func (s *socket) Read(b []byte) (int, error) {
	for {
		if err := s.in.check(); err != nil {
			return 0, err
		}
		if s.readable.Swap(false) {
			n, err := s.call(s.receive, b)
			if err != ErrEmpty {
				if n == min(len(b), mostAtOnce) || err != nil || s.ending.Load() {
					s.readable.Store(true)
				}
				return n, err
			}
		}
		if s.in.hurried.Load() {
			return 0, ErrEmpty
		}
		s.in.wait()
	}
}

func (s *socket) Write(b []byte) (n int, err error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.unsent != nil {
		n, err = s.write(s.unsent)
		s.unsent, n = s.unsent[n:], 0
	}
	if err == nil {
		s.unsent = nil
		n, err = s.write(b)
	}
	if err == ErrEmpty {
		s.unsent, n, err = append(s.unsent, b[n:]...), len(b), nil
	}
	s.behind.Store(s.unsent != nil)
	s.writes.Add(1)
	return n, err
}

func (s *socket) write(b []byte) (sent int, err error) {
	for n := 0; sent < len(b) && err == nil; sent += n {
		if err := s.out.check(); err != nil {
			return sent, err
		}
		if n, err = s.call(send, b[sent:]); err == ErrEmpty && !s.out.hurried.Load() {
			s.awaitRoom()
			err = nil
		}
	}
	return sent, err
}

func (s *socket) WriteParts(parts [][]byte) (sent int, err error) {
	_, err = s.Write(nil) // what a guest has left comes first
	s.writing.Lock()
	defer s.writing.Unlock()
	sendParts := func(fd uintptr, _ []byte) (int, error) {
		return unix.SendmsgBuffers(int(fd), parts[:min(len(parts), mostParts)], nil, nil, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
	}
	for n := 0; len(parts) > 0 && err == nil; parts = skip(parts, n) {
		if n, err = s.call(sendParts, nil); err == unix.EAGAIN {
			s.awaitRoom()
			err = s.out.check()
		}
		sent += max(n, 0)
	}
	return sent, err
}

// mostParts is well within what the kernel takes in one call.
const mostParts = 64

func skip(parts [][]byte, bytes int) [][]byte {
	for ; len(parts) > 0 && bytes >= len(parts[0]); parts = parts[1:] {
		bytes -= len(parts[0])
	}
	if len(parts) > 0 && bytes > 0 {
		parts[0] = parts[0][bytes:]
	}
	return parts
}

func (s *socket) call(f func(uintptr, []byte) (int, error), b []byte) (int, error) {
	s.open.RLock()
	defer s.open.RUnlock()
	if s.fd < 0 {
		return 0, net.ErrClosed
	}
	return f(uintptr(s.fd), b)
}

func (s *socket) Lend(guest Guest) error {
	s.setGuest(guest)
	s.in.wait()
	s.setGuest(nil)
	if s.behind.Load() {
		if err := s.catchUp(guest); err != nil {
			return err
		}
	}
	return s.in.check()
}

// catchUp sends what a guest has left.
func (s *socket) catchUp(guest Guest) error {
	if w, ok := guest.(Waiting); ok {
		w.BeginWait()
		defer w.EndWait()
	}
	_, err := s.Write(nil)
	return err
}

func (s *socket) setGuest(guest Guest) {
	s.turn.Lock()
	defer s.turn.Unlock()
	s.guest = guest
	s.grouped, _ = guest.(Grouped)
}

// notice passes on an event. It reports whether the caller now has the socket's turn,
// and is to serve its guest.
func (s *socket) notice(events uint32) bool {
	const unusual = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR | unix.EPOLLPRI // urgent data cuts a read short too
	if events&unusual != 0 {
		s.ending.Store(true)
	}
	s.out.bell.Ring()
	if events == unix.EPOLLOUT {
		return false
	}
	s.readable.Store(true)
	if s.inRound.Load() {
		return false
	}
	if s.turn.TryLock() {
		if s.guest != nil {
			s.inRound.Store(true)
			s.meter.SetTurn(true)
			return true
		}
		s.turn.Unlock()
	}
	s.in.bell.Ring()
	return false
}

// endTurn gives the socket back to its owner, unless its guest has done all that it found.
// Input that has come since is for a later round: the owner may be slow to get a core.
func (s *socket) endTurn(done bool) {
	s.meter.SetTurn(false)
	s.inRound.Store(false)
	more := s.readable.Load()
	if !done || s.behind.Load() || more && s.ending.Load() {
		more = false
		s.guest = nil
		s.in.bell.Ring()
	}
	s.turn.Unlock()
	if more {
		s.repeatEvents(func() {})
	}
}

// repeatEvents makes a new event of whatever the socket is ready for, after a change of its interest.
func (s *socket) repeatEvents(change func()) {
	s.interest.Lock()
	defer s.interest.Unlock()
	change()
	_ = s.Control(func(fd uintptr) { // Its owner sees if it is closed.
		_ = s.poller.events.watch(unix.EPOLL_CTL_MOD, int(fd), s.isUnix && !s.awaitsRoom) // fails only on a bad argument
	})
}

// awaitRoom may return for no reason.
func (s *socket) awaitRoom() {
	if s.isUnix {
		s.repeatEvents(func() { s.awaitsRoom = true })
		defer s.repeatEvents(func() { s.awaitsRoom = false })
	}
	s.out.wait()
}

func (s *socket) Unread() int {
	n, _ := s.call(func(fd uintptr, _ []byte) (int, error) { return unix.IoctlGetInt(int(fd), unix.SIOCINQ) }, nil)
	return n
}

func (s *socket) Unacknowledged() int {
	n, _ := s.call(func(fd uintptr, _ []byte) (int, error) { return unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) }, nil)
	return n
}

func (s *socket) Control(f func(fd uintptr)) error {
	_, err := s.call(func(fd uintptr, _ []byte) (int, error) { f(fd); return 0, nil }, nil)
	return err
}

func (s *socket) CloseWrite() error {
	_, err := s.call(func(fd uintptr, _ []byte) (int, error) { return 0, unix.Shutdown(int(fd), unix.SHUT_WR) }, nil)
	return err
}

func (s *socket) Close() error {
	s.open.Lock()
	defer s.open.Unlock()
	fd := s.fd
	if fd < 0 {
		return net.ErrClosed
	}
	s.fd = -1
	s.in.close()
	s.out.close()
	s.poller.remove(fd)
	return unix.Close(fd)
}

func (s *socket) SetReadDeadline(t time.Time) error  { return s.in.setDeadline(t) }
func (s *socket) SetWriteDeadline(t time.Time) error { return s.out.setDeadline(t) }

func (s *socket) SetDeadline(t time.Time) error {
	return errors.Join(s.SetReadDeadline(t), s.SetWriteDeadline(t))
}

// A waiter is where the one goroutine that reads a socket, or writes it, waits.
type waiter struct {
	bell     queue.Bell // rung whenever the answer may have changed
	deadline atomic.Pointer[time.Time]
	hurried  atomic.Bool
	closed   atomic.Bool
}

func (w *waiter) check() error {
	if w.closed.Load() {
		return net.ErrClosed
	}
	if t := w.deadline.Load(); t != nil && time.Until(*t) <= 0 {
		return os.ErrDeadlineExceeded
	}
	return nil
}

// wait may return for no reason.
func (w *waiter) wait() {
	var expired <-chan time.Time
	if t := w.deadline.Load(); t != nil {
		expired = time.After(time.Until(*t))
	}
	if !w.closed.Load() {
		select {
		case <-w.bell:
		case <-expired:
		}
	}
}

func (w *waiter) setDeadline(t time.Time) error {
	deadline := &t
	if t.IsZero() {
		deadline = nil
	}
	w.deadline.Store(deadline)
	w.bell.Ring()
	if w.closed.Load() {
		return net.ErrClosed
	}
	return nil
}

func (w *waiter) close() {
	w.closed.Store(true)
	w.bell.Ring()
}
