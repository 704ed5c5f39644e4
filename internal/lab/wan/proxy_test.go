package wan

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/geo"
	"github.com/perchdb/perch/internal/sys/config"
)

// A slow machine can only make things later. So what must happen is given a
// long time, and what must not happen is watched for a short one.
const (
	patience = 30 * time.Second
	glance   = 150 * time.Millisecond
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func cut(c *Conditions) { c.Cut = true }

// A wire is one connection from a to b, through a network of those two.
type wire struct {
	*Network
	listener net.Listener // b's
	a, b     net.Conn
}

func newWire(t testing.TB, edit func(*Conditions)) *wire {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	n, err := New([]config.Node{{Name: "a"}, {Name: "b", Peer: l.Addr().String()}}, new(geo.Geography), Proxies)
	must(t, err)
	t.Cleanup(func() { n.Close(); l.Close() })
	w := &wire{Network: n, listener: l}
	w.a = w.dial(t)
	w.b, err = l.Accept()
	must(t, err)
	t.Cleanup(func() { w.b.Close() })
	n.Change(Everywhere, edit)
	return w
}

func (w *wire) dial(t testing.TB) net.Conn {
	conn, err := net.Dial("tcp", w.addresses[Route{"a", "b"}])
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func fromA(r Route) bool { return r.From == "a" }

func send(t *testing.T, conn net.Conn, text string) {
	t.Helper()
	_, err := io.WriteString(conn, text)
	must(t, err)
}

func expect(t *testing.T, conn net.Conn, want string) {
	t.Helper()
	must(t, conn.SetReadDeadline(time.Now().Add(patience)))
	got := make([]byte, len(want))
	if _, err := io.ReadFull(conn, got); err != nil || string(got) != want {
		t.Fatalf("read %q, %v; want %q", got, err, want)
	}
}

func expectError(t *testing.T, conn net.Conn, within time.Duration, want error) {
	t.Helper()
	must(t, conn.SetReadDeadline(time.Now().Add(within)))
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, want) {
		t.Fatalf("reading gave %v, want %v", err, want)
	}
}

func expectSilence(t *testing.T, conn net.Conn) {
	t.Helper()
	expectError(t, conn, glance, os.ErrDeadlineExceeded)
}

func TestNothingArrivesEarly(t *testing.T) {
	const d = 20 * time.Millisecond
	for name, tc := range map[string]struct {
		edit  func(*Conditions)
		least time.Duration
	}{
		"distance": {func(c *Conditions) { c.Distance, c.Jitter = d, d }, d},
		"scaled":   {func(c *Conditions) { c.Distance, c.Scale, c.Extra = d, 3, d }, 4 * d},
	} {
		w := newWire(t, tc.edit)
		began := time.Now()
		send(t, w.a, "x")
		expect(t, w.b, "x")
		if took := time.Since(began); took < tc.least {
			t.Errorf("%s: took %v, want at least %v", name, took, tc.least)
		}
	}
}

func TestSpikeHoldsUntilItEnds(t *testing.T) {
	c := &Conditions{Spike: Recurrence{50, 1000}}
	way := &trunk{epoch: time.Now()}
	for sent, want := range map[time.Duration]time.Duration{0: 50, 49: 50, 51: 51, 999: 999, 1020: 1050} {
		if got := way.arrival(c, way.epoch.Add(sent)).Sub(way.epoch); got != want {
			t.Errorf("sent at %d, arrives at %d; want %d", sent, got, want)
		}
	}
}

func TestLostPacketWaitsForMoreDataOrTimeout(t *testing.T) {
	const oneWay = 10 * time.Millisecond
	w := newWire(t, func(c *Conditions) { c.Distance = oneWay })
	s := newStream(w.b.(*net.TCPConn), nil, w.links[Route{"a", "b"}], w.links[Route{"b", "a"}])
	block, began := make([]byte, blockSize), time.Now()
	if n, late, err := s.retransmit(block, 1); n != 1 || late != 2*oneWay || err != nil || time.Since(began) < minRTO {
		t.Errorf("alone: %d bytes, %v late, %v, after %v", n, late, err, time.Since(began))
	}
	send(t, w.a, "xy")
	expect(t, w.b, "x") // so y is there already
	if n, late, err := s.retransmit(block, 1); n != 2 || late != 2*oneWay || err != nil {
		t.Errorf("followed: %d bytes, %v late, %v", n, late, err)
	}
}

func TestJitterAndLossKeepTheStreamIntact(t *testing.T) {
	w := newWire(t, func(c *Conditions) { c.Distance, c.Jitter, c.Loss = time.Millisecond, 5*time.Millisecond, 0.02 })
	sent := make([]byte, 2<<20)
	_, _ = rand.Read(sent)
	go func() {
		for chunk := range slices.Chunk(sent, 100) {
			_, _ = w.a.Write(chunk) // a failure shows as missing data
		}
		w.a.Close()
	}()
	got, err := io.ReadAll(w.b)
	if err != nil || !bytes.Equal(got, sent) {
		t.Errorf("got %d of %d bytes, or other ones: %v", len(got), len(sent), err)
	}
}

func TestCutIsSilentAndOneWay(t *testing.T) {
	w := newWire(t, func(*Conditions) {})
	w.Change(fromA, cut)
	send(t, w.a, "held")
	send(t, w.b, "back")
	expect(t, w.a, "back")
	must(t, w.a.Close())
	expectSilence(t, w.b) // neither the data nor the end of the connection

	must(t, w.listener.Close())
	refused := w.dial(t)
	expectSilence(t, refused)

	w.Heal()
	expect(t, w.b, "held")
	expectError(t, w.b, patience, io.EOF)
	expectError(t, refused, patience, io.EOF)
}

func TestFullWindowBlocksTheSender(t *testing.T) {
	w := newWire(t, cut)
	chunk, sent := make([]byte, 1<<20), 0
	for err := error(nil); err == nil; {
		must(t, w.a.SetWriteDeadline(time.Now().Add(glance)))
		var n int
		n, err = w.a.Write(chunk)
		if sent += n; sent > 4*window { // the kernel has buffers too
			t.Fatalf("a cut link took %d bytes", sent)
		}
	}
	must(t, w.a.Close())
	w.Heal()
	if got, err := io.Copy(io.Discard, w.b); err != nil || got != int64(sent) {
		t.Errorf("got %d of %d bytes: %v", got, sent, err)
	}
}

// BenchmarkProxy reports how much later than their distance messages arrive.
// The direct connection shows how much of that is the machine's.
func BenchmarkProxy(b *testing.B) {
	const oneWay = 150 * time.Millisecond
	for _, load := range []struct {
		name            string
		size, perSecond int
	}{{"sparse", 100, 300}, {"small", 100, 100_000}, {"bulk", 50_000, 2000}} {
		b.Run(load.name+"/proxied", func(b *testing.B) {
			w := newWire(b, func(c *Conditions) { c.Distance = oneWay })
			measureLateness(b, w.a, w.b, load.size, load.perSecond, oneWay)
		})
		b.Run(load.name+"/direct", func(b *testing.B) {
			l := newWire(b, func(*Conditions) {}).listener
			from, err := net.Dial("tcp", l.Addr().String())
			must(b, err)
			defer from.Close()
			to, err := l.Accept()
			must(b, err)
			defer to.Close()
			measureLateness(b, from, to, load.size, load.perSecond, 0)
		})
	}
}

// measureLateness sends b.N messages at a steady rate, one write each.
func measureLateness(b *testing.B, from, to net.Conn, size, perSecond int, distance time.Duration) {
	began := time.Now()
	go func() {
		message := make([]byte, size)
		for i := range b.N {
			time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / time.Duration(perSecond))))
			binary.BigEndian.PutUint64(message, uint64(time.Since(began)))
			_, _ = from.Write(message) // a failure shows as missing data
		}
	}()
	r, message, late := bufio.NewReaderSize(to, blockSize), make([]byte, size), make([]time.Duration, b.N)
	for i := range late {
		_, err := io.ReadFull(r, message)
		must(b, err)
		late[i] = time.Since(began) - time.Duration(binary.BigEndian.Uint64(message)) - distance
	}
	slices.Sort(late)
	b.ReportMetric(float64(late[b.N/2].Microseconds()), "p50-µs-late")
	b.ReportMetric(float64(late[b.N*99/100].Microseconds()), "p99-µs-late")
}
