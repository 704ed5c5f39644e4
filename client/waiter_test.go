package client

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/fakeserver"
)

// The node stops reading a connection at its first wait, as a real one does at about 2,000.
func TestWaitsDelayNoRead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, wait := range []*Command{newCommand("AWAITKEYS", "jobs", "1"), newCommand("XREAD", "BLOCK", "0", "STREAMS", "perch:log", "1")} {
			cluster := fakeserver.Start(t, "a")
			released := make(chan struct{})
			cluster.Nodes[0].SetHook(func(args []string, run func() string) string {
				if args[0] == "AWAITKEYS" || args[0] == "XREAD" {
					<-released
				}
				return run()
			})
			c := connect(t, cluster, Options{Timeout: 20 * time.Second})
			const waits = 2500
			ended := make(waiter, waits)
			for range waits {
				c.Send(t.Context(), wait, ended)
			}
			_, found, err := c.Get(t.Context(), "quiet")
			close(released)
			expect(t, false)(found, err)
		}
	})
}

func TestAPopWaitsAtANodeThatKnowsNoNamedWaiters(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := fakeserver.Start(t, "a")
		var hasWaited atomic.Bool
		cluster.Nodes[0].SetHook(func(args []string, run func() string) string {
			switch {
			case args[0] == "AWAITKEYS" && strings.Contains(args[2], ":"):
				return "-ERR timeout is not a float or out of range\r\n"
			case args[0] == "AWAITKEYS":
				hasWaited.Store(true)
				return ":1\r\n"
			case args[0] == "BLPOP" && !hasWaited.Load():
				return fakeserver.Null
			}
			return run()
		})
		reply, err := connect(t, cluster, Options{}).Do(t.Context(), "BLPOP", "jobs", "0")
		expect(t, "1")(string(reply.Bytes), err)
	})
}
