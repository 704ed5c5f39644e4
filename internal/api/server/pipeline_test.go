package server

import (
	"bufio"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perchdb/perch/internal/protocol/drain"
	"github.com/perchdb/perch/internal/protocol/master"
	"github.com/perchdb/perch/internal/sys/poll"
)

// A pipedClient runs on simulated time. Its replies must each be one line.
type pipedClient struct {
	net.Conn
	replies chan string // closed when the connection ends
}

func (n *node) dialPipe() *pipedClient {
	near, far := net.Pipe()
	n.admit(far, ClientPort)
	c := &pipedClient{near, make(chan string, 1<<16)}
	go func() {
		defer close(c.replies)
		for lines := bufio.NewScanner(near); lines.Scan(); {
			c.replies <- lines.Text()
		}
	}()
	return c
}

// exchange sends all of a pipeline before it looks at a reply, as go-redis does.
// It returns nil if the connection ends first, and go-redis would send it all again.
func (c *pipedClient) exchange(commands int, gap time.Duration, packets ...[]byte) (replies []string) {
	for i, p := range packets {
		if i > 0 {
			time.Sleep(gap)
		}
		if _, err := c.Write(p); err != nil {
			return nil
		}
	}
	for range commands {
		reply, open := <-c.replies
		if !open {
			return nil
		}
		replies = append(replies, reply)
	}
	return replies
}

// partings are the ways in which a node ends a connection, or makes its client do so.
var partings = map[string]func(*node, *pipedClient){
	"handover": func(n *node, c *pipedClient) {
		hold := n.HoldWrites(allPaused)
		defer hold.Release()
		if !hold.drain() {
			n.t.Error("the hand-back did not drain")
		}
		synctest.Wait()
		check(n.t, c.Close()) // at the announcement
		time.Sleep(master.Notice)
	},
	"withdrawal": func(n *node, _ *pipedClient) {
		hold := n.HoldWrites(allClosed)
		hold.drain()
		hold.Close()
	},
	"stray":    func(n *node, _ *pipedClient) { n.DismissStrays(everyClient, 1) },
	"shutdown": func(n *node, _ *pipedClient) { check(n.t, n.Shutdown(n.t.Context())) },
}

// partAfter parts from a client that repeats a pipeline with one increment of a key of its own.
// The pipeline that is left unanswered must have had no effect.
func partAfter(t *testing.T, delay time.Duration, part func(*node, *pipedClient), send func(c *pipedClient, key string) []string) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(t, Options{})
		c := n.dialPipe()
		unanswered := make(chan string)
		go func() {
			for i := 0; ; i++ {
				key := fmt.Sprint("coins:", i)
				if i == 1000 {
					t.Error("the connection is never closed")
					_ = c.Close()
				}
				if send(c, key) == nil {
					unanswered <- key
					return
				}
				time.Sleep(7 * time.Millisecond)
			}
		}()
		time.Sleep(delay)
		part(n, c)
		key := <-unanswered
		check(t, n.Shutdown(t.Context()))
		time.Sleep(time.Minute) // for the timers
		if _, found := n.state.Get(nil, []byte(key), 0, 100); found {
			t.Errorf("after %v: the pipeline for %s took effect, and would be sent again", delay, key)
		}
	})
}

func TestNoPartingCutsAPipelineWithALatePacket(t *testing.T) {
	for name, part := range partings {
		t.Run(name, func(t *testing.T) {
			for _, gap := range []time.Duration{time.Millisecond, 210 * time.Millisecond, 370 * time.Millisecond} {
				for delay := time.Duration(0); delay < 500*time.Millisecond; delay += 31 * time.Millisecond {
					partAfter(t, delay, part, func(c *pipedClient, key string) []string {
						return c.exchange(3, gap, packet("INCR "+key), packet("PING; SET seen 1"))
					})
				}
			}
		})
	}
}

// To the server, this client looks exactly like one that is idle. It has had its reply.
func TestNoPartingCutsAStalledPipeline(t *testing.T) {
	for name, part := range partings {
		t.Run(name, func(t *testing.T) {
			for _, stall := range []time.Duration{time.Second, 2 * time.Second, 2900 * time.Millisecond} {
				partAfter(t, 50*time.Millisecond, part, func(c *pipedClient, key string) []string {
					return c.exchange(2, stall, packet("INCR "+key), packet("SET seen 1"))
				})
			}
		})
	}
}

func TestNoPartingCutsAPipelineThatBeginsInItAndStalls(t *testing.T) {
	for name, part := range partings {
		t.Run(name, func(t *testing.T) {
			partAfter(t, 50*time.Millisecond, part, func(c *pipedClient, key string) []string {
				if key == "coins:0" { // The next pipeline is to begin just after the parting has.
					defer time.Sleep(60 * time.Millisecond)
					return c.exchange(1, 0, packet("INCR "+key))
				}
				return c.exchange(2, 2*time.Second, packet("INCR "+key), packet("SET seen 1"))
			})
		})
	}
}

func TestAPartingWaitsForAClientThatStallsInsideACommand(t *testing.T) {
	for name, part := range partings {
		t.Run(name, func(t *testing.T) {
			partAfter(t, 50*time.Millisecond, part, func(c *pipedClient, key string) []string {
				last := packet("SET seen 1")
				return c.exchange(2, 6*time.Second, append(packet("INCR "+key), last[:9]...), last[9:])
			})
		})
	}
}

// Such a client is a connection of a pool. Behind a balancer, it takes a closed connection to another node.
func TestNoPartingRefusesAClientThatSendsOneCommandAtATime(t *testing.T) {
	for name, part := range partings {
		t.Run(name, func(t *testing.T) {
			for _, pause := range []time.Duration{0, 300 * time.Millisecond, 2 * time.Second, 2200 * time.Millisecond, 2950 * time.Millisecond} {
				for delay := time.Millisecond; delay < 2500*time.Millisecond; delay += 193 * time.Millisecond {
					onSimulatedTime(t, 150*time.Millisecond, func(t *testing.T, n *node, c *pipedClient) {
						time.AfterFunc(delay, func() { part(n, c) })
						for sent := time.Now(); ; sent = time.Now() {
							replies := c.exchange(1, 0, packet("INCR n"))
							if replies == nil {
								return
							}
							if took := time.Since(sent); replies[0][0] != ':' || took >= 3*time.Second {
								t.Fatalf("pausing for %v, after %v: the reply is %q, and took %v", pause, delay, replies, took)
							}
							time.Sleep(pause)
						}
					})
				}
			}
		})
	}
}

// Keeping the reply back instead would make a client with a short time-out send a write again that has run.
func TestAClientThatGivesUpOnAWriteInAPartingMaySendItAgain(t *testing.T) {
	for name, part := range partings {
		onSimulatedTime(t, 0, func(t *testing.T, n *node, c *pipedClient) {
			c.ask("INCR earlier")
			go part(n, c)
			synctest.Wait()
			mustSend(t, c, packet("INCR n"))
			time.Sleep(2 * time.Second)
			check(t, c.Close())
			time.Sleep(time.Minute)
			if len(c.replies) == 0 && n.has("n") {
				t.Errorf("%s: the write ran, and had no reply", name)
			}
		})
	}
}

func mustSend(t *testing.T, c *pipedClient, p []byte) {
	if _, err := c.Write(p); err != nil {
		t.Errorf("the pipeline could not be sent, so it would be sent again: %v", err)
	}
}

// Many Node.js clients end their process at a reply that they did not ask for. These open as such clients do.
func TestNoClientGetsAReplyThatItDidNotAskFor(t *testing.T) {
	openings := []string{
		"", "hello 3; ", "hello 3; info nothing; ", "hello 3; client setinfo lib-name other; ",
		"client setinfo lib-name ioredis; client setinfo lib-ver 6.2.0; ", "client setinfo lib-name node-redis; client setinfo lib-ver 1.6.1; ",
	}
	for name, part := range partings {
		for _, opening := range openings {
			onSimulatedTime(t, 0, func(t *testing.T, n *node, c *pipedClient) {
				mustSend(t, c, packet(opening+"incr coins"))
				time.Sleep(time.Millisecond)
				part(n, c)
				var last string
				for last = range c.replies {
				}
				if last != ":1" {
					t.Errorf("%s: after %q, the last line is %q", name, opening, last)
				}
			})
		}
	}
}

func TestNoPartingCutsALongPipeline(t *testing.T) {
	const commands = 400
	for name, part := range partings {
		t.Run(name, func(t *testing.T) {
			partAfter(t, 50*time.Millisecond, part, func(c *pipedClient, key string) []string {
				stream := packet("INCR " + key + strings.Repeat("; SET seen 1", commands-1))
				size := len(packet("SET seen 1"))
				var packets [][]byte // each ends inside a command
				for cut := len(packet("INCR "+key)) + 1; cut < len(stream); cut = size {
					packets = append(packets, stream[:cut])
					stream = stream[cut:]
				}
				return c.exchange(commands, 9*time.Millisecond, append(packets, stream)...)
			})
		})
	}
}

// A connection that many callers share is never silent, so only refusals can bring it to a lull.
func TestAHandoverRefusesASharedConnectionOnlyUntilItsLull(t *testing.T) {
	onSimulatedTime(t, 0, func(t *testing.T, n *node, c *pipedClient) {
		const writes, gap = 800, 7 * time.Millisecond
		time.AfterFunc(50*time.Millisecond, n.handBack)
		var ran, refused int
		for _, reply := range c.exchange(writes, gap, slices.Repeat([][]byte{packet("INCR n")}, writes)...) {
			if strings.HasPrefix(reply, "-TRYAGAIN") {
				refused++
			} else if reply[0] == ':' {
				ran++
			}
		}
		if ran+refused != writes || time.Duration(refused)*gap > drain.OpenFor+300*time.Millisecond {
			t.Errorf("%d writes ran, and %d were refused", ran, refused)
		}
	})
}

func TestAHandoverAnswersABlockedReadBehindAWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(t, Options{})
		c := n.dialPipe()
		replies := make(chan []string, 1)
		go func() { replies <- c.exchange(2, 0, packet("INCR n; XREAD BLOCK 30000 STREAMS perch:log $")) }()
		synctest.Wait()
		began := time.Now()
		go partings["handover"](n, c)
		if got := <-replies; len(got) != 2 || time.Since(began) > 2*time.Second {
			t.Errorf("after %v, the replies are %v", time.Since(began), got)
		}
		if c.exchange(1, 0) != nil || time.Since(began) > drain.OpenFor+time.Second {
			t.Errorf("the news came after %v", time.Since(began))
		}
		check(t, n.Shutdown(t.Context()))
		time.Sleep(time.Minute)
	})
}

// A cutOffLender is a socket whose output does not reach its client until it is healed.
type cutOffLender struct {
	poll.Lender
	healed atomic.Bool
}

func (*cutOffLender) Unread() int { return 0 }

func (l *cutOffLender) Unacknowledged() int {
	if l.healed.Load() {
		return 0
	}
	return 1
}

func TestAHandoverWaitsUntilItsRepliesAreAcknowledged(t *testing.T) {
	onSimulatedTime(t, 0, func(t *testing.T, n *node, c *pipedClient) {
		c.ask("INCR coins")
		synctest.Wait()
		link := &cutOffLender{}
		served := n.connections(everyClient)[0]
		served.mu.Lock()
		served.lender = link
		served.mu.Unlock()
		time.AfterFunc(6*time.Second, func() { link.healed.Store(true) })
		hold := n.HoldWrites(allPaused)
		defer hold.Release()
		if !hold.drain() || !link.healed.Load() {
			t.Error("it drained before the client could have had its reply, or not at all")
		}
	})
}

func TestNoStopCutsAPipelineThatStallsForLong(t *testing.T) {
	partAfter(t, 50*time.Millisecond, partings["shutdown"], func(c *pipedClient, key string) []string {
		return c.exchange(2, 5*time.Second, packet("INCR "+key), packet("SET seen 1"))
	})
}

func TestAStopAnswersAPoolWhoseWritesAreSlow(t *testing.T) {
	onSimulatedTime(t, 900*time.Millisecond, func(t *testing.T, n *node, c *pipedClient) {
		defer n.followTime()()
		c.ask("INCR n")
		partings["stray"](n, c)
		synctest.Wait()
		if replies := c.exchange(1, 0, packet("INCR n")); replies != nil && replies[0] != ":2" {
			t.Errorf("the reply is %s", replies[0])
		}
	})
}
