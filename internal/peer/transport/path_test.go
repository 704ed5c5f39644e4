package transport

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/codec"
	"github.com/perchdb/perch/internal/peer/datagram"
	"github.com/perchdb/perch/internal/sys/udp"
	"github.com/perchdb/perch/internal/wire"
)

// A firewall has a node's UDP port, and passes datagrams on to the node's real socket.
type firewall struct {
	*net.UDPConn
	lossPercent atomic.Int32
	last        atomic.Pointer[[]byte]
}

func (f *firewall) run(to netip.AddrPort) {
	for {
		b := make([]byte, datagram.MaxSize)
		n, err := f.Read(b)
		if err != nil {
			return
		}
		if f.last.Store(new(b[:n])); rand.Int32N(100) >= f.lossPercent.Load() {
			_, _ = f.WriteToUDPAddrPort(b[:n], to)
		}
	}
}

// startFar starts a node in a region of its own. An empty address means any.
func startFar(t *testing.T, name wire.NodeID, addresses book, changes ...func(*Options)) *testNode {
	l := listen(t, cmp.Or(addresses[name], "127.0.0.1:0"))
	outer, err := net.ListenPacket("udp", l.Addr().String())
	if err != nil && addresses[name] == "" { // only the TCP port was free
		_ = l.Close()
		return startFar(t, name, addresses, changes...)
	}
	socket, socketErr := udp.Listen("127.0.0.1:0", datagram.MaxSize)
	if err := cmp.Or(err, socketErr); err != nil {
		t.Fatal(err)
	}
	wall := &firewall{UDPConn: outer.(*net.UDPConn)}
	_ = wall.SetReadBuffer(4 << 20)
	go wall.run(socket.Address())
	n := startOn(t, l, name, addresses, nil, append(changes, func(o *Options) { o.Region, o.Datagrams = string(name), socket })...)
	stop := n.stop
	n.wall, n.stop = wall, sync.OnceFunc(func() { stop(); _ = wall.Close() })
	t.Cleanup(n.stop)
	return n
}

func farPair(t *testing.T, changes ...func(*Options)) (a, b *testNode) {
	b = startFar(t, "b", book{}, changes...)
	a = startFar(t, "a", book{"b": b.address()})
	awaitUDP(t, a, b)
	return a, b
}

func awaitUDP(t *testing.T, a, b *testNode) {
	t.Helper()
	await(t, "UDP", func() bool { return a.Traffic()["b"].UDP && b.Traffic()["a"].UDP && a.Traffic()["b"].Connected })
}

// nearAndFar runs a test over TCP, and over UDP with loss. The changes are to the second node.
func nearAndFar(t *testing.T, test func(t *testing.T, a, b *testNode), changes ...func(*Options)) {
	t.Run("TCP", func(t *testing.T) {
		a, b := pair(t, changes...)
		test(t, a, b)
	})
	t.Run("UDP", func(t *testing.T) {
		a, b := farPair(t, changes...)
		a.wall.lossPercent.Store(1)
		b.wall.lossPercent.Store(1)
		test(t, a, b)
	})
}

func TestNeighboursUseTCP(t *testing.T) {
	b := startFar(t, "b", book{})
	h, secret := helloOn(wire.ControlLane), datagram.NewSecret()
	h.Secret = secret[:]
	for region, want := range map[string]bool{"b": false, "a": true} {
		h.Region = region
		if _, v, err := greet(t, b, h); err != nil || v.Datagrams != want {
			t.Errorf("from region %s: %+v, %v", region, v, err)
		}
	}
}

func TestFallsBackToTCPAndReturns(t *testing.T) {
	for name, walls := range map[string]func(a, b *testNode) []*firewall{
		"outward":   func(_, b *testNode) []*firewall { return []*firewall{b.wall} },
		"backward":  func(a, _ *testNode) []*firewall { return []*firewall{a.wall} },
		"both ways": func(a, b *testNode) []*firewall { return []*firewall{a.wall, b.wall} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b := farPair(t)
			lose := func(percent int32) {
				for _, wall := range walls(a, b) {
					wall.lossPercent.Store(percent)
				}
			}
			// Like the protocol, this sends again whatever may have been lost in the change.
			var epoch uint64
			carriesTheLog := func(wanted func(Traffic) bool) {
				epoch++
				await(t, "the log", func() bool {
					a.Send(bulk(epoch, 5000))
					select {
					case m := <-b.inbox[wire.LogLane]:
						return m.Body.(*wire.Append).Epoch == epoch && wanted(a.Traffic()["b"])
					case <-time.After(10 * time.Millisecond):
						return false
					}
				})
			}
			for range 2 {
				lose(100)
				carriesTheLog(func(t Traffic) bool { return t.Fallback && !t.UDP })
				lose(0)
				carriesTheLog(func(t Traffic) bool { return t.UDP && !t.Fallback })
			}
		})
	}
}

func TestARestartedPeerIsReachedOverUDPAgain(t *testing.T) {
	a, b := farPair(t)
	b.stop()
	b = startFar(t, "b", book{"b": b.address()})
	awaitUDP(t, a, b)
	reach(t, a, b)
	reach(t, b, a)
}

// A brief report means the list before it, so it must not be passed by a change of that list, nor pass one.
func TestEachReportArrivesWithItsOwnList(t *testing.T) {
	a, b := farPair(t)
	b.wall.lossPercent.Store(30)
	list := func(seq uint64) []wire.Peer { return []wire.Peer{{Node: "c", Incarnation: wire.Incarnation(seq / 5)}} }
	for seq, got := uint64(0), 0; got < 300; seq++ {
		a.Send(&wire.Message{To: "b", Body: &wire.Report{Seq: seq, Gathered: list(seq)}})
		for due := time.After(4 * time.Millisecond); due != nil; {
			select {
			case m := <-b.inbox[wire.ControlLane]:
				if r := m.Body.(*wire.Report); !reflect.DeepEqual(r.Gathered, list(r.Seq)) {
					t.Fatalf("report %d came with %v", r.Seq, r.Gathered)
				}
				got++
			case <-due:
				due = nil
			}
		}
	}
	if fields := reflect.TypeFor[codec.Stream]().NumField(); fields != 2 {
		t.Errorf("codec.Stream has %d fields now: see that Equal compares each, and correct this count", fields)
	}
}

func TestAStrangerIsSentNothing(t *testing.T) {
	a, b := farPair(t)
	reach(t, a, b)
	stranger, err := net.Dial("udp", b.opts.Datagrams.Address().String())
	if err != nil {
		t.Fatal(err)
	}
	defer stranger.Close()
	seen := *b.wall.last.Load()
	for size := range len(seen) + 1 {
		_, _ = stranger.Write(seen[:size])
	}
	_ = stranger.SetReadDeadline(time.Now().Add(200 * time.Millisecond))
	if n, err := stranger.Read(make([]byte, 1)); err == nil {
		t.Errorf("a stranger was sent %d bytes", n)
	}
}

func TestSnapshotsTakeThePath(t *testing.T) {
	snapshot := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(snapshot)
	a, b := farPair(t, func(o *Options) {
		o.ServeSnapshot = func(_ context.Context, _ wire.NodeID, conn net.Conn) {
			endless := make([]byte, 1)
			_, err := conn.Read(endless)
			for more := true; more && err == nil; more = endless[0] == 1 {
				_, err = conn.Write(snapshot)
			}
		}
	})
	a.wall.lossPercent.Store(1)
	begin := func(ctx context.Context, endless byte) net.Conn {
		conn, err := a.DialSnapshot(ctx, "b")
		if err != nil {
			t.Fatal(err)
		}
		_, _ = conn.Write([]byte{endless})
		return conn
	}
	fetch := func(overUDP bool) {
		t.Helper()
		ctx, hangUp := context.WithCancel(t.Context())
		defer hangUp()
		conn := begin(ctx, 0)
		_, isSplit := conn.(split)
		if got, err := io.ReadAll(conn); err != nil || !bytes.Equal(got, snapshot) || isSplit != overUDP {
			t.Fatalf("got %d bytes, %v; over UDP: %v", len(got), err, isSplit)
		}
	}

	ctx, hangUp := context.WithCancel(t.Context())
	if _, err := io.ReadFull(begin(ctx, 1), make([]byte, 1000)); err != nil {
		t.Fatal(err)
	}
	hangUp()
	fetch(true) // and nothing of the one that was broken off

	conn := begin(t.Context(), 1)
	if _, err := io.ReadFull(conn, make([]byte, 1000)); err != nil {
		t.Fatal(err)
	}
	a.wall.lossPercent.Store(100)
	_, _ = io.Copy(io.Discard, conn)
	if b.Traffic()["a"].UDP {
		t.Fatal("a transfer ended while the path was in use")
	}
	fetch(false)
}

// A source serves one snapshot at a time, so it must not go on with one that nobody takes.
func TestASourceStopsWhenItsFetcherHangsUp(t *testing.T) {
	stopped := make(chan struct{}, 1)
	nearAndFar(t, func(t *testing.T, a, _ *testNode) {
		ctx, hangUp := context.WithCancel(t.Context())
		defer hangUp()
		conn, err := a.DialSnapshot(ctx, "b")
		if err != nil {
			t.Fatal(err)
		}
		if _, err := io.ReadFull(conn, make([]byte, 1000)); err != nil {
			t.Fatal(err)
		}
		hangUp()
		select {
		case <-stopped:
		case <-time.After(patience / 3):
			t.Fatalf("the source is still sending, after %d bytes", a.Traffic()["b"].Received)
		}
	}, func(o *Options) {
		o.ServeSnapshot = func(_ context.Context, _ wire.NodeID, conn net.Conn) {
			for err := error(nil); err == nil; {
				_, err = conn.Write(make([]byte, 1000))
			}
			stopped <- struct{}{}
		}
	})
}
