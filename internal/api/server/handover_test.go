package server

import (
	"context"
	"slices"
	"testing"
	"time"
)

func everyClient(Client) bool { return true }

func (n *node) noCall() {
	n.t.Helper()
	if len(n.calls) > 0 {
		n.t.Fatalf("%q reached the backend", (<-n.calls).command)
	}
}

func TestAHoldStopsNewWritesAndDrainsTheRest(t *testing.T) {
	n := startNode(t, Options{})
	n.manual.Store(true)
	c := n.dial().send("INCR a")
	inFlight := n.nextCall()

	hold := n.HoldWrites(everyClient)
	late := n.dial().send("INCR b")
	late.sync()
	n.noCall()
	n.dial().send("GET a").expect("$-1")

	brief, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if hold.Drain(brief); brief.Err() == nil {
		t.Fatal("it drained with a write in flight")
	}
	n.eventually("its pipeline has ended", func() bool {
		return !slices.ContainsFunc(n.connections(everyClient), func(c *conn) bool {
			c.mu.Lock()
			defer c.mu.Unlock()
			return c.seekLull(true)
		})
	})
	c.send("INCR a; GET a; ONCE token INCR a").sync()
	n.noCall()
	n.manual.Store(false)
	n.carryOut(inFlight)
	hold.Drain(t.Context())
	c.expect(":1")
	c.sync()

	hold.Release()
	c.expect(":2", "2", ":3")
	late.expect(":1")
}

func TestAHoldSparesWritesThatNoStockClientSends(t *testing.T) {
	n := startNode(t, Options{})
	defer n.HoldWrites(everyClient).Release()
	n.dial().send("ONCE token INCR a").expect(":1")
	n.dial().send("TAGGED 7 INCR a").expect("[7 :2]")
}

func TestAHeldWriteIsDroppedIfItsClientHangsUp(t *testing.T) {
	n := startNode(t, Options{})
	hold := n.HoldWrites(everyClient)
	leaver := n.dial().send("INCR a")
	leaver.sync()
	check(t, leaver.CloseWrite())
	n.eventually("the server saw the end of the stream", func() bool { return n.connections(everyClient)[0].hungUp.Load() })
	quitter := n.dial().send("INCR b")
	quitter.sync()
	quitter.send("QUIT")

	hold.Release()
	leaver.expect("EOF")
	quitter.expect(":1", "+OK", "EOF")
	n.dial().send("MGET a b").expect("[$-1 1]")
}

func TestAWriteWaitsForEveryHoldThatCoversIt(t *testing.T) {
	n := startNode(t, Options{})
	all := n.HoldWrites(everyClient)
	named := n.HoldWrites(func(c Client) bool { return c.Region == "usw" })
	guest := n.dial().send("CLIENT SETNAME shop,region=usw; INCR a")
	guest.expect("+OK")
	plain := n.dial().send("INCR a")
	all.Release()
	plain.expect(":1")
	guest.sync()
	named.Release()
	guest.expect(":2")
}

func TestAStrayGetsItsRepliesBeforeItIsClosed(t *testing.T) {
	n := startNode(t, Options{})
	n.manual.Store(true)
	plain := n.dial()
	stray := n.dial().send("HELLO 2 SETNAME region=usw; INCR a")
	stray.expect("[server perch...")
	inFlight := n.nextCall()
	isStray := func(c Client) bool { return c.Region == "usw" }
	n.DismissStrays(isStray, 2)
	stray.sync()
	n.DismissStrays(isStray, 2)
	n.carryOut(inFlight)
	stray.expect(":1", "EOF")
	plain.sync()
}

// The write never reaches the hold: it is behind a command that ends only afterwards.
func TestAWriteThatAwaitsItsTurnIsDroppedIfItsClientHangsUpInAHold(t *testing.T) {
	n := startNode(t, Options{})
	n.manual.Store(true)
	leaver := n.dial().send("WATCH a; UNWATCH; INCR a")
	slow := n.nextCall()
	n.manual.Store(false)

	hold := n.HoldWrites(everyClient)
	hold.Drain(t.Context())
	check(t, leaver.CloseWrite())
	n.eventually("the server saw the end of the stream", func() bool { return n.connections(everyClient)[0].hungUp.Load() })
	hold.Release()
	n.dial().send("INCR a").expect(":1") // as the client would at its new master

	time.Sleep(100 * time.Millisecond) // Release works in the background
	n.carryOut(slow)
	n.eventually("the old connection ended", func() bool { return n.CountClients(everyClient) == 1 })
	n.dial().send("GET a").expect("1")
}
