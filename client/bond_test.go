package client

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/fakeserver"
	"github.com/perchdb/perch/internal/protocol/logid"
)

var prod = logid.ID{Name: "prod", Cluster: 1}

func TestANodeOfAnotherClusterIsNotUsed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		home, away := fakeserver.Start(t, "b", "b"), fakeserver.Start(t, "a")
		home.Log.Store(&prod)
		away.Log.Store(&logid.ID{Name: "staging", Cluster: 2})
		refused := make(chan string, 1)
		bond := &Bond{OnRefusal: func(addr string, _ error) {
			select {
			case refused <- addr:
			default:
			}
		}}
		connect(t, home, Options{Bond: bond})
		c, err := New(t.Context(), Options{Dial: bubble.NetworkOf(t).Local.Dial, Addrs: append(away.Addrs(), home.Addrs()...), Region: "a", Bond: bond})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		expect(t, away.Addrs()[0])(<-refused, nil)
		expect(t, int64(1))(c.IncrBy(t.Context(), "n", 1))
		expect(t, int64(0))(away.Nodes[0].Commands.Load(), nil)
	})
}

func TestAWriteInDoubtIsNotSentToAnotherLog(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := fakeserver.Start(t, "a")
		cluster.Log.Store(&prod)
		cluster.RecoverAt("lost")
		c := connect(t, cluster, Options{})
		expect(t, int64(1))(c.IncrBy(t.Context(), "n", 1))
		if err := c.Set(t.Context(), "k", []byte("lost")); !errors.Is(err, ErrUnknown) || !errors.Is(err, errLogChanged) {
			t.Errorf("the write got %v", err)
		}
		expect(t, int64(2))(c.IncrBy(t.Context(), "n", 1))
		expect(t, 2)(len(cluster.Floors()), nil) // Each log has had its own session.
	})
}

func TestAPopInDoubtFollowsARecovery(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := fakeserver.Start(t, "a")
		cluster.Log.Store(&prod)
		cluster.RecoverAfter("BLPOP")
		reply, err := connect(t, cluster, Options{}).Do(t.Context(), "BLPOP", "jobs", "0")
		expect(t, "1")(string(reply.Bytes), err)
	})
}

// The second node is of an old side, and its position stands still.
func TestANodeThatFallsBehindIsLeftWithItsLines(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		home, old := fakeserver.Start(t, "b"), fakeserver.Start(t, "a")
		home.Log.Store(&prod)
		old.Log.Store(&prod)
		home.Nodes = append(home.Nodes, old.Nodes...)
		c := connect(t, home, Options{TickInterval: time.Millisecond})
		line := c.NewLine(old.Nodes[0].Client, nil, func(bool) {})
		socket, err := line.Dial(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		home.Position.Store(100)
		_ = socket.SetDeadline(time.Now().Add(30 * time.Second)) // It fails only if the line is closed already.
		if _, err := socket.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
			t.Fatalf("the line is still open: %v", err)
		}
		for !line.IsUnfit() {
			time.Sleep(time.Millisecond)
		}
		before := old.Nodes[0].Commands.Load()
		expect(t, int64(1))(c.IncrBy(t.Context(), "n", 1))
		expect(t, before)(old.Nodes[0].Commands.Load(), nil)
	})
}
