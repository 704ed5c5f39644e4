package client

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/fakeserver"
)

func TestFlushHereDoesNotWaitForAFullSocket(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const count = 2000
		cluster := fakeserver.Start(t, "a")
		c := connect(t, cluster, Options{Timeout: time.Minute, DisableRetries: true})
		valueOf := func(i int) []byte { return bytes.Repeat(fmt.Appendf(nil, "%08d", i), 1<<10) }
		done := make(waiter, count)
		cluster.Nodes[0].Pause()
		rescue := time.AfterFunc(50*time.Second, cluster.Nodes[0].Resume)
		for i := range count {
			c.Queue(t.Context(), newCommand("SET", fmt.Sprint(i)).Add(valueOf(i)), done)
			c.FlushHere()
		}
		if !rescue.Stop() {
			t.Fatal("FlushHere waited for the node")
		}
		cluster.Nodes[0].Resume()
		for range count {
			if o := <-done; o.err != nil {
				t.Fatal(o.err)
			}
		}
		for i := range count {
			if value, _, err := c.Get(t.Context(), fmt.Sprint(i)); !bytes.Equal(value, valueOf(i)) {
				t.Fatalf("key %d has %.20q, %v", i, value, err)
			}
		}
	})
}
