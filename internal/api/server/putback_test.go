package server

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	goclient "github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/edge"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/machine"
	levels "github.com/perchdb/perch/internal/protocol/version"
)

// beginOutage sends a pop, and returns once it is on its way to a log that stands still.
func (n *node) beginOutage(c *client, pop string) call {
	n.manual.Store(true)
	c.send(pop)
	return n.nextCall()
}

// endOutage carries out the call, and all that have come since.
func (n *node) endOutage(first call) {
	n.carryOut(first)
	n.manual.Store(false)
	for {
		select {
		case c := <-n.calls:
			n.carryOut(c)
		case <-n.t.Context().Done():
			return
		}
	}
}

// timeOut answers a call as a replica does, and returns it with the one who is still to get its reply.
func timeOut(c call) call {
	c.done(nil, machine.ErrUnknown)
	if c.done = c.place.Late; c.done == nil {
		c.done = func([]byte, error) {}
	}
	return c
}

// expectPutBack returns once the stream has had a push, and checks that it has had only one, which has left the queue as given.
func (n *node) expectPutBack(read, want string) {
	n.t.Helper()
	pushes := func() (count int) {
		n.mu.Lock()
		defer n.mu.Unlock()
		for _, e := range kv.Entries(n.state) {
			if strings.HasPrefix(e.Token, "putback:") {
				count++
			}
		}
		return count
	}
	n.eventually("the elements were put back", func() bool { return pushes() > 0 })
	n.dial().send(read).expect(want)
	if count := pushes(); count != 1 {
		n.t.Errorf("the elements came back %d times", count)
	}
}

func startWithJobs(t *testing.T) (_ *node, dials map[string]func() *client) {
	n, dialEdge := startWithEdge(t)
	n.raiseTo(levels.PutBack)
	n.dial().send("RPUSH jobs a b c").expect(":3")
	return n, map[string]func() *client{"node": n.dial, "edge": dialEdge}
}

func TestAPopWhoseClientLeavesInAnOutageLosesNothing(t *testing.T) {
	for _, way := range []string{"node", "edge"} {
		for _, pop := range []string{"BLPOP jobs 0", "RPOP jobs 2", "TAGGED 1 LPOP jobs", "MULTI; LPOP jobs; LINDEX jobs 0; LPOP jobs; EXEC"} {
			for how, linger := range map[string]int{"closed": -1, "reset": 0} {
				t.Run(way+" "+pop+" "+how, func(t *testing.T) {
					t.Parallel()
					n, dials := startWithJobs(t)
					c := dials[way]()
					attempt := n.beginOutage(c, pop)
					check(t, c.SetLinger(linger))
					check(t, c.Close())
					go n.endOutage(attempt)
					n.expectPutBack("LRANGE jobs 0 -1", "[a b c]")
				})
			}
		}
	}
}

func TestAPopThatGetsUnknownLosesNothing(t *testing.T) {
	for _, way := range []string{"node", "edge"} {
		for pop, unknown := range map[string]string{"LPOP jobs 2": "-UNKNOWN...", "TAGGED 1 RPOP jobs": "[1 -UNKNOWN..."} {
			t.Run(way+" "+pop, func(t *testing.T) {
				t.Parallel()
				bubble.Test(t, func(t *testing.T) {
					n, dials := startWithJobs(t)
					c := dials[way]()
					attempt := timeOut(n.beginOutage(c, pop))
					c.expect(unknown)
					go n.endOutage(attempt)
					n.expectPutBack("LRANGE jobs 0 -1", "[a b c]")
				})
			})
		}
	}
}

// The edge's question about the pop is slower than a later write, whose floor must not make the nodes forget the reply.
func TestAnEdgeCanStillAskAboutAPopAfterLaterWrites(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		n, dials := startWithJobs(t)
		c := dials["edge"]()
		attempt := n.beginOutage(c, "TAGGED 1 LPOP jobs")
		c.expect("[1 -UNKNOWN...")
		asked := n.nextCall()
		for !bytes.Contains(asked.command, []byte("FORFEIT")) {
			asked = n.nextCall()
		}
		n.manual.Store(false)
		n.carryOut(attempt)
		c.send("TAGGED 2 LPOP none").expect("[2 $-1]")
		go n.endOutage(asked)
		n.expectPutBack("LRANGE jobs 0 -1", "[a b c]")
	})
}

// The pop has waited for its turn, so the server's time is up before the backend's.
func TestAPopThatTheServerGivesUpLosesNothing(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		n, _ := startWithJobs(t)
		c := n.dial()
		watch := n.beginOutage(c, "WATCH k; LPOP jobs")
		c.sync()
		n.mono.Add(int64(longestWait))
		n.carryOut(watch)
		attempt := n.nextCall()
		c.expect("+OK", "-UNKNOWN...")
		go n.endOutage(attempt)
		n.expectPutBack("LRANGE jobs 0 -1", "[a b c]")
	})
}

func TestAPopOfTheGoClientThatEndsInDoubtLosesNothing(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		n, _ := startWithJobs(t)
		c, err := goclient.New(t.Context(), goclient.Options{Addrs: []string{n.address}, Dial: bubble.Dialer(t)})
		check(t, err)
		n.manual.Store(true)
		ctx, cancel := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() {
			_, err := c.Do(ctx, "LPOP", "jobs")
			ended <- err
		}()
		attempt := n.nextCall()
		cancel()
		if err := <-ended; !errors.Is(err, goclient.ErrUnknown) {
			t.Fatal(err)
		}
		asked := n.nextCall()
		n.manual.Store(false)
		n.carryOut(attempt)
		_, err = c.Do(t.Context(), "LPOP", "none") // It must not raise the floor of the pop's session.
		check(t, err)
		go n.endOutage(asked)
		defer c.Close()
		n.expectPutBack("LRANGE jobs 0 -1", "[a b c]")
	})
}

// Behind a proxy, a client that has gone looks just like this one.
func TestAClientThatHasOnlyStoppedSendingCountsAsGone(t *testing.T) {
	for _, way := range []string{"node", "edge"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				n, dials := startWithJobs(t)
				c := dials[way]()
				attempt := n.beginOutage(c, "LPOP jobs; PING; MULTI; TIME; LPOP jobs; LPOP none 1; EXEC")
				check(t, c.CloseWrite())
				time.Sleep(10 * time.Millisecond)
				go n.endOutage(attempt)
				const hungUp = "-ERR the connection was closed..."
				c.expect(hungUp, "+PONG", "+OK", "+QUEUED", "+QUEUED", "+QUEUED", hungUp, "EOF")
				time.Sleep(time.Second)
				n.dial().send("LRANGE jobs 0 -1").expect("[a b c]")
			})
		})
	}
}

// Python's asyncio sends TLS's last alert, and leaves the socket open. Nothing is read while a command waits behind a blocking pop.
func TestAHangUpThatOnlyTLSShowsLosesNothing(t *testing.T) {
	for name, pop := range map[string]string{"node": "LPOP jobs", "edge": "LPOP jobs", "node blocked": "BLPOP jobs 0; PING", "edge blocked": "BLPOP jobs 0; PING"} {
		way, _, _ := strings.Cut(name, " ")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				n, _ := startWithJobs(t)
				own := bubble.SelfSigned(t)
				port := bubble.Listen(t)
				ctx, stop := context.WithCancel(t.Context())
				var serving sync.WaitGroup
				defer serving.Wait()
				defer stop()
				if way == "edge" {
					e := edge.New(edge.Options{Nodes: []string{n.address}, Dial: bubble.Dialer(t), TLS: own})
					serving.Go(func() { _ = e.Serve(ctx, port) })
				} else {
					go n.Serve(tls.NewListener(port, own)) //nolint:errcheck // It ends with the node.
				}
				socket := (&node{t: t, address: port.Addr().String()}).dial()
				defer socket.Close()
				secured := tls.Client(socket, bubble.Trusting())
				n.manual.Store(true)
				_, err := secured.Write(packet(pop))
				check(t, err)
				attempt := n.nextCall()
				check(t, secured.CloseWrite())
				time.Sleep(10 * time.Millisecond)
				go n.endOutage(attempt)
				time.Sleep(10 * time.Second)
				n.expectPutBack("LRANGE jobs 0 -1", "[a b c]")
			})
		})
	}
}

func TestAClientThatHasHungUpGetsItsElementsIfNoneCanBePutBack(t *testing.T) {
	for _, way := range []string{"node", "edge"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				n, dialEdge := startWithEdge(t)
				n.raiseTo(levels.PutBack - 1).dial().send("RPUSH jobs a b").expect(":2")
				c := map[string]func() *client{"node": n.dial, "edge": dialEdge}[way]()
				attempt := n.beginOutage(c, "LPOP jobs")
				check(t, c.CloseWrite())
				time.Sleep(10 * time.Millisecond)
				go n.endOutage(attempt)
				c.expect("a", "EOF")
			})
		})
	}
}

// expectNoPutBack gives a wrong one time to show.
func (n *node) expectNoPutBack(jobs string) {
	n.t.Helper()
	time.Sleep(300 * time.Millisecond)
	n.dial().send("LRANGE jobs 0 -1").expect(jobs)
}

func TestAnElementThatAClientHasGotIsNotPutBack(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		n, dials := startWithJobs(t)
		for _, dial := range dials {
			c := dial().send("LPOP jobs")
			c.reply()
			check(t, c.Close())
		}
		n.expectNoPutBack("[c]")
	})
}

func TestAPopUnderItsClientsOwnTokenIsNotPutBack(t *testing.T) {
	for _, way := range []string{"node", "edge"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				n, dials := startWithJobs(t)
				c := dials[way]()
				attempt := n.beginOutage(c, "ONCE t LPOP jobs")
				check(t, c.Close())
				go n.endOutage(attempt)
				n.eventually("the pop ran", func() bool { return n.machine.Position() == 2 })
				n.expectNoPutBack("[b c]")
				n.dial().send("ONCE t LPOP jobs").expect("a")
			})
		})
	}
}

func TestATransactionThatDoesMoreThanPopIsNotUndone(t *testing.T) {
	for _, way := range []string{"node", "edge"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				n, dials := startWithJobs(t)
				c := dials[way]()
				attempt := n.beginOutage(c, "MULTI; LPOP jobs; INCR taken; EXEC")
				check(t, c.Close())
				time.Sleep(100 * time.Millisecond) // so that the client is known to have left
				go n.endOutage(attempt)
				n.eventually("it ran", func() bool { return n.has("taken") })
				n.expectNoPutBack("[b c]")
			})
		})
	}
}

func TestALaterPopOfAnEqualElementDoesNotReviveAClearedQueue(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		n, _ := startWithJobs(t)
		c := n.dial()
		attempt := timeOut(n.beginOutage(c, "LPOP jobs"))
		c.expect("-UNKNOWN...")
		n.carryOut(attempt)
		push := n.nextCall()
		n.manual.Store(false)
		c.send("DEL jobs; RPUSH jobs a; LPOP jobs").expect(":1", ":1", "a")
		n.carryOut(push)
		c.send("LLEN jobs").expect(":0")
	})
}

func TestNothingIsPutBackBelowItsFeatureLevel(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{}).raiseTo(levels.PutBack - 1)
		c := n.dial()
		c.send("RPUSH jobs a b").expect(":2")
		c.send("ONCE putback:0000000000000000:x PUTBACK LPUSH jobs x").expect("-ERR unknown command 'PUTBACK'...")
		attempt := timeOut(n.beginOutage(c, "LPOP jobs"))
		c.expect("-UNKNOWN...")
		n.manual.Store(false)
		n.carryOut(attempt)
		n.expectNoPutBack("[b]")
	})
}

// The reply before the pop's is too large for the kernel, so no reprieve helps.
func TestAPopWhoseReplyNeverLeavesItsEdgeIsPutBack(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		n, dials := startWithJobs(t)
		n.dial().send("SET large " + strings.Repeat("x", 1<<20)).expect("+OK")
		c := dials["edge"]()
		c.send("MGET" + strings.Repeat(" large", 6) + "; LPOP jobs; QUIT")
		time.Sleep(time.Minute)
		check(t, c.SetDeadline(time.Now().Add(time.Minute)))
		replies, _ := io.ReadAll(c.in)
		left := n.dial().send("LINDEX jobs 0").reply()
		wasSent := strings.Contains(string(replies), "$1\r\na\r\n")
		if wasSent && left == "a" {
			t.Error("the element has come twice")
		} else if !wasSent && left != "a" {
			t.Errorf("the element is lost: its client got %d bytes, and the list begins with %q", len(replies), left)
		}
	})
}

// A cutSocket takes so many bytes, and then fails.
type cutSocket struct {
	net.Conn
	room int
}

func (s *cutSocket) Write(b []byte) (int, error) {
	n, err := s.Conn.Write(b[:min(len(b), s.room)])
	if s.room -= n; err == nil && n < len(b) {
		_ = s.Close()
		err = net.ErrClosed
	}
	return n, err
}

// Each element begins with the only "<" in it.
func TestANodePutsBackOnlyTheElementsThatItHasNotBegunToSend(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		add, pops, count string
		size, stride     int
	}{
		{"RPUSH q", "LPOP q 2; LPOP q; LPOP q 3", "LLEN q", 1, 1},
		{"ZADD q 1", "ZPOPMIN q 6", "ZCARD q", 1, 1},
		{"ZADD q 1", "MULTI; ZPOPMIN q 3; ZSCORE q none; ZPOPMIN q 3; EXEC", "ZCARD q", 1, 1},
		{"RPUSH q", "TAGGED 1 LPOP q 6", "LLEN q", 1, 3},
		{"RPUSH q", "LPOP q 3; LPOP q 3", "LLEN q", 200_000, 110_000},
	} {
		const elements = 6
		for room, begun := 0, 0; begun < elements; room += test.stride {
			bubble.Test(t, func(t *testing.T) {
				n, _ := startWithJobs(t)
				for i := range elements {
					n.dial().send(fmt.Sprint(test.add, " <", i, strings.Repeat("x", test.size))).reply()
				}
				near, far := net.Pipe()
				defer near.Close()
				n.admit(&cutSocket{far, room}, ClientPort)
				go func() { _, _ = near.Write(packet(test.pops)) }()
				check(t, near.SetReadDeadline(time.Now().Add(time.Second)))
				got, _ := io.ReadAll(near)
				begun = strings.Count(string(got), "<")
				time.Sleep(10 * time.Second)
				if left := n.dial().send(test.count).reply(); left != fmt.Sprint(":", elements-begun) {
					t.Fatalf("%s: after %.200q, %s are left", test.pops, got, left)
				}
			})
		}
	}
}

func TestAnEdgePutsBackOnlyTheElementsThatItHasNotBegunToSend(t *testing.T) {
	t.Parallel()
	for _, count := range []int{1, 2, 3} {
		bubble.Test(t, func(t *testing.T) {
			n, dials := startWithJobs(t)
			const size = 1<<20 - 100
			for i := range 12 {
				n.dial().send("RPUSH large " + string(rune('A'+i)) + strings.Repeat("x", size)).expect(fmt.Sprint(":", i+1))
			}
			c := dials["edge"]()
			c.send(strings.Repeat(fmt.Sprintf("LPOP large %d; ", count), 12/count) + "QUIT")
			time.Sleep(time.Minute)
			check(t, c.SetDeadline(time.Now().Add(time.Minute)))
			replies, _ := io.ReadAll(c.in)
			begun := strings.Count(string(replies), fmt.Sprintf("$%d\r\n", size+1))
			if begun == 0 || begun == 12 {
				t.Fatalf("the connection did not end inside the replies, but with %.200q", replies)
			}
			n.dial().send("LLEN large").expect(fmt.Sprint(":", 12-begun))
			if next := n.dial().send("LINDEX large 0").reply(); next[0] != byte('A'+begun) {
				t.Errorf("%d elements began to leave, and the list begins with %.1s", begun, next)
			}
		})
	}
}
