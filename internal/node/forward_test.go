package node_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
)

// A narrowConn receives about 200 Mbit/s.
type narrowConn struct {
	net.Conn
	owed time.Duration
}

func (c *narrowConn) Read(p []byte) (int, error) {
	const perByte = 40 * time.Nanosecond
	n, err := c.Conn.Read(p)
	if c.owed += time.Duration(n) * perByte; c.owed > 10*time.Millisecond {
		time.Sleep(c.owed)
		c.owed = 0
	}
	return n, err
}

func dialNarrow(_ context.Context, network, address string) (net.Conn, error) {
	conn, err := net.Dial(network, address)
	return &narrowConn{Conn: conn}, err
}

// A stock client sends one pipeline of reads to a node that does not respond for their key, and
// takes the replies as fast as its link allows. The cluster is healthy and idle, so every read must succeed.
func TestAForwardedPipelineOfLargeValuesIsAnswered(t *testing.T) {
	c := formed(t, "a", "b", "c")
	c.await(ready, "a", "b", "c")
	c.must("roster", "pin", "far:", "a")
	client := redis.NewClient(&redis.Options{Addr: c.node("b").Client, ReadTimeout: patience, MaxRetries: -1, Dialer: dialNarrow})
	defer func() { _ = client.Close() }()
	for _, load := range []struct{ reads, bytes int }{{16_000, 8_000}, {10_000, 16_000}, {3_000, 60_000}} {
		key, value := fmt.Sprint("far:", load.bytes), strings.Repeat("v", load.bytes)
		c.expect("a", "OK", "SET", key, value)
		c.expect("b", value, "GET", key)
		pipeline := client.Pipeline()
		for range load.reads {
			pipeline.Get(t.Context(), key)
		}
		began := time.Now()
		replies, _ := pipeline.Exec(t.Context()) // each reply has its own error
		failures := map[string]int{}
		for _, reply := range replies {
			if err := reply.Err(); err != nil {
				failures[err.Error()]++
			}
		}
		t.Logf("%d reads of %d bytes took %v", load.reads, load.bytes, time.Since(began))
		if len(failures) > 0 {
			t.Errorf("of %d reads of %d bytes, these failed: %v", load.reads, load.bytes, failures)
		}
	}
}
