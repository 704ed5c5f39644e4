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

// Under a leader in use, kestrel's apn and sae. The floor is 265 ms, and the last of them has a spare vote at 150.
func farSites() []Site {
	return []Site{
		{ToLeader: 75 * ms, Received: 75 * ms, HeardPlain: 82 * ms, Spared: 150 * ms, Heard: 190 * ms, Writes: true, Reads: true},
		{ToLeader: 60 * ms, Received: 60 * ms, HeardPlain: 120 * ms, Spared: 132 * ms, Heard: 205 * ms, Writes: true, Reads: true},
	}
}

func TestChooseHorizon(t *testing.T) {
	near := func(s []Site) {
		for i := range s {
			s[i] = Site{ToLeader: 5 * ms, Received: 5 * ms, Spared: 10 * ms, Heard: 10 * ms, Writes: true, Reads: true}
		}
	}
	for name, c := range map[string]struct {
		conditions   Conditions
		change       func(sites []Site)
		horizon      time.Duration
		isWorthwhile bool
	}{
		"a margin that is cheap":  {Conditions{Bound: ms}, nil, 193 * ms, true},
		"whatever the load":       {Conditions{Bound: ms, Lateness: time.Second, CommonLateness: time.Second}, nil, 193 * ms, true},
		"the widest margin":       {Conditions{Bound: ms}, func(s []Site) { s[0].Spared = 100 * ms }, 182 * ms, true},
		"the usual margin":        {Conditions{Bound: ms}, func(s []Site) { s[0].Spared = 190 * ms }, 220 * ms, true},
		"a log on a detour":       {Conditions{Bound: ms}, func(s []Site) { s[0].Received = 180 * ms }, 210 * ms, true},
		"a clock that is ahead":   {Conditions{Bound: 10 * ms}, func(s []Site) { s[0].Ahead = 10 * ms }, 194 * ms, true},
		"a tight budget":          {Conditions{Bound: ms, Budget: 278 * ms}, func(s []Site) { s[0].Spared = 165 * ms }, 190 * ms, true},
		"too tight to begin":      {Conditions{Bound: ms, Budget: 278 * ms}, func(s []Site) { s[0].Spared = 168 * ms }, 190 * ms, false},
		"but not to go on":        {Conditions{Bound: ms, Budget: 278 * ms, Horizon: 190 * ms}, func(s []Site) { s[0].Spared = 168 * ms }, 190 * ms, true},
		"a budget too small":      {Conditions{Bound: ms, Budget: 275 * ms}, func(s []Site) { s[0].Spared = 190 * ms }, 210 * ms, false},
		"no bound":                {Conditions{}, nil, 194 * ms, false},
		"a wide bound":            {Conditions{Bound: 50 * ms}, nil, 170 * ms, false},
		"nodes that are too near": {Conditions{Bound: ms, Budget: time.Second}, near, 30 * ms, false},
	} {
		sites := farSites()
		if c.change != nil {
			c.change(sites)
		}
		if horizon, isWorthwhile := ChooseHorizon(sites, c.conditions); horizon != c.horizon || isWorthwhile != c.isWorthwhile {
			t.Errorf("%s: got %v, %v; want %v, %v", name, horizon, isWorthwhile, c.horizon, c.isWorthwhile)
		}
	}
}

func TestStopTimesUnderHorizons(t *testing.T) {
	for name, c := range map[string]struct {
		conditions   Conditions
		change       func(sites []Site)
		delay, write time.Duration
	}{
		"no receipt is awaited":    {Conditions{Horizon: 180 * ms}, nil, 180 * ms, 265 * ms},
		"a plain holder's is":      {Conditions{Horizon: 180 * ms}, func(s []Site) { s[1].HeardPlain = s[1].Heard }, 204 * ms, 280 * ms},
		"beyond the receipts":      {Conditions{Horizon: 220 * ms}, nil, 220 * ms, 296 * ms},
		"beyond the allowance":     {Conditions{Horizon: 300 * ms}, nil, 300 * ms, 376 * ms},
		"but not beyond a budget":  {Conditions{Horizon: 300 * ms, Budget: 300 * ms}, nil, 224 * ms, 300 * ms},
		"one late responder":       {Conditions{Horizon: 189 * ms, Lateness: 150 * ms}, nil, 256 * ms, 332 * ms},
		"lateness that all suffer": {Conditions{Horizon: 189 * ms, Lateness: 150 * ms, CommonLateness: 100 * ms}, nil, 339 * ms, 415 * ms},
	} {
		sites := farSites()
		if c.change != nil {
			c.change(sites)
		}
		c.conditions.Bound = ms
		if p := Make(sites, c.conditions); p.Delay != c.delay || p.Write != c.write {
			t.Errorf("%s: the delay is %v and writes take %v, want %v and %v", name, p.Delay, p.Write, c.delay, c.write)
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
