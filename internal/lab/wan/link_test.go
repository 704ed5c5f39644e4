package wan

import (
	"math"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/geo"
	"github.com/perchdb/perch/internal/sys/config"
)

// testLinks joins a-1 and a-2, in one region, and b-1, 65 ms away.
func testLinks(t *testing.T, edit func(*Conditions)) map[Route]*link {
	g, err := geo.Load("kestrel")
	must(t, err)
	nodes := []config.Node{{Name: "a-1", Region: "use"}, {Name: "a-2", Region: "use"}, {Name: "b-1", Region: "usw"}}
	n := &Network{links: newLinks(nodes, g)}
	n.Change(n.BetweenRegions, edit)
	return n.links
}

const gap = 100 * time.Microsecond

// offer sends full packets over a link on made-up time, one in every gap.
func offer(l *link, start time.Time, count int) []fate {
	fates := make([]fate, count)
	for i := range fates {
		fates[i] = l.admit(start.Add(time.Duration(i)*gap), MaxPacket, true)
	}
	return fates
}

// losses returns the fraction of the packets that were lost, and the mean length of a run of them.
func losses(fates []fate) (fraction float64, meanRun time.Duration) {
	lost, runs := 0, 0
	for i, f := range fates {
		if f.copies == 0 {
			lost++
			if i == 0 || fates[i-1].copies > 0 {
				runs++
			}
		}
	}
	return float64(lost) / float64(len(fates)), time.Duration(lost) * gap / time.Duration(max(runs, 1))
}

// Where chance decides, a tenth is at least seven standard deviations.
func expectAbout[T ~int64 | ~float64](t *testing.T, what string, got, want T) {
	t.Helper()
	if math.Abs(float64(got-want)) > float64(want)/10 {
		t.Errorf("%s is %v, want about %v", what, got, want)
	}
}

func TestEachKindOfLossHasItsShareAndItsLength(t *testing.T) {
	for name, tc := range map[string]struct {
		edit     func(*Conditions)
		fraction float64
		run      time.Duration
	}{
		"none":     {func(*Conditions) {}, 0, 0},
		"random":   {func(c *Conditions) { c.Loss = 0.01 }, 0.01, gap},
		"bursts":   {func(c *Conditions) { c.Bursts = 0.1 }, 0.1, MeanBurst},
		"blackout": {func(c *Conditions) { c.Blackout = Recurrence{50 * time.Millisecond, 5 * time.Second} }, 0.01, 50 * time.Millisecond},
	} {
		fraction, run := losses(offer(testLinks(t, tc.edit)[Route{"a-1", "b-1"}], time.Now(), 2_000_000))
		expectAbout(t, name+": the fraction lost", fraction, tc.fraction)
		expectAbout(t, name+": a run of losses", run, tc.run)
	}
}

func TestBlackoutStrikesAllLinksBetweenTwoRegionsAtOnce(t *testing.T) {
	links := testLinks(t, func(c *Conditions) { c.Blackout = Recurrence{10 * time.Millisecond, 100 * time.Millisecond} })
	start := time.Now()
	out := offer(links[Route{"a-1", "b-1"}], start, 2000)
	back := offer(links[Route{"b-1", "a-2"}], start, 2000)
	for i := range out {
		if out[i].copies != back[i].copies {
			t.Fatalf("packet %d was lost on only one of two links", i)
		}
	}
	if fraction, _ := losses(offer(links[Route{"a-1", "a-2"}], start, 2000)); fraction > 0 {
		t.Error("packets were lost within a region")
	}
}

func TestRoughLinksAreAsTheirGeographySays(t *testing.T) {
	g, err := geo.Load("rough")
	must(t, err)
	start := time.Now()
	fates := offer(newLink(g, "use", "usw", new(trunk)), start, 2_000_000)
	var late float64
	for i, f := range fates {
		if f.copies > 0 && f.due.Sub(start)-time.Duration(i)*gap >= g.RoundTrip("use", "usw")/2+30*time.Millisecond {
			late++
		}
	}
	lost, _ := losses(fates)
	late /= float64(len(fates))
	if math.Abs(lost-0.001) > 0.0002 || math.Abs(late-0.002) > 0.0003 { // nine standard deviations
		t.Errorf("%.5f were lost, and %.5f were 30 ms late", lost, late)
	}
	if c := newLink(g, "use", "use", new(trunk)).Load(); c.Conditions != (Conditions{Scale: 1}) {
		t.Errorf("within a region: %+v", c.Conditions)
	}
}

func TestOnlyReorderingReorders(t *testing.T) {
	l := testLinks(t, func(c *Conditions) { c.Reorder, c.ReorderBy, c.Duplicate = 0.1, 10*time.Millisecond, 0.2 })[Route{"a-1", "b-1"}]
	c := l.Load()
	start := time.Now()
	var last time.Time
	var held, copies float64
	const count = 100_000
	for i, f := range offer(l, start, count) {
		copies += float64(f.copies)
		if f.overtaken {
			held++
			f.due = f.due.Add(-c.ReorderBy)
		}
		trip := f.due.Sub(start) - time.Duration(i)*gap
		if !f.due.After(last) || trip < c.Distance || trip > c.Distance+c.Jitter {
			t.Fatalf("packet %d takes %v, and is due %v after the one before", i, trip, f.due.Sub(last))
		}
		last = f.due
	}
	expectAbout(t, "the fraction held", held/count, 0.1)
	expectAbout(t, "the fraction doubled", copies/count-1, 0.2)
}

func TestRegionSharesANarrowLinkAndItsQueue(t *testing.T) {
	const queue = 20 * time.Millisecond
	links := testLinks(t, func(c *Conditions) { c.Rate, c.Queue, c.Jitter = 12e6, queue, 0 }) // a packet a millisecond
	senders := []*link{links[Route{"a-1", "b-1"}], links[Route{"a-2", "b-1"}]}
	start := time.Now()
	var passed float64
	var longest time.Duration
	for i := range 10_000 {
		now := start.Add(time.Duration(i) * gap)
		l := senders[i/7%2]
		if f := l.admit(now, MaxPacket, true); f.copies > 0 {
			passed++
			longest = max(longest, f.due.Sub(now)-l.Load().Distance)
		}
	}
	expectAbout(t, "the packets that passed in a second", passed, 1000)
	expectAbout(t, "the longest wait", longest, queue)
}

func TestLatenessIsAPercentileOfTheInterval(t *testing.T) {
	var n Network
	n.lateness.add(time.Hour)
	before := n.Traffic()
	for range 99 {
		n.lateness.add(lateStep / 2)
	}
	n.lateness.add(time.Millisecond)
	traffic := n.Traffic().Since(before)
	if median, worst := traffic.Lateness(0.5), traffic.Lateness(1); median != lateStep || worst != time.Millisecond+lateStep {
		t.Errorf("the median is %v and the worst %v", median, worst)
	}
}
