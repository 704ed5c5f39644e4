package calendar

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

const ms = time.Millisecond

func TestLinkGoesByTheQuickestRecentExchange(t *testing.T) {
	var l Link
	if _, _, ok := l.Best(); ok {
		t.Error("an unmeasured link has an opinion")
	}
	now := wire.Time{Wall: time.Hour}
	l.Observe(now, 300*ms, now.Wall)
	l.Observe(now, 80*ms, now.Wall-40*ms+7*ms)
	for range len(l.samples) {
		if roundTrip, offset, ok := l.Best(); !ok || roundTrip != 80*ms || offset != 7*ms {
			t.Fatalf("round trip %v and offset %v, want 80ms and 7ms", roundTrip, offset)
		}
		l.Observe(now, 200*ms, now.Wall)
	}
	if roundTrip, _, _ := l.Best(); roundTrip != 200*ms {
		t.Errorf("after a lasting change the round trip is %v, want 200ms", roundTrip)
	}
}

func TestABurstOfLateAnswersDoesNotMakeAPeerSeemDistant(t *testing.T) {
	var l Link
	l.Observe(wire.Time{Mono: time.Second}, 100*ms, 0)
	for trip := 900 * ms; trip > 300*ms; trip -= 50 * ms {
		l.Observe(wire.Time{Mono: 2 * time.Second}, trip, 0)
	}
	if roundTrip, _, _ := l.Best(); roundTrip != 100*ms {
		t.Errorf("the round trip seems to be %v", roundTrip)
	}
}
