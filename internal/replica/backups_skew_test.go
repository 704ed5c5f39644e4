package replica

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/protocol/calendar"
	"github.com/perchdb/perch/internal/protocol/wire"
)

type notedSkew struct{ calendar.Skew }

func (*notedSkew) MayHaveLocation() bool { return true }

func (*notedSkew) KeptLog() (wire.Slot, wire.Tag, bool) { return 0, 0, true }

func (n *notedSkew) NoteSkew(_ time.Duration, skew calendar.Skew) { n.Skew = n.Union(skew) }

func trueTimeAfter(d time.Duration) wire.Time {
	return wire.Time{Mono: time.Hour + d, Wall: 1000*time.Hour + d}
}

// skewAfterSilence returns what a node tells the backups when it has not heard a member for so long.
func skewAfterSilence(length time.Duration, isVoter bool) calendar.Skew {
	var noted notedSkew
	start, now := trueTimeAfter(0), trueTimeAfter(length)
	r := among(wire.Member{Node: "p", Voter: isVoter})
	p := r.peers.Get("p")
	hearFrom(r, p)
	if isVoter {
		p.Link.Observe(start, 0, start.Wall)
	}
	r.now, r.awake = now, r.awake.Add(length)
	r.peers.FindSilent(r.awake)
	r.cfg.Backups = &noted
	r.dating.Calendar = calendar.Calendar(now.Wall - now.Mono)
	r.dating.SureUntil = now.Mono + time.Second
	r.measureSkew()
	return noted.Skew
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
		var noted notedSkew
		r := among(wire.Member{Node: "p", Voter: true}, wire.Member{Node: "q", Voter: true})
		r.now = now
		r.cfg.Backups = &noted
		var links []*calendar.Link
		for _, p := range r.peers.Others() {
			hearFrom(r, p)
			p.Link.Observe(start, 0, start.Wall)
			links = append(links, &p.Link)
		}
		r.dating.TimeOfDay, _ = calendar.NewCalendar(now, links, true, 0)
		r.dating.SureUntil = now.Mono + time.Second
		r.measureSkew()
		if late := r.dating.NotTooEarly(now).Wall - now.Wall; late <= 0 || noted.Ahead < late {
			t.Errorf("after %v it dates writes %v late, and the skew is %+v", pause, late, noted.Skew)
		}
	}
}

// The voter never returns, so it dates nothing.
func TestAStoppedVoterAddsNoSkew(t *testing.T) {
	knownbug.Shows(t, "stopped-voter-refuses-restores-to-a-time", "all dates are right", func(t *testing.T) {
		if skew := skewAfterSilence(9*time.Second, true); skew.Ahead != 0 {
			t.Errorf("all dates are right, but the skew is %+v", skew)
		}
	})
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
		var noted notedSkew
		var members []wire.Member
		for i := range c.others {
			members = append(members, wire.Member{Node: wire.NodeID('a' + rune(i)), Voter: true})
		}
		r := among(members...)
		r.now = now
		r.cfg.Backups = &noted
		var links []*calendar.Link
		for i, p := range r.peers.Others() {
			if offset := c.others[i]; offset != down {
				hearFrom(r, p)
				p.Link.Observe(now, 0, truth.Wall+offset)
			}
			links = append(links, &p.Link)
		}
		r.dating.TimeOfDay, _ = calendar.NewCalendar(now, links, true, 0)
		r.dating.SureUntil = now.Mono + time.Second
		r.measureSkew()
		isNeedless := noted.Behind != 0 || c.want.Ahead == 0 && noted.Ahead != 0
		if noted.Union(c.want) != noted.Skew || c.isSure && isNeedless {
			t.Errorf("%s: the skew is %+v, and dates are off by %+v", name, noted.Skew, c.want)
		}
	}
}
