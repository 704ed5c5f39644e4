package client

import (
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/fakeserver"
)

func TestABlockingReadThatMovesKeepsItsStart(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := fakeserver.Start(t, "a", "a")
		cluster.Position.Store(7)
		cluster.LoseABlockedRead()
		reply, err := connect(t, cluster, Options{}).Do(t.Context(), "XREAD", "BLOCK", "0", "STREAMS", "perch:log", "$")
		expect(t, "7")(string(reply.Bytes), err)
	})
}

// An edge sends each command to whichever node it likes, and that may lag.
func TestABlockingReadTakesItsStartFromOneReply(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := fakeserver.Start(t, "a")
		cluster.Position.Store(5)
		cluster.Nodes[0].SetHook(func(args []string, run func() string) string {
			switch {
			case args[0] == "XINFO":
				return ":9\r\n"
			case args[0] != "XREAD":
				return run()
			case args[1] != "BLOCK":
				return fakeserver.Null
			}
			return "+" + args[len(args)-1] + "\r\n"
		})
		reply, err := connect(t, cluster, Options{}).Do(t.Context(), "XREAD", "BLOCK", "0", "STREAMS", "perch:log", "$")
		expect(t, "9")(string(reply.Bytes), err)
	})
}

func TestANodeKeepsABlockingReadLittleLongerThanItsCallerWaits(t *testing.T) {
	for _, block := range []string{"0", "3600000"} {
		bubble.Test(t, func(t *testing.T) {
			cluster := fakeserver.Start(t, "a")
			var reads atomic.Int32
			cluster.Nodes[0].SetHook(func(args []string, run func() string) string {
				if args[0] != "XREAD" {
					return run()
				}
				if millis, _ := strconv.Atoi(args[2]); millis < 4000 || millis > 6000 {
					t.Errorf("a node was asked to wait for %s ms", args[2])
				}
				if reads.Add(1) == 1 { // as when it stops
					return fakeserver.Null
				}
				return "+news\r\n"
			})
			reply, err := connect(t, cluster, Options{Timeout: 4 * time.Second}).Do(t.Context(), "XREAD", "BLOCK", block, "STREAMS", "perch:log", "7")
			expect(t, "news")(string(reply.Bytes), err)
		})
	}
}
