package server

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
)

// startSlowWriter returns a client that has sent a write, 20 MB of reads and a last command, and reads nothing.
// Reads between two writes go through the log, and others are answered in their turn.
func startSlowWriter(n *node, last string) (readOn func()) {
	const gets = 20
	c := n.dial()
	c.send("SET large " + strings.Repeat("x", 1<<20)).expect("+OK")
	c.send("INCR n; " + strings.Repeat("GET large; ", gets) + last)
	time.Sleep(time.Second)
	return func() {
		c.expect(":1")
		for range gets {
			if reply := c.reply(); !strings.HasPrefix(reply, "xxx") && !strings.HasPrefix(reply, "-NOLEASE") {
				n.t.Fatalf("a read got %.100q", reply)
			}
		}
		if reply := c.reply(); reply[0] != ':' && !strings.HasPrefix(reply, "-TRYAGAIN") {
			n.t.Fatalf("the last command got %.100q", reply)
		}
	}
}

// It would send its writes again.
func TestASlowReaderLosesTheRepliesToItsReadsAndNotItsConnection(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{MaxBuffered: 2 << 20})
		readOn := startSlowWriter(n, "INCR n")
		n.dial().send("GET large").expect("xxx...")
		time.Sleep(time.Second)
		readOn()
	})
}

func TestAStopLeavesASlowReaderTheRepliesToItsWrites(t *testing.T) {
	t.Parallel()
	for _, last := range []string{"INCR n", "STRLEN n"} {
		bubble.Test(t, func(t *testing.T) {
			n := startNode(t, Options{})
			readOn := startSlowWriter(n, last)
			ctx, cancel := context.WithTimeout(t.Context(), 9*time.Second)
			defer cancel()
			_ = n.Shutdown(ctx)
			readOn()
		})
	}
}

func TestAClientThatHasCaughtUpLosesNoMoreReplies(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{MaxBuffered: 2 << 20})
		c := n.dial()
		c.send("SET large " + strings.Repeat("x", 1<<20)).expect("+OK")
		c.send("INCR n" + strings.Repeat("; GET large", 20))
		time.Sleep(time.Second)
		n.dial().send("GET large").expect("xxx...")
		for range 21 {
			c.reply()
		}
		time.Sleep(time.Second)
		c.send("GETEX large PERSIST; GET large")
		time.Sleep(100 * time.Millisecond)
		c.expect("xxx...", "xxx...")
	})
}
