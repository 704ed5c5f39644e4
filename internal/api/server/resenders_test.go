package server

import (
	"bytes"
	"context"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/redis/go-redis/v9"
)

// greetings are those of the libraries that get a farewell.
var greetings = map[string]string{
	"go-redis":   "client setinfo LIB-NAME go-redis(,go1.26); client setinfo LIB-VER 9.24.0",
	"node-redis": "CLIENT SETINFO LIB-VER 6.4.0; CLIENT SETINFO LIB-NAME node-redis",
	"redis-py":   "CLIENT SETINFO LIB-NAME redis-py; CLIENT SETINFO LIB-VER 6.2.0",
}

// closings are the partings in which the node ends the connection.
var closings = []string{"withdrawal", "stray", "shutdown"}

func TestAPipelineWhoseEndNeverArrivesEndsInAFarewell(t *testing.T) {
	for _, closing := range closings {
		for library, want := range map[string]string{"go-redis": "-READONLY", "node-redis": "-TRYAGAIN", "redis-py": "UNKNOWN"} {
			onSimulatedTime(t, 50*time.Millisecond, func(t *testing.T, n *node, c *pipedClient) {
				c.ask(greetings[library])
				time.AfterFunc(10*time.Millisecond, func() { partings[closing](n, c) })
				if got := c.exchange(2, 0, packet("INCR coins")); got == nil || got[0] != ":1" || !strings.HasPrefix(got[1], want) {
					t.Errorf("%s of %s: the replies are %q", closing, library, got)
				}
			})
		}
	}
}

func TestNoClosingCutsAPipelineOfAResenderThatStallsForFiveSeconds(t *testing.T) {
	openings := []string{"set spelled 1", "CLIENT SETNAME region=use", "SET pipelined 1; PING"}
	for _, greeting := range greetings {
		openings = append(openings, greeting)
	}
	for _, closing := range closings {
		for _, opening := range openings {
			for _, begins := range []time.Duration{0, 60 * time.Millisecond} { // before the closing, and in it
				onSimulatedTime(t, 0, func(t *testing.T, n *node, c *pipedClient) {
					c.ask(opening)
					c.ask("SET opened 1")
					time.AfterFunc(50*time.Millisecond, func() { partings[closing](n, c) })
					time.Sleep(begins)
					c.Conn = likeTCP{c.Conn}
					if c.exchange(2, 5*time.Second, packet("INCR coins"), packet("SET seen 1")) == nil && n.has("coins") {
						t.Errorf("%s, after %q and %v: the pipeline took effect, and would be sent again", closing, opening, begins)
					}
				})
			}
		}
	}
}

func TestAHoldDrainsOnlyOnceItsFarewellsAreAcknowledged(t *testing.T) {
	onSimulatedTime(t, 0, func(t *testing.T, n *node, c *pipedClient) {
		c.ask(greetings["node-redis"] + "; INCR coins")
		time.Sleep(time.Minute)
		hold := n.HoldWrites(allClosed)
		synctest.Wait()
		link, served := &cutOffLender{}, n.connections(everyClient)[0]
		served.mu.Lock()
		served.written++ // All but that byte have arrived.
		served.lender = link
		served.mu.Unlock()
		time.AfterFunc(4*time.Second, func() { link.healed.Store(true) })
		if !hold.drain() || !link.healed.Load() || len(c.replies) == 0 {
			t.Error("it drained before the client could have had its farewell, or not at all")
		}
	})
}

func (*cutOffLender) Control(func(uintptr)) error { return nil }

// A lossySocket loses all of a pipeline that follows its increment.
type lossySocket struct{ likeTCP }

func (s lossySocket) Write(p []byte) (int, error) {
	if increment := packet("incr coins"); bytes.HasPrefix(p, increment) {
		_, err := s.likeTCP.Write(increment)
		return len(p), err
	}
	return s.likeTCP.Write(p)
}

func TestGoRedisWithoutANameResendsNoPipelineThatAStopCuts(t *testing.T) {
	onSimulatedTime(t, 0, func(t *testing.T, first *node, _ *pipedClient) {
		second := newNode(t, Options{})
		dial := func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			if first.stopping.Err() == nil {
				first.admit(far, ClientPort)
				return lossySocket{likeTCP{near}}, nil
			}
			second.admit(far, ClientPort)
			return near, nil
		}
		c := redis.NewClient(&redis.Options{Addr: "127.0.0.1:1", Dialer: dial, DisableIdentity: true, ReadTimeout: time.Minute, ClientName: "timeout=1m"})
		defer c.Close()
		time.AfterFunc(time.Second, func() { check(t, first.Shutdown(t.Context())) })
		pipeline := c.Pipeline()
		pipeline.Incr(t.Context(), "coins")
		pipeline.Set(t.Context(), "seen", "x", 0)
		if _, err := pipeline.Exec(t.Context()); err == nil || !first.has("coins") || second.has("coins") {
			t.Errorf("the pipeline got %v, and its increment ran again: %t", err, second.has("coins"))
		}
	})
}

func TestGoRedisResendsNoPipelineThatAStopCuts(t *testing.T) {
	for _, lost := range []int{1, 2, 64, 65} {
		onSimulatedTime(t, 0, func(t *testing.T, first *node, _ *pipedClient) {
			second := newNode(t, Options{})
			c := redis.NewClient(&redis.Options{Addr: "127.0.0.1:1", Dialer: func(context.Context, string, string) (net.Conn, error) {
				near, far := net.Pipe()
				if first.stopping.Err() == nil {
					first.admit(far, ClientPort)
					return lossySocket{likeTCP{near}}, nil
				}
				second.admit(far, ClientPort)
				return near, nil
			}})
			defer c.Close()
			time.AfterFunc(time.Second, func() { check(t, first.Shutdown(t.Context())) })
			pipeline := c.Pipeline()
			increment := pipeline.Incr(t.Context(), "coins")
			for range lost {
				pipeline.Set(t.Context(), "seen", "x", 0)
			}
			_, err := pipeline.Exec(t.Context())
			if err == nil || redis.IsReadOnlyError(increment.Err()) || !first.has("coins") || second.has("coins") {
				t.Errorf("with %d lost: the pipeline got %v, its increment %v, and that ran again: %t", lost, err, increment.Err(), second.has("coins"))
			}
		})
	}
}
