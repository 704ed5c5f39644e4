package client

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/fakeserver"
)

// The node stops reading a connection at its first large write, as a real one does at 16 MiB.
func TestLargeWritesDelayNoRead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := fakeserver.Start(t, "a")
		released := make(chan struct{})
		cluster.Nodes[0].SetHook(func(args []string, run func() string) string {
			if args[0] == "SET" {
				<-released
			}
			return run()
		})
		c := connect(t, cluster, Options{Timeout: 20 * time.Second})
		const writes = 4
		written := make(waiter, writes)
		for range writes {
			c.Send(t.Context(), newCommand("SET", "large").Add(make([]byte, 1<<20)), written)
		}
		_, found, err := c.Get(t.Context(), "quiet")
		close(released)
		expect(t, false)(found, err)
		for range writes {
			o := <-written
			expect(t, "OK")(string(o.reply.Bytes), o.err)
		}
	})
}
