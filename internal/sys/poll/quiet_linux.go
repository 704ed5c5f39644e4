package poll

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These system calls never block, so the scheduler need not hear of them. Telling it
// would wake its monitor thread, which then polls for a millisecond, whenever the node was idle.

func receive(fd uintptr, b []byte) (int, error) { return transfer(unix.SYS_RECVFROM, fd, b, 0) }
func send(fd uintptr, b []byte) (int, error) {
	return transfer(unix.SYS_SENDTO, fd, b, unix.MSG_NOSIGNAL)
}

// mostAtOnce keeps a call short, since nothing can preempt it.
const mostAtOnce = 256 << 10

func transfer(trap, fd uintptr, b []byte, flags uintptr) (int, error) {
	n, _, errno := unix.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(min(len(b), mostAtOnce)), flags|unix.MSG_DONTWAIT, 0, 0)
	switch {
	case errno == unix.EAGAIN:
		return 0, ErrEmpty
	case errno != 0:
		return 0, os.NewSyscallError("socket", errno)
	case n == 0 && len(b) > 0:
		return 0, io.EOF
	}
	return int(n), nil
}

// Quiet returns a connection that reads and writes without telling the scheduler,
// for one goroutine of each. It is for connections that keep their own goroutines.
func Quiet(conn net.Conn) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return conn
	}
	return quiet{conn, raw}
}

type quiet struct {
	net.Conn
	raw syscall.RawConn
}

func (q quiet) Read(b []byte) (int, error) { return await(q.raw.Read, receive, b) }

func (q quiet) Write(b []byte) (sent int, err error) {
	for n := 0; sent < len(b) && err == nil; sent += n {
		n, err = await(q.raw.Write, send, b[sent:])
	}
	return sent, err
}

// await makes a call, and again whenever the socket is ready, until it has a result.
func await(whenReady func(func(uintptr) bool) error, call func(uintptr, []byte) (int, error), b []byte) (n int, err error) {
	if failure := whenReady(func(fd uintptr) bool {
		n, err = call(fd, b)
		return err != ErrEmpty
	}); failure != nil {
		return 0, failure
	}
	return n, err
}

// Detach takes an accepted connection from its listener's workers, which may be relieved by a caller that naps. It closes
// conn, and returns one that Go's own poller serves. No read or write may be under way.
func Detach(conn net.Conn) (net.Conn, error) {
	s, isPolled := conn.(*socket)
	if !isPolled {
		return conn, nil
	}
	defer s.Close()
	fd, err := s.call(func(fd uintptr, _ []byte) (int, error) { return unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }, nil)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fd), "socket")
	defer file.Close()
	return net.FileConn(file)
}
