package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/fakeserver"
)

// The last retry is due at the very instant of the deadline.
func TestARefusedCommandEndsAtItsDeadline(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const timeout = 3 * time.Second
		cluster := fakeserver.Start(t, "a")
		c, err := New(t.Context(), Options{Addrs: cluster.Addrs(), Dial: cluster.Dial, Timeout: timeout})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		cluster.Nodes[0].Host.Kill()
		began := time.Now()
		if _, _, err := c.Get(t.Context(), "k"); !errors.Is(err, context.DeadlineExceeded) || time.Since(began) != timeout {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
	})
}
