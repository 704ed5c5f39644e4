package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/perchdb/perch/internal/peer/codec"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/poll"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const patience = 30 * time.Second

type book = map[wire.NodeID]string

type testNode struct {
	*Transport
	inbox [wire.Lanes]chan *wire.Message // unbuffered, so an unread lane is held back
	stop  func()
	wall  *firewall // nil unless it uses datagrams
}

func listen(t testing.TB, address string) net.Listener {
	t.Helper()
	l, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	polled, err := poll.Listen(l.(*net.TCPListener))
	if err != nil {
		t.Fatal(err)
	}
	return polled
}

func start(t *testing.T, name wire.NodeID, addresses book, security Security) *testNode {
	t.Helper()
	if addresses[name] == "" {
		addresses[name] = "127.0.0.1:0"
	}
	return startOn(t, listen(t, addresses[name]), name, addresses, security)
}

func startOn(t *testing.T, l net.Listener, name wire.NodeID, addresses book, security Security, changes ...func(*Options)) *testNode {
	addresses[name] = l.Addr().String()
	n, stopped := &testNode{}, make(chan struct{})
	for lane := range n.inbox {
		n.inbox[lane] = make(chan *wire.Message)
	}
	opts := Options{
		Cluster: "test", Self: name, Addresses: addresses, Security: security, Log: slog.New(slog.DiscardHandler),
		Deliver: func(m *wire.Message) {
			select {
			case n.inbox[m.Body.Lane()] <- m:
			case <-stopped:
			}
		},
		Offer: func(m *wire.Message) bool {
			select {
			case n.inbox[m.Body.Lane()] <- m:
				return true
			default:
				return false
			}
		},
		ServeSnapshot: func(_ context.Context, from wire.NodeID, conn net.Conn) {
			_, _ = io.WriteString(conn, "for "+string(from))
		},
	}
	for _, change := range changes {
		change(&opts)
	}
	n.Transport = Start(l, opts)
	n.stop = sync.OnceFunc(func() { close(stopped); n.Close() })
	t.Cleanup(n.stop)
	return n
}

func (n *testNode) address() string { return n.opts.Addresses[n.opts.Self] }

// pair returns two nodes, of which the second has never heard of the first.
func pair(t *testing.T, changes ...func(*Options)) (a, b *testNode) {
	b = startOn(t, listen(t, "127.0.0.1:0"), "b", book{}, nil, changes...)
	a = start(t, "a", book{"b": b.address()}, nil)
	await(t, "connections", func() bool { return a.Traffic()["b"].Connected && b.Traffic()["a"].Connected })
	return a, b
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for end := time.Now().Add(patience); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func refusalOn(conn net.Conn) error {
	_, err := readVerdict(conn)
	return err
}

func report(to wire.NodeID) *wire.Message { return &wire.Message{To: to, Body: &wire.Report{}} }

// reach sends reports until one arrives, as the protocol would.
func reach(t *testing.T, from, to *testNode) {
	t.Helper()
	await(t, "a report", func() bool {
		from.Send(report(to.opts.Self))
		select {
		case <-to.inbox[wire.ControlLane]:
			return true
		case <-time.After(5 * time.Millisecond):
			return false
		}
	})
}

func bulk(epoch uint64, size int) *wire.Message {
	entries := []wire.Entry{{Write: wire.Write{Command: bytes.Repeat([]byte{byte(epoch)}, size)}}}
	return &wire.Message{To: "b", Body: &wire.Append{Epoch: epoch, Entries: entries}}
}

func TestLaneKeepsOrderThroughClose(t *testing.T) {
	a, b := pair(t)
	size := func(i uint64) int { return []int{1, 100, 3 * readStep}[i%3] }
	for i := range uint64(100) {
		a.Send(bulk(i, size(i)))
	}
	for i := range uint64(100) {
		got := (<-b.inbox[wire.LogLane]).Body.(*wire.Append)
		if got.Epoch != i || !bytes.Equal(got.Entries[0].Command, bytes.Repeat([]byte{byte(i)}, size(i))) {
			t.Fatalf("message %d arrived wrong, with epoch %d", i, got.Epoch)
		}
	}
	if received := b.Traffic()["a"].Received; received < 33*3*readStep {
		t.Fatalf("counted only %d bytes", received)
	}
	a.Send(&wire.Message{To: "c", Via: "b", Body: &wire.Renew{}})
	a.stop()
	select {
	case <-b.inbox[wire.ControlLane]:
	case <-time.After(patience):
		t.Fatal("the last message was lost")
	}
}

func TestStuckLogLaneDropsAndDelaysNoReport(t *testing.T) { nearAndFar(t, stickLogLane) }

func stickLogLane(t *testing.T, a, b *testNode) {
	m := bulk(0, 1<<20)
	for range 200 {
		a.Send(m)
	}
	if a.Traffic()["b"].Dropped == 0 {
		t.Fatal("200 MiB were queued for a peer that reads nothing")
	}
	reach(t, a, b)
}

func TestStrangerIsAnsweredAndThenForgotten(t *testing.T) {
	a, b := pair(t)
	reach(t, b, a)
	a.stop()
	await(t, "b to forget a", func() bool { return len(b.Traffic()) == 0 })
}

func TestRedialsRestartedPeer(t *testing.T) {
	a, b := pair(t)
	b.stop()
	await(t, "drops", func() bool {
		a.Send(bulk(0, 1))
		return a.Traffic()["b"].Dropped > 0
	})
	reach(t, a, start(t, "b", book{"b": b.address()}, nil))
}

func TestFileOverrulesMembers(t *testing.T) {
	a, b := pair(t)
	c := start(t, "c", book{}, nil)
	a.SetMembers([]wire.Member{{Node: "b", Address: c.address()}, {Node: "c", Address: c.address()}})
	reach(t, a, b)
	reach(t, a, c)
}

func TestNamesComeAndGoWithTheFile(t *testing.T) {
	a, b := pair(t)
	c := start(t, "c", book{}, nil)
	a.SetMembers([]wire.Member{{Node: "c", Address: "127.0.0.1:1"}})
	a.SetNames(book{"b": "127.0.0.1:1", "c": c.address(), "spare": "127.0.0.1:1"})
	reach(t, a, b)
	reach(t, a, c)

	a.SetNames(book{})
	if got := a.Traffic(); got["spare"].Address != "" || got["c"].Address != c.address() {
		t.Errorf("with an empty file and the member c, a dials %v", got)
	}
}

func TestSnapshotConnection(t *testing.T) {
	a, _ := pair(t)
	conn, err := a.DialSnapshot(t.Context(), "b")
	if err != nil {
		t.Fatal(err)
	}
	if got, err := io.ReadAll(conn); string(got) != "for a" || err != nil {
		t.Fatalf("got %q, %v", got, err)
	}
}

// impostor takes every caller for the node "a".
type impostor struct{}

func (impostor) Client(_ context.Context, conn net.Conn, _ wire.NodeID) (net.Conn, error) {
	return conn, nil
}

func (impostor) Server(_ context.Context, conn net.Conn) (net.Conn, wire.NodeID, error) {
	return conn, "a", nil
}

func TestRefusals(t *testing.T) {
	b := start(t, "b", book{}, impostor{})
	for want, h := range map[string]hello{
		"upgrade the older node": {Version: Version + 1, Cluster: "test", From: "a", To: "b", Lane: 0},
		`cluster "other"`:        {Version: Version, Cluster: "other", From: "a", To: "b", Lane: 0},
		`reached "b"`:            {Version: Version, Cluster: "test", From: "a", To: "c", Lane: 0},
		"a release between":      {Version: Version, Levels: version.Range{Oldest: version.Build.Newest + 1, Newest: 99}, Cluster: "test", From: "a", To: "b"},
		"no lane 9":              {Version: Version, Cluster: "test", From: "a", To: "b", Lane: 9},
		"credentials":            {Version: Version, Cluster: "test", From: "c", To: "b", Lane: 0},
	} {
		conn, err := net.Dial("tcp", b.address())
		if err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(writeJSON(conn, h), refusalOn(conn), conn.Close()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: got %v, want %q", h, err, want)
		}
	}
}

// Guests and the lane's goroutine take turns, at any point in a frame.
func TestMessagesKeepTheirOrderHoweverTheyAreCut(t *testing.T) {
	t.Run("polled", func(t *testing.T) { sendInPieces(t, start(t, "b", book{}, nil)) })
	t.Run("plain, as on other systems", func(t *testing.T) {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		sendInPieces(t, startOn(t, l, "b", book{}, nil))
	})
}

func sendInPieces(t *testing.T, b *testNode) {
	const count = 300
	conn, err := net.Dial("tcp", b.address())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	size := func(i uint64) int { return []int{1, 100, 1, guestBytes / 2, 1, 2 * guestBytes, 1}[i%7] }
	var stream codec.Stream
	var all []byte
	for i := range uint64(count) {
		all, _ = appendMessage(all, &stream, bulk(i, size(i)))
	}
	go func() {
		err := writeJSON(conn, hello{Version: Version, Cluster: "test", From: "a", To: "b", Lane: wire.LogLane})
		for n := 0; len(all) > 0 && err == nil; all = all[n:] {
			n, err = conn.Write(all[:min(len(all), 1+rand.N(1<<rand.N(19)))])
			time.Sleep(50 * time.Microsecond)
		}
	}()
	for i := range uint64(count) {
		select {
		case m := <-b.inbox[wire.LogLane]:
			if got := m.Body.(*wire.Append); got.Epoch != i || len(got.Entries[0].Command) != size(i) {
				t.Fatalf("message %d came in place of %d", got.Epoch, i)
			}
		case <-time.After(patience):
			t.Fatalf("message %d never came", i)
		}
	}
}

func TestEveryFlippedBitIsCaught(t *testing.T) {
	frame, _ := appendMessage(nil, new(codec.Stream), bulk(1, 20))
	for bit := range 8 * len(frame) {
		bad := bytes.Clone(frame)
		bad[bit/8] ^= 1 << (bit % 8)
		if _, err := (&frames{r: bytes.NewReader(bad)}).next(math.MaxInt); err == nil {
			t.Fatalf("bit %d went unnoticed", bit)
		}
		if _, err := readFrame(bytes.NewReader(bad), maxHandshake); err == nil {
			t.Fatalf("bit %d went unnoticed in a handshake", bit)
		}
	}
}

// widest records the largest buffer that it is asked to fill.
type widest struct {
	io.Reader
	size int
}

func (w *widest) Read(b []byte) (int, error) {
	w.size = max(w.size, cap(b))
	return w.Reader.Read(b)
}

func TestFalseLengthCostsLittle(t *testing.T) {
	for _, sent := range []int{10, 2 * readStep} { // the second makes the buffer grow
		r := &widest{Reader: strings.NewReader("\x07\xff\xff\xffcrc!" + strings.Repeat("x", sent))}
		if _, err := (&frames{r: r}).next(math.MaxInt); err == nil || r.size > 2*max(sent, readStep) {
			t.Fatalf("allocated %d bytes for %d; error: %v", r.size, sent, err)
		}
	}
}

func TestPeerSpeaksOnlyForItselfOrAsTheRelay(t *testing.T) {
	b := start(t, "b", book{}, impostor{})
	send := func(from, via, to wire.NodeID) net.Conn {
		conn, err := net.Dial("tcp", b.address())
		if err != nil || writeJSON(conn, hello{Version: Version, Cluster: "test", From: "a", To: "b", Lane: wire.ControlLane}) != nil || refusalOn(conn) != nil {
			t.Fatal("not welcome", err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		frame, _ := appendMessage(nil, new(codec.Stream), &wire.Message{From: wire.Peer{Node: from}, Via: via, To: to, Body: &wire.Report{}})
		_, _ = conn.Write(frame)
		_ = conn.SetDeadline(time.Now().Add(patience))
		return conn
	}
	for _, forged := range [][3]wire.NodeID{{"c", "", "b"}, {"c", "d", "b"}, {"c", "b", "d"}, {"c", "a", "d"}, {"a", "d", "b"}} {
		if _, err := send(forged[0], forged[1], forged[2]).Read(make([]byte, 1)); err != io.EOF {
			t.Fatalf("from, via and to %v: %v", forged, err)
		}
	}
	for _, route := range [][3]wire.NodeID{{"a", "", "b"}, {"a", "b", "c"}, {"c", "a", "b"}} {
		send(route[0], route[1], route[2])
		if m := <-b.inbox[wire.ControlLane]; m.From.Node != route[0] || m.Via != route[1] {
			t.Fatal(m)
		}
	}
}

func TestKeepOpenSendsFillersThatAreNotDelivered(t *testing.T) {
	a, b := pair(t)
	reach(t, a, b)
	await(t, "every lane", func() bool { return a.Traffic()["b"].Connected })
	before := b.Traffic()["a"].Received
	await(t, "a hundred fillers", func() bool {
		a.KeepOpen("b", 1e9, 1e9)
		return b.Traffic()["a"].Received > before+100*(headerSize+1)
	})
	a.Send(bulk(7, 10))
	if got := <-b.inbox[wire.LogLane]; got.Body.(*wire.Append).Epoch != 7 {
		t.Errorf("got %+v", got.Body)
	}
}
