package edge

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/protocol/relay"
)

// The fake nodes serve no feed, so the read waits as long as it may. A stall only makes the bug show more.
func TestTheWaitForTrackingCountsTowardsTheDeadline(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, "tracked-read-stretches-an-edges-deadline", "counts its time from", func(t *testing.T) {
		h := start(t, Options{})
		a := h.dial()
		a.say("CLIENT TRACKING ON").expect("+OK")
		sentAt := time.Now()
		a.say("GET k; SET large "+strings.Repeat("x", 100_000)).expect("", "")
		if h.count(func(c *conn) bool { return c.arrivedAt.Sub(sentAt) >= relay.Timeout-timeToRead }) == 1 {
			t.Error("the write counts its time from the end of the read's wait")
		}
	})
}
