package wan

import (
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/geo"
	"github.com/perchdb/perch/internal/sys/config"
)

// A pair is the UDP sockets of two nodes, a and b, on their peer addresses.
type pair struct {
	*Network
	a, b     net.PacketConn
	toA, toB net.Addr
}

func twoNodes(t testing.TB, mode Mode, a, b string) *Network {
	n, err := New([]config.Node{{Name: "a", Region: "a", Peer: a}, {Name: "b", Region: "b", Peer: b}}, new(geo.Geography), mode)
	must(t, err)
	t.Cleanup(n.Close)
	return n
}

func newPair(t testing.TB, n *Network, a, b net.PacketConn) *pair {
	t.Cleanup(func() { a.Close(); b.Close() })
	toA, err := net.ResolveUDPAddr("udp", n.addresses[Route{"b", "a"}])
	must(t, err)
	toB, err := net.ResolveUDPAddr("udp", n.addresses[Route{"a", "b"}])
	must(t, err)
	return &pair{n, a, b, toA, toB}
}

func post(t testing.TB, from net.PacketConn, to net.Addr, text string) {
	t.Helper()
	_, err := from.WriteTo([]byte(text), to)
	must(t, err)
}

func fetch(socket net.PacketConn, within time.Duration) (text string, from net.Addr, err error) {
	buffer := make([]byte, 1<<16)
	_ = socket.SetReadDeadline(time.Now().Add(within))
	n, from, err := socket.ReadFrom(buffer)
	return string(buffer[:n]), from, err
}

func expectDatagram(t *testing.T, socket net.PacketConn, want string) (from net.Addr) {
	t.Helper()
	got, from, err := fetch(socket, patience)
	if err != nil || got != want {
		t.Fatalf("got %d bytes, %.20q, %v; want %d, %.20q", len(got), got, err, len(want), want)
	}
	return from
}

func expectNoDatagram(t *testing.T, socket net.PacketConn) {
	t.Helper()
	if got, _, err := fetch(socket, glance); !os.IsTimeout(err) {
		t.Fatalf("got %.20q, %v; want silence", got, err)
	}
}

// checkDatagrams tests what must be true of UDP in either mode.
func checkDatagrams(t *testing.T, p *pair) {
	const distance = 20 * time.Millisecond
	p.Change(Everywhere, func(c *Conditions) { c.Distance, c.Jitter = distance, distance })
	p.Settle()
	began := time.Now()
	for _, word := range strings.Fields("in the order sent") {
		post(t, p.a, p.toB, word)
	}
	for _, word := range strings.Fields("in the order sent") {
		if from := expectDatagram(t, p.b, word); from.String() != p.toA.String() || time.Since(began) < distance {
			t.Fatalf("%q came from %v after %v", word, from, time.Since(began))
		}
	}
	if traffic := p.Traffic(); traffic.Packets != 4 || traffic.Bytes != 14+4*udpHeaders {
		t.Errorf("counted %d packets and %d bytes", traffic.Packets, traffic.Bytes)
	}

	for _, block := range []func(*Conditions){cut, func(c *Conditions) { c.NoUDP = true }} {
		p.Change(fromA, block)
		post(t, p.a, p.toB, "blocked")
		post(t, p.b, p.toA, "back")
		expectDatagram(t, p.a, "back")
		expectNoDatagram(t, p.b)
		p.Heal()
	}

	p.Change(fromA, func(c *Conditions) { c.MTU, c.BlackHole, c.Duplicate = 1000, true, 1 })
	largest := strings.Repeat("x", 1000-udpHeaders)
	post(t, p.a, p.toB, largest+"x")
	post(t, p.a, p.toB, largest)
	expectDatagram(t, p.b, largest)
	expectDatagram(t, p.b, largest)
	p.Heal()

	p.Change(fromA, func(c *Conditions) { c.Reorder, c.ReorderBy, c.Jitter = 1, distance, 0 })
	began = time.Now()
	post(t, p.a, p.toB, "held")
	expectDatagram(t, p.b, "held")
	if took := time.Since(began); took < 2*distance {
		t.Errorf("a held datagram took %v", took)
	}
}

func TestDatagramsThroughProxies(t *testing.T) {
	a, err := net.ListenPacket("udp", "127.0.0.1:0")
	must(t, err)
	b, err := net.ListenPacket("udp", "127.0.0.1:0")
	must(t, err)
	checkDatagrams(t, newPair(t, twoNodes(t, Proxies, a.LocalAddr().String(), b.LocalAddr().String()), a, b))
}
