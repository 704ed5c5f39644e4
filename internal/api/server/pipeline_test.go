package server

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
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
		hold := n.HoldWrites(everyClient)
		ctx, cancel := context.WithTimeout(n.t.Context(), 8*time.Second) // as package sentinel does
		defer cancel()
		hold.Drain(ctx)
		synctest.Wait()
		check(n.t, c.Close()) // at the announcement
		time.Sleep(400 * time.Millisecond)
		hold.Release()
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

// To the server, this client looks exactly like one that is idle.
func TestAHandoverCutsNoPipelineThatStallsForLong(t *testing.T) {
	partAfter(t, 50*time.Millisecond, partings["handover"], func(c *pipedClient, key string) []string {
		return c.exchange(2, time.Second, packet("INCR "+key), packet("SET seen 1"))
	})
}

// Nothing tells what this client is, so it gets no farewell. It is owed a reply, so with one it would be waited for.
func TestAHandoverCutsNoPipelineOfAnUnknownClientAtWork(t *testing.T) {
	knownbug.Shows(t, "clean-stop-repeats-pipeline", "took effect, and would be sent again", func(t *testing.T) {
		partAfter(t, 50*time.Millisecond, partings["handover"], func(c *pipedClient, key string) []string {
			if key == "coins:0" { // The next pipeline is to begin just after the handover has.
				defer time.Sleep(60 * time.Millisecond)
				return c.exchange(1, 0, packet("INCR "+key))
			}
			return c.exchange(2, 2*time.Second, packet("INCR "+key), packet("SET seen 1"))
		})
	})
}

// A farewell would not help this one. It has had its reply, and looks idle for longer than a handover waits.
func TestAHandoverCutsNoStalledPipelineOfAnUnknownClient(t *testing.T) {
	knownbug.Shows(t, "clean-stop-repeats-pipeline", "took effect, and would be sent again", func(t *testing.T) {
		partAfter(t, 50*time.Millisecond, partings["handover"], func(c *pipedClient, key string) []string {
			return c.exchange(2, 2*time.Second, packet("INCR "+key), packet("SET seen 1"))
		})
	})
}

func TestNoPartingCutsALongPipeline(t *testing.T) {
	const commands = 150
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
				replies := c.exchange(commands, 9*time.Millisecond, append(packets, stream)...)
				refused := replies != nil && strings.HasPrefix(replies[commands-1], "-TRYAGAIN")
				if replies != nil && refused != (name != "stray") {
					t.Errorf("the last reply is %s", replies[commands-1])
				}
				return replies
			})
		})
	}
}

// A connection that many callers share never falls silent.
func TestAHandoverHoldsASharedConnectionSoonAndRefusesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writes = 200
		n := newNode(t, Options{})
		c := n.dialPipe()
		replies := make(chan []string)
		go func() {
			var packets [][]byte
			for range writes {
				packets = append(packets, packet("INCR n"))
			}
			replies <- c.exchange(writes, 7*time.Millisecond, packets...)
		}()
		time.Sleep(50 * time.Millisecond)
		began := time.Now()
		hold := n.HoldWrites(everyClient)
		hold.Drain(t.Context())
		if took := time.Since(began); took > 500*time.Millisecond {
			t.Errorf("it drained after %v", took)
		}
		synctest.Wait()
		answered := len(c.replies)
		time.Sleep(300 * time.Millisecond)
		if len(c.replies) != answered {
			t.Error("writes ran in the hold")
		}
		hold.Release()
		if last := (<-replies)[writes-1]; last != fmt.Sprint(":", writes) {
			t.Errorf("the last reply is %s", last)
		}
		check(t, n.Shutdown(t.Context()))
		time.Sleep(time.Minute)
	})
}

func TestAHandoverAnswersABlockedReadBehindAWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(t, Options{})
		c := n.dialPipe()
		replies := make(chan []string, 1)
		go func() { replies <- c.exchange(2, 0, packet("INCR n; XREAD BLOCK 3000 STREAMS perch:log $")) }()
		synctest.Wait()
		began := time.Now()
		partings["handover"](n, c)
		if got := <-replies; len(got) != 2 || time.Since(began) > 2*time.Second {
			t.Errorf("after %v, the replies are %v", time.Since(began), got)
		}
		check(t, n.Shutdown(t.Context()))
		time.Sleep(time.Minute)
	})
}
