package server

import (
	"context"
	"testing"
	"time"

	goclient "github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/edge"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/sys/poll"
)

// startWithEdge returns a node at which no stall of the test costs a waiter its place or its turn, and a way to dial its edge.
func startWithEdge(t *testing.T) (_ *node, dialEdge func() *client) {
	return startWithEdgeOf(t, 16<<20)
}

func startWithEdgeOf(t *testing.T, buffers int64) (_ *node, dialEdge func() *client) {
	n := newNode(t, Options{})
	n.hasCluster = true
	n.machine.Waiters().TurnTime = time.Hour
	n.serveOn(listenPolled(t))
	listener := listenPolled(t).(poll.Listener)
	ctx, stop := context.WithCancel(context.Background())
	served := make(chan error)
	go func() {
		served <- edge.New(edge.Options{Nodes: []string{n.address}, Dial: bubble.Dialer(t), MaxBuffered: buffers}).Serve(ctx, listener)
	}()
	t.Cleanup(func() {
		stop()
		check(t, <-served)
	})
	return n, (&node{t: t, address: listener.Addr().String()}).dial
}

func (n *node) awaitWaiters(count int) {
	n.eventually("they wait", func() bool { return n.machine.Waiters().Len() == count })
}

func TestAnEdgeServesItsWaitersInTurn(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		n, dialEdge := startWithEdge(t)
		first := dialEdge().send("BLPOP jobs 0")
		n.awaitWaiters(1)
		time.Sleep(500 * time.Millisecond)
		second := dialEdge().send("BLPOP jobs 0")
		n.awaitWaiters(2)
		time.Sleep(750 * time.Millisecond) // Only the first has begun another round.
		n.dial().send("RPUSH jobs a").expect(":1")
		first.expect("[jobs a]")
		newcomer := dialEdge().send("RPUSH jobs b; BLPOP jobs 0")
		second.expect("[jobs b]")
		n.dial().send("RPUSH jobs c").expect(":1")
		newcomer.expect(":1", "[jobs c]")
	})
}

func TestAnEdgesNewPopGoesBehindANodesWaiter(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		n, dialEdge := startWithEdge(t)
		waiter := n.block("BLPOP jobs 0", 1)
		newcomer := dialEdge().send("RPUSH jobs a; BLPOP jobs 0")
		waiter.expect("[jobs a]")
		waiter.send("RPUSH jobs b").expect(":1")
		newcomer.expect(":1", "[jobs b]")
	})
}

// The first waiter has been called, and is slow to make its attempt.
func TestNoNewPopTakesAnElementThatIsKeptForAnotherClient(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		n, dialEdge := startWithEdge(t)
		slow := n.block("AWAITKEYS jobs 0:1:false:slow", 1)
		n.dial().send("RPUSH jobs a").expect(":1")
		slow.expect(":1")
		dialEdge().send("BLPOP jobs 0")
		c, err := goclient.New(t.Context(), goclient.Options{Dial: bubble.Dialer(t), Addrs: []string{n.address}})
		check(t, err)
		defer c.Close()
		go func() { _, _ = c.Do(t.Context(), "BLPOP", "jobs", "0") }() // It ends with the test.
		n.eventually("both wait", func() bool { return n.machine.Waiters().Len() == 3 || !n.has("jobs") })
		slow.send("LPOP jobs").expect("a")
	})
}

func TestAQueuedPopAtAnEdgeSeesTheTypeOfAWriteBeforeIt(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		n, dialEdge := startWithEdge(t)
		n.block("BLPOP k 0", 1)
		dialEdge().send("SET k text; BLPOP k 0").expect("+OK", "-WRONGTYPE...")
	})
}
