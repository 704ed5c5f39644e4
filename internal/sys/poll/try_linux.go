package poll

import (
	"bytes"
	"io"
	"net"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// maxTried bounds the time that a TryWrite takes, and the bytes that it may leave behind.
const maxTried = 32 << 10

// TryWrite is Write for a goroutine that others are waiting for. It never waits, and returns how many
// bytes it has taken, which may be none. The caller leaves the rest to a Write, which reports any error.
// To hand every packet to another goroutine would wake a thread for each.
//
// It must not overlap another write. It takes nothing unless the connection is from Dialed, with or
// without TLS around it, or from Listen without TLS. A client can make TLS wait while it holds its lock.
func TryWrite(w io.Writer, b []byte) int {
	conn, ok := w.(net.Conn)
	if !ok || len(b) > maxTried {
		return 0
	}
	if s, ok := conn.(*socket); ok {
		return s.tryWrite(b)
	}
	d, ok := beneath(conn).(*dialed)
	if !ok {
		if other, ok := conn.(Trier); ok {
			return other.TryWrite(b)
		}
		return 0
	}
	if d.behind.Load() {
		return 0
	}
	d.hurried.Store(true)
	defer d.hurried.Store(false)
	n, _ := conn.Write(b)
	return n
}

// TryLongWrite is TryWrite for any number of bytes. It takes none unless the connection is from Listen, without TLS.
func TryLongWrite(conn net.Conn, b []byte) (sent int) {
	s, goesOn := conn.(*socket)
	for goesOn && sent < len(b) {
		n := s.tryWrite(b[sent:])
		sent, goesOn = sent+n, n == mostAtOnce
	}
	return sent
}

func (s *socket) tryWrite(b []byte) int {
	if !s.writing.TryLock() {
		return 0
	}
	defer s.writing.Unlock()
	if s.unsent != nil {
		return 0
	}
	n, _ := s.call(send, b)
	return n
}

// Dialed returns a connection to a server that supports TryWrite. Like one from Quiet, it does not tell
// the scheduler of its system calls. One goroutine may read it.
func Dialed(conn net.Conn) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return conn
	}
	in, out := newDirection(raw.Read, dialedReceive), newDirection(raw.Write, dialedSend)
	return &dialed{Conn: conn, control: raw.Control, write: out.transfer, read: func(b []byte) (int, error) { return in.transfer(b, true) }}
}

// HasAllArrived reports whether the other machine is known to have acknowledged all that has left by a connection
// from Dialed. That holds while its process is slow to read, and not if the path drops packets.
func HasAllArrived(conn net.Conn) (has bool) {
	if d, ok := beneath(conn).(*dialed); ok {
		_ = d.control(func(fd uintptr) { // If that fails, nothing is known.
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
			has = err == nil && info.Unacked == 0
		})
	}
	return has
}

// These are others under the race detector.
var dialedReceive, dialedSend = receive, send

type dialed struct {
	net.Conn
	read    func([]byte) (int, error)
	write   func(b []byte, mayWait bool) (int, error)
	control func(func(fd uintptr)) error

	writing sync.Mutex
	hurried atomic.Bool

	mu     sync.Mutex
	unsent []byte      // left by hurried writes
	behind atomic.Bool // catchUp holds writing; it changes only under mu
}

func (d *dialed) Read(b []byte) (int, error) { return d.read(b) }

func (d *dialed) lender() Lender {
	lender, _ := d.Conn.(Lender)
	return lender
}

func (d *dialed) Write(b []byte) (int, error) {
	if d.hurried.Load() {
		d.writeHurried(b)
		return len(b), nil
	}
	d.writing.Lock()
	defer d.writing.Unlock()
	return d.writeAll(b)
}

// writeHurried takes all of b, since TLS cannot send the rest of its records later.
func (d *dialed) writeHurried(b []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.behind.Load() {
		d.unsent = append(d.unsent, b...)
		return
	}
	d.writing.Lock()
	n, _ := d.write(b, false)
	if n == len(b) {
		d.writing.Unlock()
		return
	}
	d.unsent = bytes.Clone(b[n:])
	d.behind.Store(true)
	go d.catchUp()
}

func (d *dialed) catchUp() {
	defer d.writing.Unlock()
	for rest := d.takeUnsent(); rest != nil; rest = d.takeUnsent() {
		if _, err := d.writeAll(rest); err != nil {
			_ = d.Close() // Nothing may follow the gap. The reader reports it.
		}
	}
}

func (d *dialed) takeUnsent() (rest []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	rest, d.unsent = d.unsent, nil
	d.behind.Store(rest != nil)
	return rest
}

func (d *dialed) writeAll(b []byte) (sent int, err error) {
	for n := 0; sent < len(b) && err == nil; sent += n {
		n, err = d.write(b[sent:], true)
	}
	return sent, err
}

// A direction makes one kind of system call on a socket of Go's poller. It holds
// the arguments and results itself, since a closure would allocate for each.
type direction struct {
	whenReady func(func(uintptr) bool) error
	step      func(uintptr) (done bool)

	bytes   []byte
	mayWait bool
	n       int
	err     error
}

func newDirection(whenReady func(func(uintptr) bool) error, call func(uintptr, []byte) (int, error)) *direction {
	d := &direction{whenReady: whenReady}
	d.step = func(fd uintptr) bool {
		d.n, d.err = call(fd, d.bytes)
		return d.err != ErrEmpty || !d.mayWait
	}
	return d
}

func (d *direction) transfer(b []byte, mayWait bool) (int, error) {
	d.bytes = b
	d.mayWait = mayWait
	failure := d.whenReady(d.step)
	d.bytes = nil
	if failure != nil {
		return 0, failure
	}
	return d.n, d.err
}
