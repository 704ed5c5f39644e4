package edge

import (
	"io"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/fakeserver"
)

func TestHangingUpLosesNoReply(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		var hasHungUp atomic.Bool
		h.hook(func(args []string, run func() string) string {
			switch {
			case !slices.Contains(args, "SET"):
				return run()
			case hasHungUp.Swap(true):
				return "+OK\r\n"
			}
			h.count(func(c *conn) bool { c.lane.HangUp(); return true })
			return fakeserver.HangUp
		})
		a := h.dial()
		a.say("UNWATCH; SET k 1").expect("", "+OK")
		if _, err := a.in.ReadByte(); err != io.EOF {
			t.Errorf("the connection did not end: %v", err)
		}
	})
}
