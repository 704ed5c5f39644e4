package calendar

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

func TestSkewCoversEveryClockThatDatesWrites(t *testing.T) {
	const milli, truth = time.Millisecond, 1000 * time.Hour
	for name, c := range map[string]struct {
		own, theirs time.Duration // ahead of the truth
		want        Skew
	}{
		"true clocks":              {0, 0, Skew{}},
		"within the round trip":    {0, 2 * milli, Skew{}},
		"ahead":                    {0, 40 * milli, Skew{Ahead: 43 * milli}},
		"behind":                   {0, -40 * milli, Skew{Behind: 43 * milli}},
		"so far that it is unused": {0, time.Hour, Skew{}},
		"seen from a wrong clock":  {-time.Hour, 40 * milli, Skew{Ahead: 43 * milli}},
	} {
		now := wire.Time{Mono: time.Second, Wall: truth + c.own}
		day := TimeOfDay{Calendar: Calendar(truth - now.Mono)}
		if got := day.SkewOf(now, c.theirs-c.own, 2*milli); got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}
