package clocktrust

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// The monotonic clock drifts, and the wall clock is set at will after the reading.
func TestIntervalHoldsTrueTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		draw := func(name string, low, high time.Duration) time.Duration {
			return time.Duration(rapid.Int64Range(int64(low), int64(high)).Draw(t, name))
		}
		const then = 1000 * time.Hour
		wall, most := then+draw("wall error", -time.Hour, time.Hour), draw("error", 0, 10*ms)
		ahead := most * draw("end", -1, 1)
		var d daemon
		for _, ago := range []time.Duration{3 * time.Second, 2 * time.Second, 0} {
			d.take(Reading{At: wire.Time{Mono: time.Hour - ago, Wall: wall - ago}, Correction: then + ahead - wall, Error: most})
		}
		age := draw("age", 0, ReadingLife)
		truth := then + age + wire.Drift(age)*draw("drift", -1, 1)
		i := d.interval(wire.Time{Mono: time.Hour + age, Wall: draw("wall", 0, 2*then)})
		if truth < i.Earliest() || truth > i.Latest() {
			t.Fatalf("true time is %v, outside %+v", truth, i)
		}
		if i.Error > most+wire.Drift(age) {
			t.Fatalf("a correction that stands still widened the error to %v", i.Error)
		}
	})
}

// A slew of any rate up to chronyd's default begins just after a reading.
func TestEndsOfTheIntervalAllowForASlew(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		then := wire.Time{Mono: time.Hour, Wall: 1000 * time.Hour}
		var d daemon
		d.take(Reading{At: then})
		age := time.Duration(rapid.Int64Range(0, int64(ReadingLife)).Draw(t, "age"))
		rate := 1 + rapid.Float64Range(-1, 1).Draw(t, "slew")*(1.0/12+500e-6)
		truth := then.Wall + time.Duration(float64(age)/rate)
		now := wire.Time{Mono: then.Mono + age, Wall: then.Wall + age}
		const rounding = 2 * time.Nanosecond
		if earliest := d.earliest(now); earliest > truth+rounding {
			t.Fatalf("true time is %v, before %v", truth, earliest)
		}
		if at := d.ceiling().MayReach(truth); at > now.Mono+rounding {
			t.Fatalf("true time reached %v at %v, before %v", truth, now.Mono, at)
		}
	})
}

func TestFirstCorrectionMayBeSlewed(t *testing.T) {
	var d daemon
	now := wire.Time{Mono: time.Hour, Wall: 1000 * time.Hour}
	d.take(Reading{At: now, Correction: 30 * ms})
	if i := d.interval(now); i.Earliest() > now.Wall || i.Latest() < now.Wall+30*ms {
		t.Errorf("%+v does not hold both the wall clock and its correction", i)
	}
}

func TestPeersWord(t *testing.T) {
	const word = 1000 * time.Hour
	j := New(0, wire.Time{Mono: time.Hour})
	j.Hear(word)
	j.Hear(word - time.Second)
	j.Hear(0)

	j.Read(wire.Time{Mono: time.Hour + 130*ms}) // Slewed by a twelfth, that is 120 ms.
	if passed := j.Passed(); passed > word+120*ms || passed < word+110*ms {
		t.Errorf("the word has grown by %v", passed-word)
	}
	if j.Vouch() != 0 {
		t.Error("a node vouches for what it has only heard")
	}
	j.Read(wire.Time{Mono: time.Hour + time.Second})
	if j.Passed() != 0 {
		t.Error("an old word is still believed")
	}
}
