// Package udp sends and receives datagrams in batches.
//
// A busy node handles tens of thousands a second, and one system call for each would cost more
// than everything else that is done with them. On Linux a batch takes one call, a run of datagrams
// to one address passes through the kernel as one packet, and arrivals are timed by the kernel.
// Elsewhere the same interface is served one datagram at a time.
package udp

import (
	"net"
	"net/netip"
	"syscall"
	"time"
)

// socketBuffer is asked for in each direction. It holds about 0.15 s of 50 MB a second. The system
// may allow less.
const socketBuffer = 8 << 20

// maxFragmented is the longest datagram that is sent in fragments where the path is too narrow for it.
// It is what Ethernet takes. A longer one arrives whole or not at all, so that it can probe the path.
const maxFragmented = 1472

// A Conn is a Socket, or one in memory.
type Conn interface {
	Send([]Run)
	Receive() ([]Datagram, error)
	HasSmallBuffer() bool
	Address() netip.AddrPort
	Close() error
}

// A Socket may have one goroutine that sends, and one that receives.
type Socket struct {
	conn *net.UDPConn
	batching
}

// A Datagram is one that has arrived.
type Datagram struct {
	Data []byte
	Age  time.Duration // for how long it waited to be read, as far as the system tells
}

// A Run is datagrams for one address, laid end to end.
type Run struct {
	To    netip.AddrPort
	Data  []byte
	Sizes []int
}

// Listen returns a socket for datagrams of up to the given size. It drops any that are longer.
func Listen(address string, maxSize int) (*Socket, error) {
	conn, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	return New(conn.(*net.UDPConn), maxSize)
}

// New is Listen for a connection that is bound already. The socket owns it, even after an error.
func New(conn *net.UDPConn, maxSize int) (*Socket, error) {
	s := &Socket{conn: conn}
	// A system that refuses these keeps its defaults.
	_ = s.conn.SetReadBuffer(socketBuffer)
	_ = s.conn.SetWriteBuffer(socketBuffer)
	if err := s.prepare(maxSize); err != nil {
		_ = conn.Close()
		return nil, err
	}
	return s, nil
}

// HasSmallBuffer reports whether the system gave the socket far less room than it asked for.
// Datagrams are then lost whenever its reader is held up for a moment.
func (s *Socket) HasSmallBuffer() (small bool) {
	if raw, err := s.conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			size, err := syscall.GetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF)
			small = err == nil && size < socketBuffer/4
		})
	}
	return small
}

// sendEach sends the datagrams of up to some size, one at a time.
func (s *Socket) sendEach(run Run, maxSize int) {
	for _, size := range run.Sizes {
		if size <= maxSize {
			_, _ = s.conn.WriteToUDPAddrPort(run.Data[:size], run.To) // one that is refused is lost
		}
		run.Data = run.Data[size:]
	}
}

// Close ends any call that is waiting.
func (s *Socket) Close() error { return s.conn.Close() }

// Address returns where the socket listens.
func (s *Socket) Address() netip.AddrPort { return s.conn.LocalAddr().(*net.UDPAddr).AddrPort() }
