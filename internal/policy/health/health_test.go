package health

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	ms   = time.Millisecond
	step = 10 * ms
)

func admitted() *Standing {
	s := &Standing{}
	s.Observe(step, 0)
	return s
}

// untilChange observes a holder that is late for the first part of each period.
// It returns how long its standing takes to change, or zero if a minute does not.
func untilChange(s *Standing, late, period time.Duration, weight Weight) time.Duration {
	was := s.Admitted()
	for now := time.Duration(0); now < time.Minute; now += step {
		if now%period < late {
			s.Observe(step, weight)
		} else {
			s.Observe(step, 0)
		}
		if s.Admitted() != was {
			return now + step
		}
	}
	return 0
}

func probation(s *Standing) time.Duration { return untilChange(s, 0, time.Hour, 0) }

func TestNewHolderNeedsOnlyToCatchUp(t *testing.T) {
	var s Standing
	if untilChange(&s, time.Hour, time.Hour, 1) != 0 || s.AdmittedFor() != 0 {
		t.Fatal("admitted while behind")
	}
	if got := probation(&s); got != step {
		t.Errorf("admitted after %v, want at once", got)
	}
	if s.Observe(time.Second, 0); s.AdmittedFor() != time.Second {
		t.Errorf("admitted for %v, want 1s", s.AdmittedFor())
	}
}

func TestWhoIsBarred(t *testing.T) { // R10
	for _, c := range []struct {
		name         string
		late, period time.Duration
		weight       Weight
		within       time.Duration // zero for never
	}{
		{"one spike", barLimit, time.Hour, 1, 0},
		{"a spike now and then", 300 * ms, 5 * time.Second, 1, 0},
		{"always late", time.Hour, time.Hour, 1, barLimit + step},
		{"always very late", time.Hour, time.Hour, 3, barLimit/3 + step},
		{"a brief freeze every second", 200 * ms, time.Second, 1, 5 * time.Second},
	} {
		if got := untilChange(admitted(), c.late, c.period, c.weight); got > c.within || (got == 0) != (c.within == 0) {
			t.Errorf("%s: barred after %v, want within %v (zero is never)", c.name, got, c.within)
		}
	}
}

// outage makes a holder late until it is barred.
func outage(s *Standing) { untilChange(s, time.Hour, time.Hour, 1) }

func TestProbationGrowsWhileAHolderFlaps(t *testing.T) {
	s := admitted()
	for _, want := range []time.Duration{briefProbation, chronicProbation, 2 * chronicProbation, 4 * chronicProbation, longestProbation, longestProbation} {
		outage(s)
		s.Bar() // is no second offence
		if got := probation(s); got != want {
			t.Errorf("probation took %v, want %v", got, want)
		}
	}
	s.Observe(time.Minute, 0)
	outage(s)
	if got := probation(s); got != briefProbation {
		t.Errorf("after a good spell, probation took %v, want %v", got, briefProbation)
	}
}

func TestStutterIsNoSingleOutage(t *testing.T) {
	s := admitted()
	untilChange(s, 200*ms, time.Second, 1)
	if got := probation(s); got != chronicProbation {
		t.Errorf("probation took %v, want %v", got, chronicProbation)
	}
}

func TestRelapseRestartsProbation(t *testing.T) {
	s := admitted()
	s.Bar()
	if got := untilChange(s, 2*relapseLimit, briefProbation, 1); got != 0 {
		t.Errorf("a holder that stutters is readmitted after %v", got)
	}
}

func TestFalseStartsLengthenProbation(t *testing.T) {
	s := admitted()
	s.Bar()
	untilChange(s, 2*relapseLimit, briefProbation, Late)
	if got := probation(s); got < chronicProbation-briefProbation {
		t.Errorf("probation took %v, want about %v", got, chronicProbation)
	}
}

func TestAnOutvotedGrantorGivesWay(t *testing.T) {
	s := admitted()
	for range 3 {
		outage(s)
		probation(s)
	}
	outage(s)
	for _, want := range []bool{false, true} {
		s.Observe(chronicProbation/2, Punctual)
		s.Outvoted()
		if s.Observe(step, Punctual); s.Admitted() != want {
			t.Errorf("admitted is %v, want %v", s.Admitted(), want)
		}
	}
}

func TestTimelineLag(t *testing.T) {
	var line Timeline
	line.Note(awake.Time(100*ms), 10)
	line.Note(awake.Time(200*ms), 20)
	line.Note(awake.Time(300*ms), 20)
	for slot, want := range map[wire.Slot]time.Duration{9: 400 * ms, 10: 300 * ms, 19: 300 * ms, 20: 0, 21: 0} {
		if got := line.Lag(awake.Time(500*ms), slot); got != want {
			t.Errorf("a peer at slot %d lags by %v, want %v", slot, got, want)
		}
	}
	line.Note(awake.Time(600*ms), 15) // a new ballot
	if behind, level := line.Lag(awake.Time(700*ms), 9), line.Lag(awake.Time(700*ms), 15); behind != 100*ms || level != 0 {
		t.Errorf("after falling back, lags are %v and %v, want 100ms and 0", behind, level)
	}
}

func TestTimelineIsBoundedYetShowsALongLag(t *testing.T) {
	var line Timeline
	for slot := range wire.Slot(time.Minute / step) {
		line.Note(awake.Time(time.Duration(slot)*step), slot)
	}
	if kept, lag := len(line.points), line.Lag(awake.Time(time.Minute), 0); kept > 300 || lag < 2*time.Second {
		t.Errorf("it keeps %d points and shows a lag of %v", kept, lag)
	}
}

// onALine has its nodes at these distances from the first.
var onALine = Distances(func(a, b wire.NodeID) time.Duration {
	at := map[wire.NodeID]time.Duration{"west": 0, "middle": 30 * ms, "east": 70 * ms}
	return (at[a] - at[b]).Abs()
})

func TestHeardWaitsForTheLongestDetour(t *testing.T) {
	if got := onALine.Heard("middle", "west", nil); got != 30*ms {
		t.Errorf("with no responders: %v, want 30ms", got)
	}
	if got := onALine.Heard("middle", "west", []wire.NodeID{"east", "west"}); got != 110*ms {
		t.Errorf("by way of east: %v, want 110ms", got)
	}
}

func TestLeaderCostIsTheWorstLatencyAndHalfTheMean(t *testing.T) {
	// Writes from west, middle and east take 140, 80 and 140 ms through middle.
	if got := onALine.LeaderCost("middle", []wire.NodeID{"west", "middle", "east"}); got != 200*ms {
		t.Errorf("the cost is %v, want 200ms", got)
	}
}
