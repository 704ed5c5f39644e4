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

func atSecond(n int) time.Time { return time.Unix(int64(n), 0) }

func TestABusyConnectionsInputIsNoOlderThanTheWaitInWhichItCame(t *testing.T) {
	var b backlog
	dated := atSecond(0)
	for i := range 200 {
		offset := uint64(100 * i)
		b.note(offset, 100, dated, atSecond(i+1))
		if dated = b.dateOf(offset, atSecond(i+1)); !dated.Equal(atSecond(i)) {
			t.Fatalf("the input of wait %d is dated %d", i, dated.Unix())
		}
	}
}

func TestWhatAFullSocketHeldBackIsAsOldAsItsContent(t *testing.T) {
	var b backlog
	b.note(0, 64<<10, atSecond(0), atSecond(2))
	if got := b.dateOf(500_000, atSecond(3)); !got.Equal(atSecond(0)) {
		t.Errorf("the rest of a short pipeline is dated %d", got.Unix())
	}
	if got := b.dateOf(relay.LongPipelineBytes, atSecond(3)); !got.Equal(atSecond(3)) {
		t.Errorf("the rest of a long pipeline is dated %d", got.Unix())
	}
}

func TestALongPipelineOfWaitsGetsItsTimeAfresh(t *testing.T) {
	var b backlog
	renewals := 0
	for i := range 10 * relay.LongPipeline {
		b.note(uint64(i), 1000-i, atSecond(0), atSecond(i))
		if b.noteAnswer() {
			renewals++
		}
	}
	if renewals != 10 {
		t.Errorf("it got its time afresh %d times", renewals)
	}
}
