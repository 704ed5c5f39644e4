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

func TestHalfOfTheVotersSettleNoTime(t *testing.T) {
	const truth = 1000 * time.Hour
	// read is at a voter whose clock is off. One other is right, and any more are one like it and one that is down.
	read := func(off time.Duration, voters int) (TimeOfDay, bool) {
		now := wire.Time{Mono: time.Minute, Wall: truth + time.Minute + off}
		links := []*Link{{}, {}, {}}
		links[0].Observe(now, 0, now.Wall-off)
		links[1].Observe(now, 0, now.Wall)
		return NewCalendar(now, links[:voters-1], true, 0)
	}
	if _, sure := read(time.Hour, 4); sure {
		t.Error("two clocks of four make it sure")
	}
	for _, off := range []time.Duration{-200 * time.Millisecond, 200 * time.Millisecond} {
		if day, _ := read(off, 2); day.Earliest > Calendar(truth) || day.Latest < Calendar(truth) {
			t.Errorf("with one clock of two off by %v, the bounds %+v miss the truth", off, day)
		}
	}
}
