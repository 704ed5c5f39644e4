package poll

import (
	"net"
	"syscall"
	"testing"
	"time"
)

func listenAtAPath(t *testing.T) (_ Listener, dial func() *net.UnixConn) {
	t.Chdir(t.TempDir())
	port, err := net.ListenUnix("unix", &net.UnixAddr{Name: "socket"})
	if err != nil {
		t.Fatal(err)
	}
	l, err := Listen(port)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = l.Close() })
	return l, func() *net.UnixConn {
		client, err := net.DialUnix("unix", nil, port.Addr().(*net.UnixAddr))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = client.Close() })
		return client
	}
}

// An element that was popped for a client which has gone must be put back.
func TestADepartureShowsAtAUnixSocket(t *testing.T) {
	l, dial := listenAtAPath(t)
	for _, hasGone := range []bool{false, true} {
		client := dial()
		socket, err := l.Accept()
		if err != nil {
			t.Fatal(err)
		}
		if hasGone {
			_ = client.CloseWrite()
		}
		if seems := new(Departure).HasHappened(LenderOf(socket)); seems != hasGone {
			t.Errorf("gone: %t, and seems so: %t", hasGone, seems)
		}
		if LenderOf(socket).IsReset() {
			t.Error("a client that may still read seems to have closed its socket")
		}
		if _ = client.Close(); !LenderOf(socket).IsReset() {
			t.Error("a client that has closed its socket seems to read")
		}
		_ = socket.Close()
	}
}

// A client that gives each command a write of its own can send no more after a few kilobytes.
func TestAStandoffShowsAtAUnixSocket(t *testing.T) {
	l, dial := listenAtAPath(t)
	client := dial()
	socket, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	for TryWrite(socket, make([]byte, maxTried)) > 0 {
	}
	raw, err := client.SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	for err == nil {
		_ = raw.Control(func(fd uintptr) { _, err = syscall.Write(int(fd), []byte("*2\r\n$4\r\nINCR\r\n$1\r\nn\r\n")) })
	}
	lender := LenderOf(socket)
	standoff := Standoff{unacknowledged: lender.Unacknowledged(), since: time.Now().Add(-writersPatience)}
	if !standoff.IsHopeless(lender, true, false) {
		t.Errorf("both wait for ever, with %d bytes unread: %v", lender.Unread(), err)
	}
}
