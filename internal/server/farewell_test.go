package server

import (
	"bytes"
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/poll"
)

// resenders has what each client that resends whole pipelines says first, and how its farewell begins.
var resenders = map[string]struct{ greeting, farewell string }{
	"go-redis":   {"CLIENT SETINFO LIB-NAME go-redis(,go1.26)", "UNKNOWN"},
	"node-redis": {"CLIENT SETINFO LIB-NAME node-redis", "-UNKNOWN"},
	"redis-py":   {"CLIENT SETINFO LIB-NAME redis-py", "UNKNOWN"},
}

// forEachParting plays a client whose pipeline of two commands begins 10 ms after the node has begun to part from it, or
// 50 ms before. The client must get both replies, or a farewell in place of the second if that did not run. Otherwise it would send both again.
func forEachParting(t *testing.T, play func(t *testing.T, c *pipedClient, early bool)) {
	for name, part := range partings {
		for library, client := range resenders {
			if name == "handover" && library == "redis-py" {
				continue // It does not hang up at an announcement.
			}
			for _, early := range []bool{false, true} {
				synctest.Test(t, func(t *testing.T) {
					n := newNode(t, Options{})
					c := n.dialPipe()
					opening := client.greeting + "; SET opened 1"
					c.exchange(strings.Count(opening, ";")+1, 0, packet(opening))
					time.AfterFunc(50*time.Millisecond, func() { part(n, c) })
					if !early {
						time.Sleep(60 * time.Millisecond)
					}
					play(t, c, early)
					replies := c.exchange(2, 0)
					_ = c.Close()
					time.Sleep(time.Minute)
					check(t, n.Shutdown(t.Context()))
					last := client.farewell
					if _, ran := n.state.Get(nil, []byte("seen"), 0, 100); ran {
						last = "+OK"
					}
					if replies == nil || replies[0] != ":1" || !strings.HasPrefix(replies[1], last) {
						t.Errorf("%s, %s, early %t: the replies are %q, and should end with %s", name, library, early, replies, last)
					}
				})
			}
		}
	}
}

func mustSend(t *testing.T, c *pipedClient, p []byte) {
	if _, err := c.Write(p); err != nil {
		t.Errorf("the pipeline could not be sent, so it would be sent again: %v", err)
	}
}

func TestAPipelineWhoseEndNeverArrivesEndsInAFarewell(t *testing.T) {
	forEachParting(t, func(t *testing.T, c *pipedClient, _ bool) { mustSend(t, c, packet("INCR coins")) })
}

func TestAPartingWaitsForAClientThatStallsInsideACommand(t *testing.T) {
	forEachParting(t, func(t *testing.T, c *pipedClient, _ bool) {
		last := packet("SET seen 1")
		mustSend(t, c, append(packet("INCR coins"), last[:9]...))
		time.Sleep(6 * time.Second)
		mustSend(t, c, last[9:])
	})
}

// A client that is owed a reply is not idle, so it is waited for.
func TestAPartingWaitsForAClientThatStallsBetweenCommands(t *testing.T) {
	forEachParting(t, func(t *testing.T, c *pipedClient, early bool) {
		mustSend(t, c, packet("INCR coins"))
		if early {
			time.Sleep(1300 * time.Millisecond)
		} else {
			time.Sleep(5 * time.Second)
		}
		mustSend(t, c, packet("SET seen 1"))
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

func TestAHandoverWaitsUntilTheFarewellIsAcknowledged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(t, Options{})
		c := n.dialPipe()
		c.exchange(2, 0, packet(resenders["go-redis"].greeting+"; INCR coins"))
		synctest.Wait()
		link := &cutOffLender{}
		served := n.connections(everyClient)[0]
		served.mu.Lock()
		served.lender = link
		served.mu.Unlock()
		time.AfterFunc(4*time.Second, func() { link.healed.Store(true) })
		hold := n.HoldWrites(everyClient)
		hold.Drain(t.Context())
		if !link.healed.Load() {
			t.Error("it drained before the client could have had its farewell")
		}
		hold.Release()
		check(t, n.Shutdown(t.Context()))
		time.Sleep(time.Minute)
	})
}

// lossySocket loses all of a pipeline that follows its increment.
type lossySocket struct{ net.Conn }

func (s lossySocket) Write(p []byte) (int, error) {
	increment := packet("incr coins")
	if !bytes.HasPrefix(p, increment) {
		return s.Conn.Write(p)
	}
	_, err := s.Conn.Write(increment)
	return len(p), err
}

// The client's second connection goes to another node, where the pipeline would run again.
func TestGoRedisResendsNoPipelineThatAStopCuts(t *testing.T) {
	n := startNode(t, Options{})
	other := startNode(t, Options{})
	var dials atomic.Int32
	c := redis.NewClient(&redis.Options{
		Addr: n.address, ReadTimeout: patience, WriteTimeout: patience,
		Dialer: func(_ context.Context, network, address string) (net.Conn, error) {
			if dials.Add(1) > 1 {
				return net.Dial(network, other.address)
			}
			socket, err := net.Dial(network, address)
			return lossySocket{socket}, err
		},
	})
	defer func() { check(t, c.Close()) }()
	pipeline := c.Pipeline()
	pipeline.Incr(t.Context(), "coins")
	pipeline.Set(t.Context(), "seen", "x", 0)
	pipeline.Set(t.Context(), "seen", "y", 0)
	result := make(chan error)
	go func() {
		_, err := pipeline.Exec(t.Context())
		result <- err
	}()
	n.eventually("the increment ran", func() bool { return n.Stats().Writes > 0 })
	check(t, n.Shutdown(t.Context()))
	if err := <-result; err == nil || !strings.Contains(err.Error(), "UNKNOWN") {
		t.Errorf("the application got %v", err)
	}
	other.dial().send("GET coins").expect("$-1")
}
