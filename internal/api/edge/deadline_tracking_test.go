package edge

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/protocol/relay"
)

// The fake nodes serve no feed, so the read waits as long as it may.
func TestTheWaitForTrackingCountsTowardsTheDeadline(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		a := h.dial()
		a.say("CLIENT TRACKING ON").expect("+OK")
		a.say("GET k; SET large "+strings.Repeat("x", 40_000)).expect("", "")
		if h.count(func(c *conn) bool { return c.inputAt.Sub(c.arrivedAt) < relay.Timeout-timeToRead }) == 1 {
			t.Error("the write counts its time from the end of the read's wait")
		}
	})
}

// This write does not fit in one read, and its time is measured from when the client sent it.
func TestTheWaitForTrackingCountsTowardsALargeWritesDeadline(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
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
