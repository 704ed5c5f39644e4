package calendar

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

func TestHalfOfTheVotersEndNoKeyEarly(t *testing.T) {
	const truth, fast = 1000 * time.Hour, time.Hour
	for _, offsets := range [][]time.Duration{{0, fast}, {fast, 0}, {0, 0, fast, fast}, {fast, fast, 0, 0}} {
		var bound LowerBound
		var links []*Link
		for range offsets[1:] {
			links = append(links, new(Link))
		}
		var now wire.Time
		for mono := time.Minute; mono < time.Minute+5*time.Second; mono += 100 * time.Millisecond {
			now = wire.Time{Mono: mono, Wall: truth + mono + offsets[0]}
			for i, l := range links {
				l.Observe(now, 0, truth+mono+offsets[i+1])
			}
			bound.Note(now, links, true)
		}
		if ahead := bound.Passed(now).Wall - (truth + now.Mono); ahead > 0 || ahead < -time.Second {
			t.Errorf("with clocks that are off by %v, keys end by one that is off by %v", offsets, ahead)
		}
	}
}
