package client

import (
	"context"
	"errors"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/fakeserver"
)

func TestAPopKeepsItsCallersToken(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := connect(t, fakeserver.Start(t, "a"), Options{})
		for range 2 {
			reply, err := c.Run(t.Context(), newCommand("BLPOP", "jobs", "0").Once("mine", 0))
			expect(t, "1")(string(reply.Bytes), err)
		}
	})
}

type rawReply chan string

func (r rawReply) Handle(reply Reply, _ error) { r <- string(reply.Raw) }

func TestAPopsHandlerGetsTheRawReply(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		raw := make(rawReply)
		connect(t, fakeserver.Start(t, "a"), Options{}).Send(t.Context(), newCommand("BLPOP", "jobs", "0"), raw)
		expect(t, "$1\r\n1\r\n")(<-raw, nil)
	})
}

// The element has been taken, and no node says so until the attempt has timed out three times.
func TestAPopWaitsForTheOutcomeOfItsAttempt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := fakeserver.Start(t, "a")
		var copies atomic.Int64
		cluster.Nodes[0].SetHook(func(args []string, run func() string) string {
			reply := run()
			if args[0] == "BLPOP" && copies.Add(1)%4 != 0 {
				return fakeserver.Withhold
			}
			return reply
		})
		c := connect(t, cluster, Options{Timeout: 50 * time.Millisecond})
		for i, timeout := range []string{"0", "0.01"} {
			reply, err := c.Do(t.Context(), "BLPOP", "jobs", timeout)
			expect(t, strconv.Itoa(i+1))(string(reply.Bytes), err)
		}
	})
}

func TestAPopThatNoNodeTakesEndsWithItsContext(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := fakeserver.Start(t, "a")
		ctx, cancel := context.WithCancel(t.Context())
		var lateCopies atomic.Int64
		cluster.Nodes[0].SetHook(func(args []string, run func() string) string {
			if args[0] != "BLPOP" {
				return run()
			}
			if ctx.Err() != nil && lateCopies.Add(1) > 3 {
				return run()
			}
			cancel()
			return "-TRYAGAIN no\r\n"
		})
		_, err := connect(t, cluster, Options{HedgeAfter: time.Hour}).Do(ctx, "BLPOP", "jobs", "0")
		if !errors.Is(err, context.Canceled) || errors.Is(err, ErrUnknown) {
			t.Errorf("it ended with %v, after %d more copies", err, lateCopies.Load())
		}
	})
}
