package kv

import (
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/calendar"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A cutCase has a limit of 100 ms. Each of its steps is a Span, or the dates of one batch of writes.
type cutCase struct {
	steps    []any
	from, to uint64
}

type dates []time.Duration

func (c cutCase) check(t *testing.T, name string) {
	n := newNode(t)
	l := NewLimited(n.Machine, Limit{Time: time.UnixMilli(100)})
	l.Enter(Span{IsSkewKnown: true})
	for _, step := range c.steps {
		if span, ok := step.(Span); ok {
			l.Enter(span)
			continue
		}
		var commands [][]byte
		for _, date := range step.(dates) {
			command, err := Encode(words("INCR n"), 0, wire.Time{Wall: date * time.Millisecond})
			if err != nil {
				t.Fatal(err)
			}
			commands = append(commands, Owner(0).Meter(command))
		}
		n.applyLimited(l, commands...)
	}
	if from, to := l.Choices(l.Position()); from != c.from || to != c.to {
		t.Errorf("%s: got positions %d to %d, want %d to %d", name, from, to, c.from, c.to)
	}
}

func TestAWriteWithNoDateNeverPassesATimeLimitUnnoticed(t *testing.T) {
	for name, c := range map[string]cutCase{
		"in a later span":        {[]any{dates{90}, Span{AcknowledgedFrom: time.UnixMilli(110), IsSkewKnown: true}, dates{0}}, 1, 1},
		"just before a late one": {[]any{dates{90, 0, 110}}, 1, 2},
		"in an earlier span":     {[]any{Span{SentBy: time.UnixMilli(95), IsSkewKnown: true}, dates{90, 0}, Span{IsSkewKnown: true}, dates{110}}, 2, 2},
		"before a delayed write": {[]any{dates{90, 0, 95, 101}}, 1, 3},
		"before a slow barrier":  {[]any{Span{SentBy: time.UnixMilli(120), IsSkewKnown: true}, dates{90, 0}, Span{AcknowledgedFrom: time.UnixMilli(95), IsSkewKnown: true}, dates{130}}, 1, 2},
	} {
		c.check(t, name)
	}
}

func TestASkewedClockNeverMovesAWriteAcrossATimeLimitUnnoticed(t *testing.T) {
	skewed := func(ahead, behind time.Duration) Span {
		return Span{Skew: calendar.Skew{Ahead: ahead * time.Millisecond, Behind: behind * time.Millisecond}, IsSkewKnown: true}
	}
	for name, c := range map[string]cutCase{
		"true clocks":                    {[]any{skewed(0, 0), dates{90, 100, 101, 99}}, 2, 2},
		"a fast clock":                   {[]any{skewed(40, 0), dates{90, 135, 99, 141}}, 1, 3},
		"a fast clock, and nothing more": {[]any{skewed(40, 0), dates{90, 135}}, 1, 2},
		"a slow clock":                   {[]any{skewed(0, 40), dates{50, 70, 141}}, 1, 2},
		"no write is near":               {[]any{skewed(40, 40), dates{50, 150}}, 1, 1},
		"unmeasured, in one batch":       {[]any{dates{90}, Span{}, dates{135, 99, 141}}, 1, 4},
		"unmeasured, in the next span":   {[]any{dates{90}, Span{}, dates{135}, Span{}, dates{136, 99, 2101}}, 1, 4},
		"unmeasured, and perhaps slow":   {[]any{dates{90}, Span{}, dates{10}}, 1, 2},
		"unmeasured, and late":           {[]any{dates{90}, Span{}, dates{600}}, 1, 2},
	} {
		c.check(t, name)
	}
}

func TestAWriteThatMayBeDatedEarlyNeverPassesATimeLimitUnnoticed(t *testing.T) {
	for command, sure := range map[string]uint64{"SET k v PXAT 120": 0, "SET k v PXAT 9000": 1} {
		n := newNode(t)
		l := NewLimited(n.Machine, Limit{Time: time.UnixMilli(100)})
		l.Enter(Span{Skew: calendar.Skew{Ahead: 40 * time.Millisecond}, IsSkewKnown: true})
		encoded, err := Encode(words(command), 0, wire.Time{Wall: 90 * time.Millisecond})
		if err != nil {
			t.Fatal(err)
		}
		n.applyLimited(l, Owner(0).Meter(encoded))
		if from, to := l.Choices(l.Position()); from != sure || to != 1 {
			t.Errorf("%s: got positions %d to %d", command, from, to)
		}
	}
}

func TestASlowClockMayHaveDatedTheLastWriteOfAnUndatedBackup(t *testing.T) {
	for limit, sure := range map[int64]uint64{1200: 0, 1300: 1} {
		n := newNode(t)
		command, err := Encode(words("INCR n"), 0, wire.Time{Wall: time.Second})
		if err != nil {
			t.Fatal(err)
		}
		n.applyLimited(NewLimited(n.Machine, Limit{}), Owner(0).Meter(command))
		l := NewLimited(n.Machine, Limit{Time: time.UnixMilli(limit)})
		mayBeEarly := l.CheckStart(n.state)
		if from, to := l.Choices(l.Position()); !mayBeEarly || from != sure || to != 1 {
			t.Errorf("at %d ms: got positions %d to %d", limit, from, to)
		}
	}
}

func TestNoNumberOfLaterWritesHidesADoubtInAnUndatedBackup(t *testing.T) {
	const limit, many = 10 * time.Hour, 10_500
	for name, c := range map[string]struct {
		second, rest time.Duration // The first write is early.
		sure         uint64
	}{
		"all undated":             {0, 0, 1},
		"all close":               {limit - time.Millisecond, limit - time.Millisecond, 1},
		"undated, and then early": {0, limit - time.Second, 1},
		"late, and then delayed":  {limit + time.Second, limit - time.Second, 1},
		"misdated, long ago":      {limit + time.Second, time.Hour, 2 + many},
	} {
		n := newNode(t)
		incr := func(date time.Duration) []byte {
			command, err := Encode(words("INCR n"), 0, wire.Time{Wall: date})
			if err != nil {
				t.Fatal(err)
			}
			return Owner(0).Meter(command)
		}
		writer := NewLimited(n.Machine, Limit{})
		n.applyLimited(writer, incr(time.Hour), incr(c.second))
		for range many / 100 {
			n.applyLimited(writer, slices.Repeat([][]byte{incr(c.rest)}, 100)...)
		}
		l := NewLimited(n.Machine, Limit{Time: time.UnixMilli(limit.Milliseconds())})
		mayBeEarly := l.CheckStart(n.state)
		if from, to := l.Choices(l.Position()); !mayBeEarly || from != c.sure || to != 2+many {
			t.Errorf("%s: got %v, and positions %d to %d", name, mayBeEarly, from, to)
		}
	}
}

func TestADoubtThatReachesTheTrimmedWritesCoversThem(t *testing.T) {
	for date, sure := range map[time.Duration]uint64{0: 0, time.Second: 3} {
		n := newNode(t)
		command, err := Encode(words("INCR n"), 0, wire.Time{Wall: date})
		if err != nil {
			t.Fatal(err)
		}
		n.applyLimited(NewLimited(n.Machine, Limit{}), slices.Repeat([][]byte{Owner(0).Meter(command)}, 3)...)
		n.stream.first = 3
		l := NewLimited(n.Machine, Limit{Time: time.UnixMilli(5000)})
		l.CheckStart(n.state)
		if from, to := l.Choices(l.Position()); from != sure || to != 3 {
			t.Errorf("dated %v: got positions %d to %d", date, from, to)
		}
	}
}

// statedCut runs writes of which the second is off by so much, and says so. The limit is at 100 ms.
func statedCut(t *testing.T, isRaisedAtStart bool, date, off time.Duration) (from, to uint64) {
	n := newNode(t)
	raise := func() { n.scripts.level.Store(uint32(version.StatedSkew)) }
	if isRaisedAtStart {
		raise()
	}
	l := NewLimited(n.Machine, Limit{Time: time.UnixMilli(100)})
	raise()
	l.Enter(Span{}) // Nobody has measured the skew.
	for i, date := range []time.Duration{20, date, 400} {
		now := wire.Time{Mono: time.Millisecond, Wall: date * time.Millisecond}
		dating := calendar.Dating{TimeOfDay: calendar.TimeOfDay{Calendar: calendar.Calendar(now.Wall - now.Mono)}}
		if i == 1 {
			dating.Calendar -= calendar.Calendar(off * time.Millisecond)
		}
		command, err := Encode(words("INCR n"), 0, now)
		if err != nil {
			t.Fatal(err)
		}
		n.applyLimited(l, Owner(0).Meter(n.WithSkew(command, now, &dating, now)))
	}
	return l.Choices(l.Position())
}

func TestOnlyAWriteThatStatesASkewPutsATimeLimitInDoubt(t *testing.T) {
	for name, c := range map[string]struct {
		isRaisedAtStart bool
		date, off       time.Duration
		from, to        uint64
	}{
		"right, and before":     {true, 99, 0, 2, 2},
		"right, and after":      {true, 101, 0, 1, 1},
		"perhaps before":        {true, 130, 40, 1, 2},
		"perhaps after":         {true, 70, -40, 1, 2},
		"late, but after":       {true, 150, 40, 1, 1},
		"early, but before":     {true, 50, -40, 2, 2},
		"just after an upgrade": {false, 130, 0, 0, 3},
	} {
		if from, to := statedCut(t, c.isRaisedAtStart, c.date, c.off); from != c.from || to != c.to {
			t.Errorf("%s: got positions %d to %d, want %d to %d", name, from, to, c.from, c.to)
		}
	}
}

func TestNoWriteStatesASkewThatAnOlderBuildCouldNotRead(t *testing.T) {
	n, now := newNode(t), wire.Time{Mono: time.Millisecond, Wall: time.Second}
	n.scripts.level.Store(uint32(version.Timed))
	if command := n.WithSkew(encode(t, "INCR n"), now, &calendar.Dating{}, now); command[0] == formSkewed {
		t.Error("it states one")
	}
}
