package transport

import (
	"bytes"
	"runtime"
	"testing"
	"time"

	calls "github.com/perchdb/perch/internal/protocol/link"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/poll"
)

// withEcho gives a node both ends of the link. It answers each request with its body, and never gives a call up.
func withEcho(o *Options) {
	host := calls.Host{
		Views: new(calls.Views), Clock: func() wire.Time { return wire.Time{} }, Applied: func() wire.Slot { return 0 },
		After: func(time.Duration, func()) {},
	}
	host.Views.Store(&calls.View{Cluster: 1, Peers: []calls.Peer{{Member: wire.Member{Node: "b"}}}})
	o.Caller = calls.NewCaller(host)
	o.Answer = func(from wire.NodeID, wake func()) *calls.Session {
		s := calls.NewSession(host, from, wake)
		s.Handlers[calls.Read] = func(r calls.Request) { s.Reply(r.ID, calls.Answered, r.Body) }
		return s
	}
}

type echoTask chan []byte

func (echoTask) Suits(*calls.View, *calls.Peer) bool { return true }
func (t echoTask) End(_ calls.Status, reply []byte)  { t <- reply }

func (n *testNode) awaitLink(t *testing.T) {
	t.Helper()
	await(t, "the link", func() bool { return n.opts.Caller.CanAsk(&calls.Call{Task: echoTask(nil)}) })
}

func (n *testNode) mustEcho(t *testing.T, size int) {
	t.Helper()
	ended, body := make(echoTask, 1), bytes.Repeat([]byte("x"), size)
	n.opts.Caller.Start(&calls.Call{Task: ended, Body: body})
	select {
	case reply := <-ended:
		if !bytes.Equal(reply, body) {
			t.Fatalf("%d bytes came back for %d", len(reply), size)
		}
	case <-time.After(patience):
		t.Fatal("a request got no reply")
	}
}

func TestRequestsAreAnsweredWhileTheLoopNaps(t *testing.T) {
	port := listen(t, "127.0.0.1:0")
	b := startOn(t, port, "b", book{}, nil, withEcho)
	a := startOn(t, listen(t, "127.0.0.1:0"), "a", book{"b": b.address()}, nil, withEcho)
	a.awaitLink(t)
	a.mustEcho(t, 3<<20)
	port.(poll.Listener).Relieve(true)
	defer port.(poll.Listener).Relieve(false)
	for range 100 { // The port's workers leave when they next find no work.
		a.mustEcho(t, 1)
		runtime.Gosched()
	}
}

func TestTheLinkComesBackAfterARestart(t *testing.T) {
	b := startOn(t, listen(t, "127.0.0.1:0"), "b", book{}, nil, withEcho)
	a := startOn(t, listen(t, "127.0.0.1:0"), "a", book{"b": b.address()}, nil, withEcho)
	a.awaitLink(t)
	b.stop()
	await(t, "the link's end", func() bool { return !a.opts.Caller.CanAsk(&calls.Call{Task: echoTask(nil)}) })
	startOn(t, listen(t, b.address()), "b", book{}, nil, withEcho)
	a.awaitLink(t)
	a.mustEcho(t, 1)
}

func TestRequestsToAnotherRegionGoAsDatagramsAndOutlastAGap(t *testing.T) {
	b := startFar(t, "b", book{}, withEcho)
	a := startFar(t, "a", book{"b": b.address()}, withEcho)
	awaitUDP(t, a, b)
	a.awaitLink(t)
	a.wall.lossPercent.Store(1)
	b.wall.lossPercent.Store(1)
	for _, size := range []int{1, 3 << 20, 1} {
		a.mustEcho(t, size)
	}

	ab, ba := &a.peer("b").tunnels, &b.peer("a").tunnels
	calling := func() *tunnel {
		ab.mu.Lock()
		defer ab.mu.Unlock()
		return ab.calling
	}
	for _, lossy := range []*tunnels{ab, ba} {
		before := calling()
		if before == nil {
			t.Fatal("the requests have gone over TCP")
		}
		lossy.mu.Lock()
		map[*tunnels]*tunnel{ab: lossy.calling, ba: lossy.answering}[lossy].sent++ // The lane loses a segment.
		lossy.mu.Unlock()
		await(t, "a new tunnel", func() bool { return calling() != before })
		a.awaitLink(t)
		a.mustEcho(t, 1)
	}
}

// An earlier release ends its session of datagrams at each segment, so no snapshot would ever reach it.
func TestATunnelEndsIfItsPeerComesBackWithoutTheLink(t *testing.T) {
	b := startFar(t, "b", book{}, withEcho)
	a := startFar(t, "a", book{"b": b.address()}, withEcho)
	a.awaitLink(t)
	tunnels := &a.peer("b").tunnels
	b.stop()
	l := listen(t, b.address())
	defer l.Close()
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			defer conn.Close()
			_, _ = readJSON[hello](conn)
			_ = writeJSON(conn, verdict{})
		}
	}()
	await(t, "the tunnel's end", func() bool {
		tunnels.mu.Lock()
		defer tunnels.mu.Unlock()
		return tunnels.calling.ctx.Err() != nil
	})
	if a.peer("b").takesRequests.Load() {
		t.Error("another tunnel would be opened")
	}
}
