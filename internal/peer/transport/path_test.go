package transport

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/peer/codec"
	"github.com/perchdb/perch/internal/peer/datagram"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/udp"
)

// A firewall has a node's UDP port, and passes datagrams on to the node's real socket.
type firewall struct {
	*net.UDPConn
	lossPercent atomic.Int32
	dropsFrom   atomic.Int32 // the size from which it drops all, unless it is zero
	sawLarge    atomic.Bool
	last        atomic.Pointer[[]byte]
}

func (f *firewall) run(to netip.AddrPort) {
	for {
		b := make([]byte, datagram.MaxSize+1)
		n, err := f.Read(b)
		if err != nil {
			return
		}
		if n > datagram.MaxSize {
			f.sawLarge.Store(true)
		}
		f.last.Store(new(b[:n]))
		if limit := int(f.dropsFrom.Load()); limit > 0 && n >= limit {
			continue
		}
		if rand.Int32N(100) >= f.lossPercent.Load() {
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
	for region, want := range map[string]bool{"b": false, "": false, "a": true} {
		conn, err := net.Dial("tcp", b.address())
		if err != nil {
			t.Fatal(err)
		}
		_ = writeJSON(conn, hello{Version: Version, Cluster: "test", From: "a", To: "b", Region: region})
		if v, err := readVerdict(conn); err != nil || v.Datagrams != want {
			t.Errorf("from region %q: %+v, %v", region, v, err)
		}
		_ = conn.Close()
	}
}

func TestLoopbackIsSentNoLargeDatagram(t *testing.T) {
	a, b := farPair(t)
	(&feed{t: t, a: a, b: b}).runUntil("the end", usesUDP)
	if b.wall.sawLarge.Load() {
		t.Error("a relay on loopback was sent a large datagram")
	}
}

// noise is bulk that cannot be compressed, and so takes packets of full size.
func noise(epoch uint64, size int) *wire.Message {
	m := bulk(epoch, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(m.Body.(*wire.Append).Entries[0].Command)
	return m
}

// A feed sends a log from a to b, with some always in flight. It fails if any is lost, repeated or out of order.
type feed struct {
	t              *testing.T
	a, b           *testNode
	sent, received uint64
}

func (f *feed) runUntil(what string, holds func(Traffic) bool) {
	f.t.Helper()
	const inFlight = 20
	left := 2 * inFlight
	await(f.t, what, func() bool {
		for ; f.sent < f.received+inFlight; f.sent++ {
			f.a.Send(noise(f.sent, 5000))
		}
		select {
		case m := <-f.b.inbox[wire.LogLane]:
			if got := m.Body.(*wire.Append).Epoch; got != f.received {
				f.t.Fatalf("message %d came in place of %d, before %s", got, f.received, what)
			}
			f.received++
		case <-time.After(patience):
			f.t.Fatalf("message %d never came, before %s", f.received, what)
		}
		if holds(f.a.Traffic()["b"]) {
			left--
		}
		return left == 0
	})
}

func hasFallenBack(t Traffic) bool { return t.Fallback && !t.UDP }
func usesUDP(t Traffic) bool       { return t.UDP && !t.Fallback }

func TestFallsBackToTCPAndReturnsWithTheLogWhole(t *testing.T) {
	for name, walls := range map[string]struct{ outward, backward int32 }{
		"outward":       {outward: 1},
		"backward":      {backward: 1},
		"both ways":     {outward: 1, backward: 1},
		"large packets": {outward: 1000, backward: 1000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b := farPair(t)
			log := feed{t: t, a: a, b: b}
			log.runUntil("the start", usesUDP)
			b.wall.dropsFrom.Store(walls.outward)
			a.wall.dropsFrom.Store(walls.backward)
			log.runUntil("the fallback", hasFallenBack)
			b.wall.dropsFrom.Store(0)
			a.wall.dropsFrom.Store(0)
			log.runUntil("the return", usesUDP)
		})
	}
}

func TestUDPThatIsBlockedFromTheStartIsUsedOnceItOpens(t *testing.T) {
	t.Parallel()
	b := startFar(t, "b", book{})
	b.wall.dropsFrom.Store(1)
	a := startFar(t, "a", book{"b": b.address()})
	await(t, "the fallback", func() bool { return a.Traffic()["b"].Connected && a.Traffic()["b"].Fallback })
	log := feed{t: t, a: a, b: b}
	log.runUntil("the start", hasFallenBack)
	b.wall.dropsFrom.Store(0)
	log.runUntil("the change", usesUDP)
}

func TestASessionOutlastsItsConnections(t *testing.T) {
	a, b := farPair(t)
	session := func() datagram.Session {
		p := a.peer("b").path
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.out == nil || p.answeredAt == datagram.Never {
			return 0
		}
		return p.out.id
	}
	control := func() *caller {
		b.mu.RLock()
		defer b.mu.RUnlock()
		return b.callers[laneKey{node: "a", lane: wire.ControlLane}]
	}
	// A host that stalls just then may cost the session, so it has several chances.
	await(t, "a session that lasts", func() bool {
		before, old := session(), control()
		if before == 0 || old == nil {
			return false
		}
		old.hangUp()
		await(t, "a new connection", func() bool { return control() != nil && control() != old })
		awaitUDP(t, a, b)
		return session() == before
	})
	(&feed{t: t, a: a, b: b}).runUntil("the end", usesUDP)
}

func TestAPeerWhoseAddressChangesIsReachedOverUDPAgain(t *testing.T) {
	a, b := farPair(t)
	_, port, _ := net.SplitHostPort(a.address())
	b.SetMembers([]wire.Member{{Node: "a", Address: "127.0.0.1:0" + port}})
	awaitUDP(t, a, b)
	reach(t, a, b)
	reach(t, b, a)
}

func TestAPeerThatIsForgottenLeavesNoSession(t *testing.T) {
	a, b := farPair(t)
	a.stop()
	await(t, "the sessions' end", func() bool {
		b.pump.mu.RLock()
		defer b.pump.mu.RUnlock()
		return len(b.pump.sending)+len(b.pump.receiving) == 0
	})
}

func TestDatagramsSpeakOnlyForTheirSender(t *testing.T) {
	a, b := farPair(t, func(o *Options) { o.Security = impostor{} })
	b.peer("a").path.mu.Lock()
	session := b.peer("a").path.in.id
	b.peer("a").path.mu.Unlock()
	forged := bulk(1, 1)
	forged.From.Node = "c"
	await(t, "the session's end", func() bool {
		a.Send(forged)
		select {
		case m := <-b.inbox[wire.LogLane]:
			t.Fatalf("%+v was delivered", m)
		case <-time.After(5 * time.Millisecond):
		}
		return !b.peer("a").path.knows(session)
	})
}

func TestUnderUDPOnlyALaneThatWouldLoseItsWindowGetsFillers(t *testing.T) {
	p := (&Transport{ctx: t.Context(), opts: Options{Log: slog.New(slog.DiscardHandler)}}).newPeer("b", "")
	p.path.using.Store(int32(byUDP))
	l := p.links[wire.LogLane]
	l.standby.rate.Store(1)
	l.standby.until.Store(math.MaxInt64)
	for c, want := range map[*congestion]bool{{far: true}: true, {far: true, paced: true}: false, {}: false} {
		if got := l.fillerDue(time.NewTimer(time.Hour), usualSegment, c) != nil; got != want {
			t.Errorf("with %+v, fillers are %v", c, got)
		}
	}
}

func TestTCPStandsByForWhatUDPCarries(t *testing.T) {
	a, b := farPair(t)
	standby := &a.peer("b").links[wire.LogLane].standby
	(&feed{t: t, a: a, b: b}).runUntil("TCP to stand by", func(Traffic) bool { return standby.rate.Load() > 0 })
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
	if fields := reflect.TypeFor[codec.Stream]().NumField(); fields != 6 {
		t.Errorf("codec.Stream has %d fields now: see that Equal compares each, and correct this count", fields)
	}
}

func TestAStrangerIsSentNothing(t *testing.T) {
	_, b := farPair(t)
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
