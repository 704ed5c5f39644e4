//go:build unix

package tcp

import (
	"context"
	"net"

	"golang.org/x/sys/unix"
)

const (
	// maxUnsent keeps the kernel from holding megabytes for each client that does not
	// read. Enough of those would use up its memory for sockets, and stall the peers' too.
	// What is on its way is not limited, so a distant client loses no speed.
	maxUnsent = 256 << 10

	// peerBacklog is what a quiet connection should take at once from a new leader.
	// Linux would start it at 64 KiB a round trip.
	peerBacklog = 4 << 20
)

// Listen returns a listener with no options but Go's own: no delay, and keep-alives.
func Listen(address string) (*net.TCPListener, error) {
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	l, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return l.(*net.TCPListener), nil
}

// ListenForClients returns a listener whose connections hold few unsent bytes.
func ListenForClients(address string) (*net.TCPListener, error) {
	l, err := Listen(address)
	if err == nil {
		setOption(l, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent)
	}
	return l, err
}

// ListenForPeers returns a listener whose connections have a wide buffer for receiving. A low-water
// mark grows the buffer for good. SO_RCVBUF is often capped far lower, and would stop it from growing further.
func ListenForPeers(address string) (*net.TCPListener, error) {
	l, err := Listen(address)
	if err == nil {
		setOption(l, unix.SOL_SOCKET, unix.SO_RCVLOWAT, peerBacklog)
		setOption(l, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
	}
	return l, err
}

// setOption sets what a listener's connections inherit. They do without on a system that lacks it.
func setOption(l *net.TCPListener, level, option, value int) {
	if raw, err := l.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), level, option, value) })
	}
}

// LimitUnsent restores or lifts the limit of ListenForClients, for one connection.
func LimitUnsent(conn interface{ Control(func(fd uintptr)) error }, isLimited bool) {
	limit := maxUnsent
	if !isLimited {
		limit = 4 << 20 // about the most that Linux gives a socket
	}
	err := conn.Control(func(fd uintptr) {
		if unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, limit) == unix.EOPNOTSUPP { // It is a Unix socket.
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUF, limit/2) // The kernel doubles it, within wmem_max.
		}
	})
	if buffered, ok := conn.(interface{ SetWriteBuffer(int) error }); ok && err != nil { // It is in memory.
		_ = buffered.SetWriteBuffer(limit)
	}
}
