package transport

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// socketsWith returns this process's descriptors whose address, by the given call, is that of a listener.
func socketsWith(address func(fd int) (unix.Sockaddr, error), l net.Listener) (fds []int) {
	for fd := range 4096 {
		found, _ := address(fd)
		if in, ok := found.(*unix.SockaddrInet4); ok && in.Port == l.Addr().(*net.TCPAddr).Port {
			fds = append(fds, fd)
		}
	}
	return fds
}

func congestionControl(fd int) string {
	name, _ := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	return strings.TrimRight(name, "\x00")
}

func TestEveryLaneHasItsSocketOptions(t *testing.T) {
	l := listen(t, "127.0.0.1:0")
	b := startOn(t, l, "b", book{}, nil)
	a := start(t, "a", book{"b": b.address()}, nil)
	await(t, "one connection for each lane", func() bool {
		return a.Traffic()["b"].Connected && len(socketsWith(unix.Getpeername, l)) == int(wire.Lanes)
	})
	for _, fd := range socketsWith(unix.Getpeername, l) {
		timeout, err := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
		if time.Duration(timeout)*time.Millisecond != ackTimeout {
			t.Errorf("a lane waits %d ms for an acknowledgement: %v", timeout, err)
		}
	}
	// A lane may change this later, by its round trip.
	conn, err := a.peer("b").dial(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = conn.Close() }()
	raw, err := conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	_ = raw.Control(func(fd uintptr) {
		if name := congestionControl(int(fd)); !slices.Contains(byLoss, name) {
			t.Errorf("a lane begins with %q", name)
		}
	})
}

func TestASnapshotIsSentWithBBR(t *testing.T) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Close(fd) }()
	if !setCongestionControl(fd, paced) {
		t.Skip("this system does not allow BBR")
	}
	l := listen(t, "127.0.0.1:0")
	found := make(chan bool)
	b := Start(l, Options{Cluster: "test", Self: "b", Log: slog.New(slog.DiscardHandler), ServeSnapshot: func(context.Context, wire.NodeID, net.Conn) {
		found <- slices.ContainsFunc(socketsWith(unix.Getsockname, l), func(fd int) bool { return congestionControl(fd) == "bbr" })
	}})
	defer b.Close()
	for _, listener := range socketsWith(unix.Getsockname, l) {
		setCongestionControl(listener, byLoss) // BBR may be the system's default
	}
	a := start(t, "a", book{"b": l.Addr().String()}, nil)
	if _, err := a.DialSnapshot(t.Context(), "b"); err != nil {
		t.Fatal(err)
	}
	if !<-found {
		t.Fatal("no accepted connection has BBR")
	}
}

func TestAThrottleReachesTheKernelAndIsLifted(t *testing.T) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(fd)
	for _, want := range []int{500e3, -1} {
		setMaxRate(fd, float64(max(want, 0)))
		if got, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE); got != want {
			t.Errorf("the limit is %d, not %d: %v", got, want, err)
		}
	}
}
