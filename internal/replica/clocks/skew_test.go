package clocks

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/calendar"
	"github.com/perchdb/perch/internal/protocol/clocktrust"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

// among returns the Clocks of a node that knows of some members, and has yet to hear them.
func among(members ...wire.Member) *Clocks {
	table := peers.New(wire.Peer{Node: "self"}, 0)
	table.SetView(0, roster.New(0, members, roster.Default()))
	return &Clocks{Wall: clocktrust.New(0, trueTimeAfter(0)), peers: table}
}

func hearAtTheStart(c *Clocks, p *peers.Peer) {
	c.peers.Hear(&wire.Message{From: p.Peer, Body: &wire.Report{}}, awake.Start, 0)
}

func trueTimeAfter(d time.Duration) wire.Time {
	return wire.Time{Mono: time.Hour + d, Wall: 1000*time.Hour + d}
}

// skewAfterSilence returns what a node tells the backups when it has not heard a member for so long.
func skewAfterSilence(length time.Duration, isVoter bool) calendar.Skew {
	start, now := trueTimeAfter(0), trueTimeAfter(length)
	known := among(wire.Member{Node: "p", Voter: isVoter})
	p := known.peers.Get("p")
	hearAtTheStart(known, p)
	if isVoter {
		p.Link.Observe(start, 0, start.Wall)
	}
	known.peers.FindSilent(awake.Start.Add(length))
	known.dating.Calendar = calendar.Calendar(now.Wall - now.Mono)
	return known.Skew(now, awake.Start.Add(length))
}

func TestTheSkewCoversTheDatesOfAReaderThatWakes(t *testing.T) {
	const readingAge = 500 * time.Millisecond // when the pause begins
	var link calendar.Link
	read := trueTimeAfter(-readingAge)
	link.Observe(read, 0, read.Wall)
	for pause := time.Second; pause <= 9*time.Second; pause += time.Second {
		now := trueTimeAfter(pause)
		day, _ := calendar.NewCalendar(now, []*calendar.Link{&link}, false, 0)
		late := day.NotTooEarly(now).Wall - now.Wall
		if skew := skewAfterSilence(pause, false); late <= 0 || skew.Ahead < late {
			t.Errorf("after %v it dates writes %v late, and the skew is %+v", pause, late, skew)
		}
	}
	for _, harmless := range []time.Duration{300 * time.Millisecond, time.Minute} {
		if skew := skewAfterSilence(harmless, false); skew.Ahead != 0 {
			t.Errorf("after %v the skew is %+v", harmless, skew)
		}
	}
}

// Its own pause is no silence of its peers.
func TestTheSkewCoversTheDatesOfAKeeperThatWakes(t *testing.T) {
	for pause := 1500 * time.Millisecond; pause <= 9*time.Second; pause += 250 * time.Millisecond {
		start, now := trueTimeAfter(0), trueTimeAfter(pause)
		known := among(wire.Member{Node: "p", Voter: true}, wire.Member{Node: "q", Voter: true})
		var links []*calendar.Link
		for _, p := range known.peers.Others() {
			hearAtTheStart(known, p)
			p.Link.Observe(start, 0, start.Wall)
			links = append(links, &p.Link)
		}
		known.dating.TimeOfDay, _ = calendar.NewCalendar(now, links, true, 0)
		noted := known.Skew(now, awake.Start)
		if late := known.dating.NotTooEarly(now).Wall - now.Wall; late <= 0 || noted.Ahead < late {
			t.Errorf("after %v it dates writes %v late, and the skew is %+v", pause, late, noted)
		}
	}
}

// datingAmong returns what a node knows, a while after it last read each of the voters. Zero stands for just now.
func datingAmong(own time.Duration, ages, offsets []time.Duration) (*calendar.Dating, wire.Time) {
	var members []wire.Member
	for i := range ages {
		members = append(members, wire.Member{Node: wire.NodeID('a' + rune(i)), Voter: true})
	}
	known := among(append(members, wire.Member{Node: "self", Voter: true})...)
	now := trueTimeAfter(0)
	now.Wall += own
	for i, p := range known.peers.Others() {
		if then := trueTimeAfter(-ages[i]); ages[i] < time.Minute {
			hearAtTheStart(known, p)
			p.Link.Observe(wire.Time{Mono: then.Mono, Wall: then.Wall + own}, 0, then.Wall+offsets[i])
		}
	}
	known.dating.TimeOfDay, _ = calendar.NewCalendar(now, known.linksToVoters(), true, 0)
	known.weighDating(now)
	return &known.dating, now
}

func TestAWriteStatesHowFarItsDateMayBeOffAndNoMore(t *testing.T) {
	const milli, down = time.Millisecond, time.Hour
	for name, c := range map[string]struct {
		own           time.Duration
		ages, offsets []time.Duration
		isOff         bool
	}{
		"a voter has just stopped":    {0, []time.Duration{0, 9 * time.Second}, []time.Duration{0, 0}, false},
		"a voter is down":             {0, []time.Duration{0, down}, []time.Duration{0, 0}, false},
		"another clock is fast":       {0, []time.Duration{0, 0}, []time.Duration{200 * milli, 0}, false},
		"it wakes":                    {0, []time.Duration{6 * time.Second, 6 * time.Second}, []time.Duration{0, 0}, true},
		"it is fast":                  {80 * milli, []time.Duration{time.Second, time.Second}, []time.Duration{0, 0}, true},
		"it is slow":                  {-80 * milli, []time.Duration{time.Second, time.Second}, []time.Duration{0, 0}, true},
		"it is fast, and one is down": {200 * milli, []time.Duration{0, down}, []time.Duration{0, 0}, true},
		"it is slow, and one is down": {-200 * milli, []time.Duration{0, down}, []time.Duration{0, 0}, true},
	} {
		dating, now := datingAmong(c.own, c.ages, c.offsets)
		for _, date := range []wire.Time{dating.NotTooEarly(now), dating.NotTooLate(now)} {
			off, skew := date.Wall-trueTimeAfter(0).Wall, dating.SkewOfDate(date, now)
			if off > skew.Ahead+milli || -off > skew.Behind+milli || !c.isOff && skew != (calendar.Skew{}) {
				t.Errorf("%s: a date that is off by %v states %+v", name, off, skew)
			}
		}
	}
}

// Of two clocks that differ, either may be the one that agrees with those of the voters that are down.
func TestTheSkewCoversTheKeepersOwnClockWhileVotersAreDown(t *testing.T) {
	const milli, down = time.Millisecond, time.Duration(-1)
	for name, c := range map[string]struct {
		own    time.Duration // ahead of the truth
		others []time.Duration
		want   calendar.Skew // at least
		isSure bool          // there is none on a side where none is wanted
	}{
		"fast":              {200 * milli, []time.Duration{0, down}, calendar.Skew{Ahead: 200 * milli}, false},
		"slow":              {-200 * milli, []time.Duration{0, down}, calendar.Skew{Behind: 200 * milli}, false},
		"two of five wrong": {200 * milli, []time.Duration{100 * milli, 0, down, down}, calendar.Skew{Ahead: 200 * milli}, false},
		"two voters":        {200 * milli, []time.Duration{0}, calendar.Skew{Ahead: 200 * milli}, false},
		"none down":         {200 * milli, []time.Duration{0, 0}, calendar.Skew{Ahead: 200 * milli}, true},
		"none wrong":        {0, []time.Duration{0, down}, calendar.Skew{}, true},
	} {
		truth := trueTimeAfter(0)
		now := wire.Time{Mono: truth.Mono, Wall: truth.Wall + c.own}
		var members []wire.Member
		for i := range c.others {
			members = append(members, wire.Member{Node: wire.NodeID('a' + rune(i)), Voter: true})
		}
		known := among(members...)
		var links []*calendar.Link
		for i, p := range known.peers.Others() {
			if offset := c.others[i]; offset != down {
				hearAtTheStart(known, p)
				p.Link.Observe(now, 0, truth.Wall+offset)
			}
			links = append(links, &p.Link)
		}
		known.dating.TimeOfDay, _ = calendar.NewCalendar(now, links, true, 0)
		noted := known.Skew(now, awake.Start)
		isNeedless := noted.Behind != 0 || c.want.Ahead == 0 && noted.Ahead != 0
		if noted.Union(c.want) != noted || c.isSure && isNeedless {
			t.Errorf("%s: the skew is %+v, and dates are off by %+v", name, noted, c.want)
		}
	}
}
