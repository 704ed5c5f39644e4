package transport

import (
	"context"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

func dialAsStranger(t *testing.T, address string) net.Conn {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(handshakeTimeout / 2)) // so that it is not the timeout that ends it
	return conn
}

func TestStrangersMakeWayForAPeer(t *testing.T) {
	const places = 16
	l := listen(t, "127.0.0.1:0")
	address := l.Addr().String()
	b := Start(l, Options{
		Cluster: "test", Self: "b", Addresses: book{"b": address}, MaxStrangers: places, Log: slog.New(slog.DiscardHandler),
		Deliver: func(*wire.Message) {}, Offer: func(*wire.Message) bool { return true },
	})
	defer b.Close()
	flood := func() {
		first := dialAsStranger(t, address)
		for range 4 * places {
			dialAsStranger(t, address)
		}
		if _, err := first.Read(make([]byte, 1)); err != io.EOF {
			t.Fatal("the oldest stranger was not evicted:", err)
		}
	}
	flood()
	peer := dialAsStranger(t, address)
	if err := writeJSON(peer, hello{Version: Version, Cluster: "test", From: "a", To: "b"}); err != nil {
		t.Fatal(err)
	}
	if err := refusalOn(peer); err != nil {
		t.Fatal(err)
	}
	callers := func() int {
		b.mu.Lock()
		defer b.mu.Unlock()
		return len(b.callers)
	}
	await(t, "the peer", func() bool { return callers() == 1 })
	flood()
	if callers() != 1 {
		t.Error("the peer was evicted")
	}
}

// A gluttonous Security takes a handshake of any length.
type gluttonous struct {
	Security
	read chan int64
}

func (g gluttonous) Server(_ context.Context, conn net.Conn) (net.Conn, wire.NodeID, error) {
	n, _ := io.Copy(io.Discard, conn)
	g.read <- n
	return nil, "", io.ErrUnexpectedEOF
}

func TestAStrangersHandshakeIsBounded(t *testing.T) {
	security := gluttonous{read: make(chan int64, 1)}
	stranger := dialAsStranger(t, start(t, "b", book{}, security).address())
	_, _ = stranger.Write(make([]byte, 4*maxStrangerBytes)) // it may be cut short
	_ = stranger.Close()
	if n := <-security.read; n > maxStrangerBytes {
		t.Errorf("%d bytes were read", n)
	}
}

// A Security that lets nobody in.
type closed struct{ Security }

func (closed) Server(context.Context, net.Conn) (net.Conn, wire.NodeID, error) {
	return nil, "", io.ErrUnexpectedEOF
}

func TestOnlyAStartedNodeOfTheClusterCountsAsRefused(t *testing.T) {
	for name, c := range map[string]struct {
		security Security
		hello    hello
		want     int
	}{
		"another name":    {nil, hello{Version: Version, Cluster: "test", From: "a", To: "c"}, 1},
		"another version": {nil, hello{Version: Version - 1, Cluster: "test", From: "a", To: "b"}, 1},
		"welcome":         {nil, hello{Version: Version, Cluster: "test", From: "a", To: "b"}, 0},
		"a newer build":   {nil, hello{Version: Version, Levels: version.Range{Newest: 99}, Cluster: "test", From: "a", To: "b"}, 0},
		"another cluster": {nil, hello{Version: Version, Cluster: "other", From: "a", To: "c"}, 0},
		"unstarted":       {nil, hello{Version: Version, Cluster: "test", From: "a", To: "c", Unstarted: true}, 0},
		"no certificate":  {closed{}, hello{Version: Version, Cluster: "test", From: "a", To: "c"}, 0},
	} {
		l, refused := listen(t, "127.0.0.1:0"), make(chan wire.NodeID, 1)
		b := Start(l, Options{
			Cluster: "test", Self: "b", Security: c.security, Log: slog.New(slog.DiscardHandler), Refused: func(from wire.NodeID) { refused <- from },
		})
		conn := dialAsStranger(t, l.Addr().String())
		_, _ = writeJSON(conn, c.hello), refusalOn(conn) // either may fail
		b.Close()
		if len(refused) != c.want {
			t.Errorf("%s: Refused was called %d times", name, len(refused))
		}
	}
}
