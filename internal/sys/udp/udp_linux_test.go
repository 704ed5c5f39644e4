package udp

import (
	"testing"

	"golang.org/x/sys/unix"
)

// The kernel refuses to segment on a socket without checksums, as it does on a path with a small MTU.
func TestARunThatCannotBeSegmentedIsSentAllTheSame(t *testing.T) {
	s, port := listen(t, "127.0.0.1:0")
	_ = s.raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_NO_CHECK, 1) })
	s.Send([]Run{{To: port, Data: make([]byte, 3000), Sizes: []int{1000, 1000, 1000}}})
	for left := 3; left > 0; {
		got, err := s.Receive()
		if err != nil {
			t.Fatal(err)
		}
		left -= len(got)
	}
}
