package health

import (
	"testing"
	"time"
)

// freeze records a freeze in each period of [from, to), and returns for how long after the
// last one the node is unsteady.
func freeze(r *Record, length, period, from, to time.Duration) (rest time.Duration) {
	last := from
	for now := from; now < to; now += period {
		r.Froze(now, length)
		last = now
	}
	for r.Unsteady(last + rest) {
		rest += step
	}
	return rest
}

func TestHowLongANodeIsUnsteady(t *testing.T) {
	const second, minute = time.Second, time.Minute
	for _, c := range []struct {
		name                  string
		length, period, lasts time.Duration
		least, most           time.Duration
	}{
		{"outages", 2 * second, 10 * second, time.Hour, 0, 0},
		{"three pauses", second, 10 * second, 30 * second, 0, 0},
		{"a pause every two minutes", second, 2 * minute, time.Hour, 0, 0},
		{"hiccups", 10 * ms, 5 * second, time.Hour, 0, 0},
		{"a bad spell", 100 * ms, 300 * ms, 5 * second, 4 * second, 6 * second},
		{"a bad minute", 30 * ms, second, minute, 45 * second, minute},
		{"a bad day", 300 * ms, 20 * second, 24 * time.Hour, longestUnsteady, longestUnsteady},
	} {
		if got := freeze(new(Record), c.length, c.period, time.Hour, time.Hour+c.lasts); got < c.least || got > c.most {
			t.Errorf("%s: unsteady for %v, want %v to %v", c.name, got, c.least, c.most)
		}
	}
}

// On a busy machine, they would keep a node out for minutes after a drill.
func TestHiccupsDoNotProlongARest(t *testing.T) {
	var r Record
	for _, drill := range []time.Duration{0, 30 * time.Second} {
		freeze(&r, 300*ms, time.Second, drill, drill+5*time.Second)
	}
	if got := freeze(&r, 40*ms, 20*time.Second, 40*time.Second, 101*time.Second); got > 16*time.Second {
		t.Errorf("unsteady for %v after the last hiccup", got)
	}
	if got := freeze(&r, 70*ms, time.Hour, 2*time.Minute, time.Hour); got != 0 {
		t.Errorf("once it is back, a hiccup makes it unsteady for %v", got)
	}
}

func TestASecondSpellCostsMoreAndAHiccupNothing(t *testing.T) {
	var r Record
	spell := func(at time.Duration) time.Duration { return freeze(&r, 100*ms, 300*ms, at, at+5*time.Second) }
	spell(0)
	if got := freeze(&r, 20*ms, time.Hour, time.Minute, time.Hour); got != 0 {
		t.Errorf("after a hiccup, unsteady for %v", got)
	}
	if got := spell(2 * time.Minute); got < time.Minute {
		t.Errorf("after a second spell, unsteady for only %v", got)
	}
	if got := spell(time.Hour); got > 10*time.Second {
		t.Errorf("after a good hour, a spell makes it unsteady for %v", got)
	}
}
