package edge

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/fakeserver"
)

// The first node takes the whole pipeline, and is lost before it has replied.
func TestATimeIsNotToldAgainBehindALaterWrite(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		var isLost atomic.Bool
		h.hook(func(args []string, run func() string) string {
			isTime := slices.Contains(args, "TIME")
			switch {
			case slices.Contains(args, "lock") && !isLost.Swap(true):
				return fakeserver.HangUp
			case !isLost.Load() && (isTime || slices.Contains(args, "SET")):
				return fakeserver.Withhold
			case isTime:
				return "+later\r\n"
			case slices.Contains(args, "SET"):
				return "+OK\r\n"
			}
			return run()
		})
		h.dial().say("UNWATCH; SET a 1; TIME; SET lock 1; TIME").expect("", "+OK", "-NOLEASE", "+OK", "+later")
	})
}
