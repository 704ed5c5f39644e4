package clock

import (
	"testing"
	"time"
)

// machine is a system whose clocks move only when told to.
type machine struct {
	awake, asleep, stepped time.Duration
	calls                  int
}

func (m *machine) wall() time.Duration { return 1000*time.Hour + m.awake + m.asleep + m.stepped }

func (m *machine) clock(skew Skew) *Clock {
	return newClock(skew, source{
		now:  func() (awake, wall time.Duration) { return m.awake, m.wall() },
		boot: func() time.Duration { m.calls++; return time.Minute + m.awake + m.asleep },
	})
}

func TestMonoCountsSuspendAndIgnoresSteps(t *testing.T) {
	var m machine
	c := m.clock(Skew{})
	for _, step := range []struct {
		awake, asleep, stepped time.Duration
		calls                  int
	}{
		{awake: time.Second},
		{asleep: time.Minute, calls: 1},
		{awake: time.Second},
		{stepped: -time.Hour, calls: 1},
		{asleep: time.Second, stepped: -time.Hour, calls: 1},
		{stepped: 3 * time.Hour, calls: 1},
	} {
		m = machine{m.awake + step.awake, m.asleep + step.asleep, m.stepped + step.stepped, 0}
		now := c.Now()
		if now.Mono != origin+m.awake+m.asleep || now.Wall != m.wall() || m.calls != step.calls {
			t.Fatalf("after %+v: read %+v on %+v", step, now, m)
		}
	}
}

func TestShortSuspendsAddUp(t *testing.T) {
	var m machine
	c := m.clock(Skew{})
	for range 100 {
		m.asleep += tolerance / 3
		if missed := origin + m.asleep - c.Now().Mono; missed > tolerance {
			t.Fatalf("missed %v of %v", missed, m.asleep)
		}
	}
}

func TestSkew(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct {
		skew              Skew
		after, mono, wall time.Duration // the last two are errors
	}{
		{Skew{Offset: 10 * ms, DriftPPM: 200}, 10 * time.Second, 2 * ms, 12 * ms},
		{Skew{Offset: 10 * ms, DriftPPM: 200}, 1000 * time.Second, 200 * ms, 25 * ms},
		{Skew{Offset: 10 * ms, DriftPPM: -200}, 1000 * time.Second, -200 * ms, -25 * ms},
		{Skew{Offset: -time.Hour, DriftPPM: -200}, 1000 * time.Second, -200 * ms, -time.Hour},
	} {
		var m machine
		c := m.clock(test.skew)
		m.awake = test.after
		now := c.Now()
		mono, wall := now.Mono-origin-test.after, now.Wall-m.wall()
		if mono.Round(time.Microsecond) != test.mono || wall.Round(time.Microsecond) != test.wall {
			t.Errorf("%+v: Mono is off by %v and Wall by %v", test, mono, wall)
		}
	}
}

func TestRealClockAdvances(t *testing.T) {
	c := New(Skew{})
	before := c.Now()
	time.Sleep(time.Millisecond)
	if after := c.Now(); before.Mono <= 0 || after.Mono-before.Mono < time.Millisecond {
		t.Fatalf("read %+v and then %+v", before, after)
	}
}

func BenchmarkNow(b *testing.B) {
	c := New(Skew{})
	for b.Loop() {
		c.Now()
	}
}

func BenchmarkSystemCall(b *testing.B) {
	for b.Loop() {
		bootTime()
		time.Now()
	}
}
