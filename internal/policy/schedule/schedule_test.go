package schedule

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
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
		"no bound":             {Conditions{}, nil, 320 * ms, 200 * ms},
		"a useless bound":      {Conditions{Bound: 220 * ms}, nil, 320 * ms, 200 * ms},
		"within the allowance": {Conditions{Bound: ms}, nil, 370 * ms, ms},
		"with lateness":        {Conditions{Bound: ms, Lateness: 4 * ms}, nil, 374 * ms, ms},
		"the allowance":        {Conditions{Bound: 35 * ms}, nil, 365 * ms, 40 * ms},
		"less lateness":        {Conditions{Bound: 35 * ms, Lateness: 4 * ms}, nil, 359 * ms, 46 * ms},
		"less a handicap":      {Conditions{Bound: 35 * ms, Handicap: 10 * ms}, nil, 355 * ms, 50 * ms},
		"a generous budget":    {Conditions{Bound: ms, Budget: time.Second}, nil, 370 * ms, ms},
		"a budget too small":   {Conditions{Bound: ms, Budget: ms}, nil, 320 * ms, 51 * ms},
		"only near writes":     {Conditions{Bound: ms}, func(s []Site) { s[1].Writes = false }, 320 * ms, ms},
		"far's clock is slow":  {Conditions{Bound: 50 * ms}, func(s []Site) { s[1].Ahead = -50 * ms }, 355 * ms, 115 * ms},
		"and keys are hot":     {Conditions{Bound: 50 * ms, Contended: true}, func(s []Site) { s[1].Ahead = -50 * ms }, 375 * ms, 95 * ms},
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

func TestLatenessFollowsTheLatestResponderAndNotAStall(t *testing.T) {
	var l Lateness
	var now awake.Time
	var slot wire.Slot
	survey := func(count int, needed, want time.Duration) {
		t.Helper()
		for range count {
			now = now.Add(200 * ms)
			slot++
			margin := l.Estimate(now)
			l.Stamped(now, slot, margin)
			l.Hear(now, "near", wire.Overrun{Slot: slot, By: -40*ms - margin})
			l.Hear(now, "far", wire.Overrun{Slot: slot, By: needed - margin})
		}
		if got := l.Estimate(now); got != want {
			t.Errorf("after %d surveys that needed %v, the estimate is %v, want %v", count, needed, got, want)
		}
	}
	survey(1, time.Second, firstLateness)
	survey(20, 10*ms, 10*ms)
	survey(2, time.Second, 10*ms)
	survey(20, 10*ms, 10*ms)
	survey(5, 30*ms, 30*ms)
	survey(15, -3*ms, 0)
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
		if here.Recent(awake.Time(time.Second), after, i) != want || here.Recent(awake.Time(meetingMemory), after, i) {
			t.Errorf("range %d: want %v, and false in the end", i, want)
		}
	}
	if told := there.Tell(); told != nil {
		t.Errorf("%q was told twice", told)
	}
}
