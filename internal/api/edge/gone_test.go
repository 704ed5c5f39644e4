package edge

import (
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/sys/poll"
)

func TestWritesBehindABlockedCommandEndWithTheirClient(t *testing.T) {
	for _, blocked := range []string{"BLPOP idle 0", "XREAD BLOCK 60000 STREAMS perch:log 7-0", "AWAITKEYS idle 60000"} {
		for _, behind := range []string{"LPOP jobs 10", "BLPOP jobs 0", "PING; LPOP jobs; LPOP jobs"} {
			t.Run(blocked+"; "+behind, func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					h := start(t, Options{})
					var isBlocked, hasGone, hasTaken atomic.Bool
					defer hasGone.Store(true)
					h.hook(func(args []string, run func() string) string {
						if slices.Contains(args, "jobs") {
							hasTaken.Store(true)
						}
						if args[0] != "XREAD" && args[0] != "AWAITKEYS" {
							return agreeToAll(args, run)
						}
						for isBlocked.Store(true); !hasGone.Load(); {
							time.Sleep(time.Millisecond)
						}
						return ":1\r\n"
					})
					worker := h.dial().say(blocked + "; " + behind)
					h.eventually("the command blocks", isBlocked.Load)
					check(t, worker.Conn.(*bubble.Conn).CloseWrite())
					h.eventually("the edge can know of the hang-up", func() bool {
						return h.count(func(c *conn) bool { return !poll.HasHungUp(c.lender) }) == 0
					})
					hasGone.Store(true)
					if replies, _ := io.ReadAll(worker.in); hasTaken.Load() {
						t.Errorf("jobs were taken for nobody: %q", replies)
					}
				})
			})
		}
	}
}
