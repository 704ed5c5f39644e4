package bubble

import (
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/perchdb/perch/internal/sys/poll"
)

func (c *Conn) lock() (unlock func()) {
	c.changed.L.Lock()
	return c.changed.L.Unlock
}

// check returns why a read or a write cannot go on.
func (c *Conn) check(d *direction) error {
	switch {
	case c.isClosed:
		return net.ErrClosed
	case d.deadline.isDue():
		return os.ErrDeadlineExceeded
	}
	return nil
}

func (c *Conn) describe(op string, err error) error {
	if err == nil || err == io.EOF || err == poll.ErrEmpty {
		return err
	}
	return &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

func (c *Conn) isReadable() bool {
	return c.host.state != frozen && (c.unread.Len() > 0 || c.inputEnded || c.failure != nil)
}

// Read implements net.Conn.
func (c *Conn) Read(b []byte) (int, error) {
	defer c.lock()()
	for c.check(&c.reads) == nil && !c.isReadable() && len(b) > 0 {
		if c.reads.isHurried {
			return 0, poll.ErrEmpty
		}
		c.reads.deadline.wait(&c.changed)
	}
	switch err := c.check(&c.reads); {
	case err != nil || len(b) == 0:
		return 0, c.describe("read", err)
	case c.unread.Len() > 0:
		n := copy(b, c.unread.Next(len(b)))
		c.meter.Count(n)
		c.out.next().read += n
		return n, nil
	case c.inputEnded:
		return 0, io.EOF
	}
	return 0, c.describe("read", c.failure)
}

// Write implements net.Conn.
func (c *Conn) Write(b []byte) (int, error) {
	defer c.lock()()
	for c.isWriting {
		c.changed.Wait()
	}
	c.isWriting = true
	defer c.changed.Broadcast()
	defer func() { c.isWriting = false }()

	sent, err := c.write(c.leftBehind)
	c.leftBehind, sent = c.leftBehind[sent:], 0
	if err == nil {
		sent, err = c.write(b)
	}
	if err == poll.ErrEmpty {
		c.leftBehind = append(c.leftBehind, b[sent:]...)
		return len(b), nil
	}
	return sent, c.describe("write", err)
}

func (c *Conn) write(b []byte) (sent int, err error) {
	for sent < len(b) {
		if err := c.checkWrite(); err != nil {
			return sent, err
		}
		n := c.offer(b[sent:])
		switch sent += n; {
		case n > 0:
		case c.writes.isHurried:
			return sent, poll.ErrEmpty
		default:
			c.writes.deadline.wait(&c.changed)
		}
	}
	return sent, nil
}

func (c *Conn) checkWrite() error {
	if err := c.check(&c.writes); err != nil {
		return err
	}
	if c.failure == nil && c.wantsEnd {
		return syscall.EPIPE
	}
	return c.failure
}

// offer gives the kernel as much as it has room for.
func (c *Conn) offer(b []byte) int {
	n := max(min(len(b), c.maxUnsent-c.unsent.Len()), 0)
	c.unsent.Write(b[:n])
	c.transmit()
	return n
}

// TryWrite implements poll.Trier.
func (c *Conn) TryWrite(b []byte) int {
	defer c.lock()()
	if c.isWriting || len(c.leftBehind) > 0 || c.checkWrite() != nil {
		return 0
	}
	return c.offer(b)
}

// WriteParts implements poll.Lender.
func (c *Conn) WriteParts(parts [][]byte) (int, error) {
	return c.Write(slices.Concat(parts...))
}

// Lend implements poll.Lender. The caller's goroutine stands in for the workers.
func (c *Conn) Lend(guest poll.Guest) error {
	unlock := c.lock()
	deadlines := c.reads.changes
	for isWelcome := true; isWelcome && c.check(&c.reads) == nil && c.reads.changes == deadlines && len(c.leftBehind) == 0; {
		if !c.isReadable() {
			c.reads.deadline.wait(&c.changed)
			continue
		}
		unlock()
		isWelcome = c.giveTurn(guest)
		c.lock()
	}
	isBehind := len(c.leftBehind) > 0
	unlock()
	if isBehind {
		if err := c.catchUp(guest); err != nil {
			return err
		}
	}
	defer c.lock()()
	return c.check(&c.reads)
}

// giveTurn reports whether the guest did all the work.
func (c *Conn) giveTurn(guest poll.Guest) bool {
	c.meter.SetTurn(true)
	defer c.meter.SetTurn(false)
	if !guest.Receive() {
		return false
	}
	if grouped, ok := guest.(poll.Grouped); ok {
		if grouped.Prefetch([]poll.Grouped{grouped}); !grouped.Answer() {
			return false
		}
	}
	guest.Send()
	return true
}

func (c *Conn) catchUp(guest poll.Guest) error {
	if w, ok := guest.(poll.Waiting); ok {
		w.BeginWait()
		defer w.EndWait()
	}
	_, err := c.Write(nil)
	return err
}

// update changes a connection that is open.
func (c *Conn) update(change func()) error {
	defer c.lock()()
	if c.isClosed {
		return net.ErrClosed
	}
	change()
	c.transmit()
	c.changed.Broadcast()
	return nil
}

// Close implements net.Conn. If input is unread, the peer gets a reset.
func (c *Conn) Close() error { return c.update(c.close) }

// CloseWrite ends the output.
func (c *Conn) CloseWrite() error { return c.update(func() { c.wantsEnd = true }) }

// SetLinger with zero makes Close reset the connection, and drop its output.
func (c *Conn) SetLinger(seconds int) error { return c.update(func() { c.isAbrupt = seconds == 0 }) }

// Reset is SetLinger(0) and Close.
func (c *Conn) Reset() error { return errors.Join(c.SetLinger(0), c.Close()) }

// ShutDown implements poll.Metered.
func (c *Conn) ShutDown() { _ = c.update(func() { c.wantsEnd, c.inputEnded = true, true }) }

// SetReadBuffer bounds the input that is unread or in flight.
func (c *Conn) SetReadBuffer(bytes int) error {
	return c.update(func() {
		c.window = bytes
		c.peer.transmit()
	})
}

// SetWriteBuffer bounds the output that is unsent.
func (c *Conn) SetWriteBuffer(bytes int) error { return c.update(func() { c.maxUnsent = bytes }) }

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(t time.Time) error { return c.setDeadline(&c.reads, t) }

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(t time.Time) error { return c.setDeadline(&c.writes, t) }

func (c *Conn) setDeadline(d *direction, t time.Time) error {
	return c.update(func() {
		d.deadline.set(t, &c.changed)
		d.changes++
	})
}

// HurryReads implements poll.Lender.
func (c *Conn) HurryReads(on bool) {
	defer c.lock()()
	c.reads.isHurried = on
}

// HurryWrites implements poll.Lender.
func (c *Conn) HurryWrites(on bool) {
	defer c.lock()()
	c.writes.isHurried = on
}

// Unread implements poll.Lender.
func (c *Conn) Unread() int {
	defer c.lock()()
	return c.unread.Len()
}

// Unacknowledged implements poll.Lender.
func (c *Conn) Unacknowledged() int {
	defer c.lock()()
	return c.unsent.Len() + c.unacknowledged
}

// HasHungUp implements poll.Lender.
func (c *Conn) HasHungUp() bool {
	defer c.lock()()
	return c.isClosed || c.inputEnded || c.failure != nil
}

// IsReset implements poll.Lender.
func (c *Conn) IsReset() bool {
	defer c.lock()()
	return c.isClosed || c.failure != nil
}

// Meter implements poll.Metered.
func (c *Conn) Meter() *poll.Meter { return &c.meter }

// Arrived implements poll.Metered.
func (c *Conn) Arrived() (uint64, error) {
	defer c.lock()()
	if c.isClosed {
		return 0, net.ErrClosed
	}
	return c.meter.Taken() + uint64(c.unread.Len()), nil
}

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return net.TCPAddrFromAddrPort(c.address) }

// RemoteAddr implements net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return c.peer.LocalAddr() }

// Control fails, since there is no descriptor.
func (*Conn) Control(func(fd uintptr)) error { return errors.ErrUnsupported }

// SyscallConn supports one thing: the peek with which go-redis checks an idle connection.
func (c *Conn) SyscallConn() (syscall.RawConn, error) { return peeker{c}, nil }

type peeker struct{ *Conn }

func (peeker) Write(func(uintptr) bool) error { return errors.ErrUnsupported }

func (p peeker) Read(peek func(fd uintptr) bool) error {
	switch {
	case p.Unread() > 0:
		peek(socketWithInput())
	case p.HasHungUp():
		return io.EOF
	}
	return nil
}

// socketWithInput returns a real socket that holds one byte, for good.
var socketWithInput = sync.OnceValue(func() uintptr {
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err == nil {
		_, err = syscall.Write(pair[1], []byte{0})
	}
	if err != nil {
		panic(err)
	}
	return uintptr(pair[0])
})
