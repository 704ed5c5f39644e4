package schedule

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const ms = time.Millisecond

// near hears last, at 260 ms. far hears sooner, but is 110 ms from the leader. So the floor is 320 ms.
func twoSites() []Site {
	return []Site{
		{ToLeader: 60 * ms, Received: 60 * ms, Heard: 260 * ms, Writes: true, Reads: true},
		{ToLeader: 110 * ms, Received: 110 * ms, Heard: 210 * ms, Writes: true, Reads: true},
	}
}

func TestTheDial(t *testing.T) {
	for name, c := range map[string]struct {
		conditions  Conditions
		change      func(sites []Site)
		write, wait time.Duration
	}{
		"no bound":            {Conditions{}, nil, 320 * ms, 200 * ms},
		"a useless bound":     {Conditions{Bound: 220 * ms}, nil, 320 * ms, 200 * ms},
		"the allowance":       {Conditions{Bound: ms}, nil, 355 * ms, 16 * ms},
		"less lateness":       {Conditions{Bound: ms, Lateness: 4 * ms}, nil, 349 * ms, 22 * ms},
		"less a handicap":     {Conditions{Bound: ms, Handicap: 10 * ms}, nil, 345 * ms, 26 * ms},
		"a generous budget":   {Conditions{Bound: ms, Budget: time.Second}, nil, 370 * ms, ms},
		"a budget too small":  {Conditions{Bound: ms, Budget: ms}, nil, 320 * ms, 51 * ms},
		"only near writes":    {Conditions{Bound: ms}, func(s []Site) { s[1].Writes = false }, 320 * ms, ms},
		"far's clock is slow": {Conditions{Bound: 50 * ms}, func(s []Site) { s[1].Ahead = -50 * ms }, 355 * ms, 115 * ms},
		"and keys are hot":    {Conditions{Bound: 50 * ms, Contended: true}, func(s []Site) { s[1].Ahead = -50 * ms }, 375 * ms, 95 * ms},
	} {
		sites := twoSites()
		if c.change != nil {
			c.change(sites)
		}
		if p := Make(sites, c.conditions); p.Write != c.write || p.Wait != c.wait {
			t.Errorf("%s: writes take %v and reads wait %v, want %v and %v", name, p.Write, p.Wait, c.write, c.wait)
		}
	}
}

func TestLatenessFollowsTheSlowReportsAndNotAStall(t *testing.T) {
	var l Lateness
	for i := range 20_000 {
		l.Observe(time.Duration(i*37%100) * 100 * time.Microsecond)
	}
	l.Observe(time.Second)
	if got := l.Estimate(); got < 9*ms || got > 11*ms {
		t.Errorf("reports are up to 10 ms late, and the estimate is %v", got)
	}
}

func TestMeetingsFollowTheRosterAndFade(t *testing.T) {
	view := func(starts ...string) *roster.View {
		var ranges []wire.Range
		for _, start := range starts {
			ranges = append(ranges, wire.Range{Start: start})
		}
		return roster.New(1, nil, ranges)
	}
	before, after := view("", "m"), view("", "c", "m", "x")
	var there, here Meetings
	there.Note(before, [][]byte{[]byte("player")})
	here.Hear(0, before, there.Tell())
	for i, want := range []bool{false, false, true, true} {
		if here.Recent(time.Second, after, i) != want || here.Recent(meetingMemory, after, i) {
			t.Errorf("range %d: want %v, and false in the end", i, want)
		}
	}
	if told := there.Tell(); told != nil {
		t.Errorf("%q was told twice", told)
	}
}
