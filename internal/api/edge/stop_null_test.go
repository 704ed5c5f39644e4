package edge

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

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

// The second pop is too late to make an attempt.
func TestAPopThatHasNotLookedGetsNullOnlyIfItsKeysAreAbsent(t *testing.T) {
	t.Parallel()
	for want, count := range map[string]string{"*-1": ":0\r\n", "-TRYAGAIN": ":1\r\n"} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				h := start(t, Options{})
				a, node := h.dialAs("go-redis 9.24.0"), &timedNode{began: time.Now()}
				h.hook(func(args []string, run func() string) string {
					if slices.Contains(args, "EXISTS") {
						return count
					}
					return node.serve(args, run)
				})
				a.say("BLPOP 9s 3.1; BLPOP 9s 0.1").expect("$-1", want)
			})
		})
	}
}
