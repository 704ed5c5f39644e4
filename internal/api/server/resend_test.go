package server

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/protocol/master"
)

// So neither a stall of any length nor a freeze of the node can make one apply twice.
func TestNoWriteStartsInAPartingIfItsClientMayResend(t *testing.T) {
	openings := map[string][]string{
		"a Sentinel client": {"CLIENT SETNAME region=use", "INCR earlier"},
		"go-redis":          {"CLIENT SETINFO LIB-NAME go-redis", "INCR earlier"},
		"a pipeline":        {"INCR earlier; PING"},
	}
	for _, parting := range []string{"withdrawal", "stray", "shutdown"} {
		for client, opening := range openings {
			for _, stall := range []time.Duration{0, 2200 * time.Millisecond, 2800 * time.Millisecond, 5 * time.Second, time.Minute} {
				for _, delay := range []time.Duration{0, 1500 * time.Millisecond, 2900 * time.Millisecond} {
					onSimulatedTime(t, 50*time.Millisecond, func(t *testing.T, n *node, c *pipedClient) {
						for _, commands := range opening {
							c.ask(commands)
						}
						go partings[parting](n, c)
						synctest.Wait()
						time.Sleep(delay)
						c.exchange(2, stall, packet("INCR coins"), packet("SET seen 1"))
						time.Sleep(time.Minute)
						if n.has("coins") || n.Stats().Connections > 0 {
							t.Fatalf("%s of %s, which begins after %v and stalls for %v: the write ran: %t", parting, client, delay, stall, n.has("coins"))
						}
					})
				}
			}
		}
	}
}

// A likeTCP is a pipe whose end shows only in a read.
type likeTCP struct{ net.Conn }

func (s likeTCP) Write(p []byte) (int, error) {
	_, _ = s.Conn.Write(p)
	return len(p), nil
}

func (likeTCP) SetReadDeadline(time.Time) error  { return nil }
func (likeTCP) SetWriteDeadline(time.Time) error { return nil }

// The second node stands for the one that a balancer or a sentinel names next.
func TestGoRedisTakesItsWritesPastAStopByItself(t *testing.T) {
	for _, pause := range []time.Duration{time.Millisecond, 300 * time.Millisecond, 2 * time.Second} {
		onSimulatedTime(t, 150*time.Millisecond, func(t *testing.T, first *node, _ *pipedClient) {
			second := newNode(t, Options{})
			c := redis.NewClient(&redis.Options{Addr: "127.0.0.1:1", Dialer: func(context.Context, string, string) (net.Conn, error) {
				near, far := net.Pipe()
				if first.stopping.Err() == nil {
					first.admit(far, ClientPort)
				} else {
					second.admit(far, ClientPort)
				}
				return likeTCP{near}, nil
			}})
			defer c.Close()
			time.AfterFunc(time.Second, func() { check(t, first.Shutdown(t.Context())) })
			for sent := int64(1); !second.has("coins"); sent++ {
				count, err := c.Incr(t.Context(), "coins").Result()
				if err != nil || count != sent && !second.has("coins") {
					t.Fatalf("pausing for %v: increment %d gave %d, %v", pause, sent, count, err)
				}
				time.Sleep(pause)
			}
		})
	}
}

func TestANodeInDoubtGivesUpASlowReadBehindAWriteThatHasWaited(t *testing.T) {
	onSimulatedTime(t, 100*time.Millisecond, func(t *testing.T, n *node, c *pipedClient) {
		time.Sleep(time.Minute)
		n.savesNothing.Store(true)
		defer n.HoldWrites(allPaused).Release()
		mustSend(t, c, packet("INCR a; DBSIZE"))
		time.Sleep(master.AnswerWithin)
		synctest.Wait() // The connection has a timer at this instant, and one that is busy is left for the next call.
		n.GiveUpWrites(master.AnswerWithin)
		synctest.Wait()
		if len(c.replies) < 2 || !n.has("a") {
			t.Errorf("there are %d replies, and the write has run: %t", len(c.replies), n.has("a"))
		}
	})
}
