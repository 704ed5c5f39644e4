package udp

import (
	"bytes"
	"net/netip"
	"runtime"
	"slices"
	"testing"
	"time"
)

func listen(t *testing.T, address string) (*Socket, netip.AddrPort) {
	s, err := Listen(address, 1200)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	_ = s.conn.SetReadDeadline(time.Now().Add(time.Minute))
	return s, netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), s.Address().Port())
}

func TestDatagramsKeepTheirBounds(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", ":0"} {
		from, _ := listen(t, address)
		to, port := listen(t, address)
		run := Run{To: port, Sizes: append([]int{100, 1200, 1200, 700, 700, 700, 1, 1200}, slices.Repeat([]int{50}, 70)...)}
		var want [][]byte
		for i, size := range run.Sizes {
			want = append(want, bytes.Repeat([]byte{byte(i)}, size))
		}
		run.Data = bytes.Join(want, nil)
		refused := Run{To: netip.AddrPortFrom(port.Addr(), 0), Data: []byte{1}, Sizes: []int{1}}
		from.Send([]Run{refused, run})
		for len(want) > 0 {
			got, err := to.Receive()
			if err != nil {
				t.Fatal(err)
			}
			for _, d := range got {
				if !bytes.Equal(d.Data, want[0]) {
					t.Fatalf("got %d bytes of %d, want %d of %d", len(d.Data), d.Data[0], len(want[0]), want[0][0])
				}
				want = want[1:]
			}
		}
	}
}

func TestADatagramKnowsHowLongItWaited(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux times arrivals")
	}
	const wait = 50 * time.Millisecond
	s, port := listen(t, "127.0.0.1:0")
	for range 100 { // The kernel takes a moment to start timing.
		s.Send([]Run{{To: port, Data: []byte{1}, Sizes: []int{1}}})
		time.Sleep(wait)
		if got, err := s.Receive(); err == nil && got[0].Age >= wait/2 {
			return
		}
	}
	t.Fatal("every datagram seemed new")
}

func TestADatagramIsWholeOrIsDropped(t *testing.T) {
	s, port := listen(t, "127.0.0.1:0")
	s.Send([]Run{{To: port, Data: make([]byte, 1201+5+7), Sizes: []int{1201, 5, 0, 0, 7}}})
	var sizes []int
	for !slices.Contains(sizes, 7) {
		got, err := s.Receive()
		if err != nil {
			t.Fatal(err)
		}
		for _, d := range got {
			sizes = append(sizes, len(d.Data))
		}
	}
	if want := []int{5, 0, 0, 7}; !slices.Equal(sizes, want) {
		t.Errorf("got %v, want %v", sizes, want)
	}
}
