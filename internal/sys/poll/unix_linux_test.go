package poll

import (
	"net"
	"testing"
)

// An element that was popped for a client which has gone must be put back, and one for netcat must not.
func TestADepartureShowsAtAUnixSocket(t *testing.T) {
	t.Chdir(t.TempDir())
	port, err := net.ListenUnix("unix", &net.UnixAddr{Name: "socket"})
	if err != nil {
		t.Fatal(err)
	}
	l, err := Listen(port)
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	for _, hasGone := range []bool{false, true} {
		client, err := net.DialUnix("unix", nil, port.Addr().(*net.UnixAddr))
		if err != nil {
			t.Fatal(err)
		}
		socket, err := l.Accept()
		if err != nil {
			t.Fatal(err)
		}
		if _ = client.CloseWrite(); hasGone {
			_ = client.Close()
		}
		isSuspected := new(Departure).IsSuspected(LenderOf(socket))
		_, _ = socket.Write([]byte("*")) // It fails if the client has gone.
		_, _ = client.Read(make([]byte, 1))
		if isReset := AwaitReset(LenderOf(socket)); !isSuspected || isReset != hasGone {
			t.Errorf("gone: %t, suspected: %t, reset: %t", hasGone, isSuspected, isReset)
		}
		_, _ = client.Close(), socket.Close()
	}
}
