package debt

import (
	"math"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	beat = 50 * time.Millisecond
	mega = 1e6
)

func expectNear(t *testing.T, what string, got, want float64) {
	t.Helper()
	if got != want && math.Abs(got/want-1) > 0.03 {
		t.Errorf("%s is %.0f, and not about %.0f", what, got, want)
	}
}

// A second is what a node does in one: shares of its time, and a weight of clients' writes.
type second struct {
	applier, loop, processors, choreShare float64
	weight                                int
}

func (s second) measure() wire.Capacity {
	var m Meter
	var runs wire.Capacity
	r, part := Reading{Usage: Usage{Cores: 2}}, func(share float64) time.Duration { return time.Duration(share * float64(beat)) }
	for range 100 {
		r.Mono, r.Applier, r.Loop, r.Processors = r.Mono+beat, r.Applier+part(s.applier), r.Loop+part(s.loop), r.Processors+part(s.processors)
		m.NoteApplied(s.weight/int(time.Second/beat), int(1000*(1-s.choreShare)))
		m.NoteApplied(0, int(1000*s.choreShare))
		runs, _ = m.Read(r)
	}
	return runs
}

func TestANodeCarriesWhatItsBusiestPartDoes(t *testing.T) {
	for name, c := range map[string]struct {
		second
		want float64
	}{
		"the applier":          {second{applier: 0.5, loop: 0.2, weight: mega}, 2 * mega * fullUse},
		"the loop":             {second{applier: 0.2, loop: 0.5, weight: mega}, 2 * mega * fullUse},
		"all cores":            {second{applier: 0.4, loop: 0.4, processors: 2, weight: mega}, mega * fullUse},
		"idle":                 {second{applier: 0.1, loop: 0.1, weight: mega}, 0},
		"a flood of reads":     {second{applier: 0.02, loop: 0.02, processors: 2, weight: mega}, 0},
		"chores come first":    {second{applier: 0.46, choreShare: 0.5, weight: mega}, 3 * mega},
		"but leave some share": {second{applier: 0.92, choreShare: 0.9, weight: mega}, 5 * mega},
	} {
		expectNear(t, name, float64(c.measure().Rate), c.want)
	}
}

func TestADiskIsNoLimitOnceItKeepsUp(t *testing.T) {
	var m Meter
	var r Reading
	run := func(d time.Duration, taken, done int64) (saves wire.Capacity) {
		for range d / beat {
			r.Mono, r.DiskTaken = r.Mono+beat, r.DiskTaken+taken/20
			r.DiskDone = min(r.DiskDone+done/20, r.DiskTaken)
			r.DiskIsBehind = r.DiskTaken-r.DiskDone > mega
			m.NoteReceived(int(taken / 20))
			m.NoteApplied(int(taken/20), 1)
			_, saves = m.Read(r)
		}
		return saves
	}
	expectNear(t, "a slow disk's rate", float64(run(3*time.Second, 3*mega, 2*mega).Rate), 2*mega)
	expectNear(t, "its rate once it is mended", float64(run(1500*time.Millisecond, 3*mega, 100*mega).Rate), 0)
	if n := (Node{Pacing: wire.Pacing{Saves: run(diskHang+time.Second, 3*mega, 0)}}); !n.Hangs() {
		t.Errorf("a disk that saves nothing reports %+v", n.Saves)
	}
}

func TestDisksThatAreAllBehindMayUseTheirBacklogs(t *testing.T) {
	for areBusy, want := range map[bool]float64{false: 2 * mega, true: 12 * mega} {
		var m Meter
		var saves wire.Capacity
		r := Reading{Usage: Usage{DiskIsBehind: true, DiskRoom: 10 * mega}, DisksAreBusy: areBusy}
		for range 20 {
			r.Mono, r.DiskTaken, r.DiskDone = r.Mono+beat, r.DiskTaken+3*mega/20, r.DiskDone+2*mega/20
			m.NoteReceived(3 * mega / 20)
			m.NoteApplied(3*mega/20, 1)
			_, saves = m.Read(r)
		}
		expectNear(t, "the rate", float64(saves.Rate), want)
	}
}

// isLiftedAfter has a queue grow under a new load, and then fall by so much in each interval.
func isLiftedAfter(t *testing.T, longest, fall time.Duration) bool {
	t.Helper()
	var p Path
	now, queue := awake.Start, time.Duration(0)
	review := func() {
		now = now.Add(interval)
		p.NoteChosen(time.Second/10 + queue)
		p.NoteReceived(mega)
		p.Review(now, true)
	}
	for review(); queue < longest; review() {
		queue += longest / 12
	}
	if p.Allows(now) == Unlimited {
		t.Fatal("a queue that grows has set no limit")
	}
	for ; queue > 0; review() {
		queue -= fall
	}
	return p.Allows(now) == Unlimited
}

func TestALimitIsLiftedIfItsQueueGoesAtOnce(t *testing.T) {
	const longest = 180 * time.Millisecond
	if !isLiftedAfter(t, longest, longest) || isLiftedAfter(t, longest, longest/9) {
		t.Error("the limit must be lifted if the queue goes at once, and not if the pace drains it")
	}
}

func TestALimitIsLiftedIfALongQueueGoesAtOnce(t *testing.T) {
	knownbug.Shows(t, "new-load-is-held-after-a-brief-delay", "the limit stays", func(t *testing.T) {
		if !isLiftedAfter(t, 600*time.Millisecond, 300*time.Millisecond) {
			t.Error("the limit stays")
		}
	})
}

func TestOriginsFollowMostHoldersAndThoseThatAreALittleSlower(t *testing.T) {
	for name, c := range map[string]struct {
		rates []float64
		want  float64
	}{
		"uneven machines": {[]float64{7, 9, 10, 12, 15}, 7},
		"one sick node":   {[]float64{3, 9, 10, 12, 15}, 9},
		"one slow region": {[]float64{1, 1, 10, 10, 10, 10}, 10},
		"most are slow":   {[]float64{1, 1, 1, 10, 10}, 1},
	} {
		var nodes []Node
		for _, rate := range c.rates {
			nodes = append(nodes, Node{Pacing: wire.Pacing{Runs: wire.Capacity{Rate: uint64(rate * mega)}}, IsHolder: true})
		}
		expectNear(t, name, Follow(nodes, Unlimited, Unlimited), c.want*mega)
	}
}

func TestOriginsThatAreShortGetEqualShares(t *testing.T) {
	expectNear(t, "the share of one that is alone", Share(100, []float64{0, 0}), 100)
	expectNear(t, "that beside modest ones", Share(100, []float64{20, 10}), 70)
	expectNear(t, "that beside a modest and a greedy one", Share(100, []float64{500, 10}), 45)
}

func TestAPaceKeepsItsRateAndSavesUpLittle(t *testing.T) {
	var p Pace
	now, taken := awake.Start, 0
	p.Review(now, mega, false)
	for end := now.Add(10 * time.Second); now < end; now = now.Add(max(p.Wait(now), step)) {
		burst := 0
		for ; p.Wait(now) == 0; burst += 600 {
			p.Spend(now, 600)
		}
		if taken += burst; float64(burst) > 1.1*mega*longestBurst.Seconds() {
			t.Fatalf("a weight of %d went at once", burst)
		}
	}
	expectNear(t, "the weight of ten seconds", float64(taken), 10*mega)
	if p.Review(now, Unlimited, false); p.Wait(now) > 0 {
		t.Error("a write waits, although there is no limit")
	}
}
