package edge

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/fakeserver"
)

// The read's first node sits on it, as one does that is cut off.
func TestAStopGivesNoNullThatNoNodeHasVouchedFor(t *testing.T) {
	t.Parallel()
	for want, reply := range map[string]string{"+entries": "+entries\r\n", "-NOLEASE": fakeserver.Withhold} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				h := start(t, Options{})
				var isBlocked atomic.Bool
				h.hook(func(args []string, run func() string) string {
					if isLastRead(args) {
						return reply
					}
					if args[0] == "XREAD" {
						isBlocked.Store(true)
					}
					return agreeToAll(args, run)
				})
				a := h.dial().say("XREAD BLOCK 0 STREAMS perch:log 7")
				h.eventually("the read blocks", isBlocked.Load)
				h.stop()
				a.expect(want)
			})
		})
	}
}

// The second pop goes behind the first without an attempt.
func TestAStopGivesNoNullToAPopThatHasNotLooked(t *testing.T) {
	t.Parallel()
	for want, count := range map[string]string{"*-1": ":0\r\n", "-TRYAGAIN": ":1\r\n"} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				h := start(t, Options{})
				var firstHasTried, firstWaits, secondWaits atomic.Bool
				h.hook(func(args []string, run func() string) string {
					switch {
					case slices.Contains(args, "EXISTS"):
						return count
					case args[0] == "AWAITKEYS" && slices.Contains(args, "more"):
						secondWaits.Store(true)
					case slices.Contains(args, "BLPOP"):
						firstHasTried.Store(true)
					case args[0] == "AWAITKEYS" && firstHasTried.Load():
						firstWaits.Store(true)
					}
					return agreeToAll(args, run)
				})
				h.dial().say("BLPOP jobs 0")
				h.eventually("the first pop waits", firstWaits.Load)
				second := h.dial().say("BLPOP jobs more 600")
				h.eventually("the second pop waits", secondWaits.Load)
				h.stop()
				second.expect(want)
			})
		})
	}
}
