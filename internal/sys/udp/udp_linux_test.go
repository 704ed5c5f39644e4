package udp

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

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

// A socket of IPv6 can be given an MTU of its own.
func TestOnlyOrdinaryDatagramsAreFragmented(t *testing.T) {
	s, err := Listen("[::1]:0", 9000)
	if err != nil {
		t.Skip(err)
	}
	defer s.Close()
	_ = s.conn.SetReadDeadline(time.Now().Add(time.Minute))
	for mtu, want := range map[int][]int{1280: {1400, 1400, 1400, 1}, 8500: {1400, 1400, 8000, 8000, 1400, 8000, 1}} {
		_ = s.raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IPV6, unix.IPV6_MTU, mtu) })
		for _, sizes := range [][]int{{1400, 1400}, {8000, 8000}, {1400}, {8000}, {1}} {
			s.Send([]Run{{To: s.Address(), Data: make([]byte, 16000), Sizes: sizes}})
		}
		var sizes []int
		for !slices.Contains(sizes, 1) {
			got, err := s.Receive()
			if err != nil {
				t.Fatal(err)
			}
			for _, d := range got {
				sizes = append(sizes, len(d.Data))
			}
		}
		if !slices.Equal(sizes, want) {
			t.Errorf("an MTU of %d passed %v, want %v", mtu, sizes, want)
		}
	}
}

// The kernel caps a buffer without a word, and reports twice what it granted.
func TestTheOptionsTookEffect(t *testing.T) {
	s, _ := listen(t, "127.0.0.1:0")
	option := func(name int) (value int) {
		_ = s.raw.Control(func(fd uintptr) { value, _ = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, name) })
		return value
	}
	if option(unix.SO_TIMESTAMPNS) != 1 || !s.segments {
		t.Errorf("timing of arrivals is %d, and segmenting is %v", option(unix.SO_TIMESTAMPNS), s.segments)
	}
	for name, limit := range map[int]string{unix.SO_RCVBUF: "rmem_max", unix.SO_SNDBUF: "wmem_max"} {
		text, err := os.ReadFile("/proc/sys/net/core/" + limit)
		if err != nil {
			t.Skip(err) // Older kernels hide it inside a network namespace.
		}
		allowed, _ := strconv.Atoi(strings.TrimSpace(string(text)))
		if got := option(name) / 2; got < min(socketBuffer, allowed) {
			t.Errorf("a buffer has %d bytes, though %s is %d", got, limit, allowed)
		}
	}
	_ = s.conn.SetReadBuffer(200 << 10) // Linux's default
	if !s.HasSmallBuffer() {
		t.Error("a small buffer went unnoticed")
	}
}
