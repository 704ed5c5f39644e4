package server

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// These are as in package drain.
const transactionPatience, lastWatch = 3 * time.Second, 3 * time.Second

// onSimulatedTime plays with a node whose log takes a while, and one client.
func onSimulatedTime(t *testing.T, logTime time.Duration, play func(*testing.T, *node, *pipedClient)) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(t, Options{})
		n.manual.Store(true)
		go func() {
			for {
				select {
				case submitted := <-n.calls:
					time.AfterFunc(logTime, func() { n.carryOut(submitted) })
				case <-t.Context().Done():
					return
				}
			}
		}()
		c := n.dialPipe()
		defer time.Sleep(time.Minute)                                         // A parting may still be at work when the test fails.
		defer time.AfterFunc(10*time.Minute, func() { _ = c.Close() }).Stop() // in case a reply never comes
		play(t, n, c)
		_ = c.Close()
		time.Sleep(time.Minute)
		check(t, n.Shutdown(t.Context()))
		time.Sleep(time.Minute)
	})
}

// ask returns nil unless each command gets a reply of one line, and none of those is an error.
func (c *pipedClient) ask(commands string) []string {
	replies := c.exchange(strings.Count(commands, ";")+1, 0, packet(commands))
	if slices.ContainsFunc(replies, func(reply string) bool { return reply[0] == '-' }) {
		return nil
	}
	return replies
}

// forEachMoment repeats a transaction until it cannot be opened, while the node parts from the client.
// Once it has been opened, it must end on the same connection, since the client would go on with it on another.
func forEachMoment(t *testing.T, open string, finish func(*pipedClient) bool) {
	for name, part := range partings {
		t.Run(name, func(t *testing.T) {
			for _, library := range []string{"ioredis", "node-redis"} {
				for _, thinking := range []time.Duration{0, 300 * time.Millisecond, 2900 * time.Millisecond} {
					for delay := time.Millisecond; delay < 2500*time.Millisecond; delay += 97 * time.Millisecond {
						onSimulatedTime(t, 150*time.Millisecond, func(t *testing.T, n *node, c *pipedClient) {
							c.ask("CLIENT SETINFO LIB-NAME " + library)
							time.AfterFunc(delay, func() { part(n, c) })
							for began := time.Now(); c.ask(open) != nil; time.Sleep(thinking / 3) {
								time.Sleep(thinking)
								if !finish(c) {
									t.Fatalf("%s, thinking for %v, after %v: the transaction was cut", library, thinking, delay)
								}
								if time.Since(began) > 12*time.Second {
									t.Fatalf("%s, thinking for %v, after %v: the connection does not end", library, thinking, delay)
								}
							}
						})
					}
				}
			}
		})
	}
}

// hasCommitted reads the replies that end with that of an EXEC of one INCR.
func hasCommitted(c *pipedClient, commands string) bool {
	replies := c.ask(commands)
	return replies != nil && replies[len(replies)-1] == "*1" && c.exchange(1, 0) != nil
}

func TestNoPartingComesBetweenAWatchAndItsExec(t *testing.T) {
	forEachMoment(t, "WATCH n", func(c *pipedClient) bool {
		return c.ask("EXISTS n") != nil && hasCommitted(c, "MULTI; INCR n; EXEC")
	})
}

func TestNoPartingComesBetweenAMultiAndItsExec(t *testing.T) {
	forEachMoment(t, "MULTI", func(c *pipedClient) bool { return c.ask("INCR n") != nil && hasCommitted(c, "EXEC") })
}

func TestAHandoverAnswersAnExecThatIsQueuedBehindItsWatch(t *testing.T) {
	onSimulatedTime(t, time.Second, func(t *testing.T, n *node, c *pipedClient) {
		time.AfterFunc(time.Millisecond, func() { partings["handover"](n, c) })
		if !hasCommitted(c, "WATCH n; MULTI; INCR n; EXEC") {
			t.Error("the transaction was cut")
		}
	})
}

func TestAStrayIsNeverClosedInsideATransaction(t *testing.T) {
	onSimulatedTime(t, 0, func(t *testing.T, n *node, c *pipedClient) {
		c.ask("WATCH n")
		partings["stray"](n, c)
		time.Sleep(time.Minute)
		if !hasCommitted(c, "MULTI; INCR n; EXEC") {
			t.Error("the transaction was cut")
		}
		if reply, open := <-c.replies; open {
			t.Errorf("it then got %q", reply)
		}
	})
}

// A client that only ever watches must not hold up the others, nor be cut off just behind an OK.
func TestAHandoverEndsAlthoughAWatchDoesNot(t *testing.T) {
	for _, again := range []bool{false, true} {
		onSimulatedTime(t, 150*time.Millisecond, func(t *testing.T, n *node, c *pipedClient) {
			c.ask("WATCH n")
			limit := transactionPatience
			if again {
				limit += lastWatch
			}
			watching := make(chan bool, 1)
			go func() {
				for again && c.ask("WATCH n") != nil {
					time.Sleep(100 * time.Millisecond)
				}
				watching <- false
			}()
			began := time.Now()
			hold := n.HoldWrites(allPaused)
			defer hold.Release()
			hold.drain()
			synctest.Wait() // The client may get its refusal at this very instant.
			if took := time.Since(began); took > limit+100*time.Millisecond || len(watching) == 0 {
				t.Errorf("it drained after %v; the client knows that it has no new watch: %t", took, len(watching) > 0)
			}
		})
	}
}

func TestAHandoverEndsAlthoughOneMultiFollowsAnother(t *testing.T) {
	onSimulatedTime(t, 0, func(t *testing.T, n *node, c *pipedClient) {
		c.ask("MULTI; GET n")
		done := make(chan struct{})
		go func() {
			defer close(done)
			for i := 0; i < 15 && c.ask("DISCARD; MULTI; GET n") != nil; i++ {
				time.Sleep(700 * time.Millisecond)
			}
		}()
		began := time.Now()
		hold := n.HoldWrites(allPaused)
		hold.drain()
		if took := time.Since(began); took > lastWatch+transactionPatience+100*time.Millisecond {
			t.Errorf("it drained after %v", took)
		}
		hold.Release()
		<-done
	})
}

func TestAWatchedExecThatMissesAHandoverRepliesNullAtOnce(t *testing.T) {
	onSimulatedTime(t, 0, func(t *testing.T, n *node, c *pipedClient) {
		c.ask("WATCH n")
		hold := n.HoldWrites(allPaused)
		defer hold.Release()
		hold.drain()
		began := time.Now()
		if replies := c.ask("MULTI; INCR n; EXEC"); replies == nil || replies[2] != "*-1" || time.Since(began) > time.Second {
			t.Errorf("after %v, the replies are %q", time.Since(began), replies)
		}
	})
}

// The connection must not close behind the OK.
func TestAWatchThatIsQueuedWhenItsConnectionIsToCloseIsKept(t *testing.T) {
	onSimulatedTime(t, 150*time.Millisecond, func(t *testing.T, n *node, c *pipedClient) {
		mustSend(t, c, packet("ONCE token INCR n; WATCH n"))
		synctest.Wait()
		partings["stray"](n, c)
		if replies := c.exchange(2, 0); replies == nil || replies[1] == "+OK" && !hasCommitted(c, "MULTI; INCR n; EXEC") {
			t.Errorf("the transaction was cut after %q", replies)
		}
	})
}

// ioredis hangs up with a half close, and still reads replies. It would go on from an OK on its next connection.
func TestAQueuedWatchIsDroppedIfItsClientHangsUpInAHold(t *testing.T) {
	n := startNode(t, Options{})
	n.manual.Store(true)
	leaver := n.dial().send("ONCE token INCR a; WATCH a")
	slow := n.nextCall()
	n.manual.Store(false)
	hold := n.HoldWrites(allPaused)
	c := n.connections(everyClient)[0] // The hold may drop it as soon as it hangs up.
	check(t, leaver.CloseWrite())
	n.eventually("the server saw the end of the stream", c.hungUp.Load)
	c.lookNow() // as the hold does in the background
	hold.Release()
	n.carryOut(slow)
	leaver.expect("EOF")
}

// The transaction is open from its arrival, so an error would leave the client and the node at odds.
func TestAHeldMultiIsAnsweredWithOK(t *testing.T) {
	onSimulatedTime(t, 0, func(t *testing.T, n *node, c *pipedClient) {
		hold := n.HoldWrites(allPaused)
		if replies := c.ask("MULTI; EXISTS n; EXEC"); replies == nil || c.exchange(1, 0) == nil {
			t.Error("a transaction of reads was held")
		}
		time.AfterFunc(time.Second, func() { n.mono.Add(int64(longestWait)) })
		if replies := c.ask("MULTI"); replies == nil {
			t.Error("an overdue MULTI failed")
		}
		hold.Release()
		if !hasCommitted(c, "INCR n; EXEC") {
			t.Error("its transaction failed")
		}
	})
}

func TestAConnectionNamedOnlyWatchedRunsNothingUnwatched(t *testing.T) {
	c := startNode(t, Options{}).dial()
	c.send("CLIENT SETNAME region=use,only-watched").expect("+OK")
	c.send("MULTI; INCR n; EXEC").expect("+OK", "+QUEUED", "-UNKNOWN this connection is named...")
	c.send("MULTI; GET n; EXEC").expect("+OK", "+QUEUED", "-UNKNOWN this connection is named...")
	c.send("INCR n").expect("-UNKNOWN this connection is named...")
	c.send("WATCH n; GET n; MULTI; INCR n; EXEC").expect("+OK", "$-1", "+OK", "+QUEUED", "[:1]")
	c.send("CLIENT SETNAME region=use").expect("+OK")
	c.send("INCR n").expect(":2")
}
