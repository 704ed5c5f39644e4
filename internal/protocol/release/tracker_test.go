package release

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const ms = time.Millisecond

// receipts returns evidence by which only h and far hold anything up.
func receipts(ofH, ofFar wire.Slot) *Evidence {
	return reports{a: holds(99, h, far), b: holds(99, h, far), h: got(ofH, round), far: got(ofFar, round)}.evidence()
}

func write(audiences ...*roster.Audience) Needs { return Needs{Audiences: audiences} }

func trackerOf(log ...Needs) *Tracker {
	t := NewTracker(0)
	for i, needs := range log {
		t.Add(wire.Slot(i+1), needs)
	}
	return t
}

// In each log, far has yet to receive slot 1.
func TestNothingPassesASlotThatWaits(t *testing.T) {
	for name, log := range map[string][]Needs{
		"another range":          {write(wide), write(narrow)},
		"a no-op":                {write(wide), {}},
		"a write to both ranges": {write(narrow, wide)},
		"several of those":       {write(wide), write(narrow), write(narrow), {}},
	} {
		tracker := trackerOf(log...)
		tracker.Advance(receipts(9, 0), 0, wire.Time{}, 0)
		if tracker.Released() != 0 {
			t.Errorf("%s: released %d before far caught up", name, tracker.Released())
		}
		tracker.Advance(receipts(9, 9), 0, wire.Time{}, 0)
		if int(tracker.Released()) != len(log) {
			t.Errorf("%s: released only %d", name, tracker.Released())
		}
	}
}

func TestNothingPassesAStopTime(t *testing.T) {
	stamped := write(narrow)
	stamped.StopTime = 100 * ms
	tracker := trackerOf(stamped, write(narrow))
	tracker.Advance(receipts(9, 9), 0, wire.Time{}, ms)
	if released := tracker.Released(); released != 0 {
		t.Errorf("released %v before the first slot's stop time", released)
	}
}

func TestStopTimes(t *testing.T) { // R9
	start := wire.Time{Mono: time.Minute, Wall: 1000 * time.Hour} // when R5 holds
	for _, test := range []struct {
		name                string
		stopIn, bound, wait time.Duration
	}{
		{"the stop time and the bound", 100 * ms, 10 * ms, 110 * ms},
		{"the bound alone", -4 * ms, 10 * ms, 6 * ms},
		{"long past", -time.Second, 10 * ms, 0},
		{"a leader whose clock is an hour fast", time.Hour, 10 * ms, 550 * ms},
		{"a node that does not trust its clock", -time.Second, 0, 550 * ms},
	} {
		stamped := write(narrow)
		stamped.StopTime = start.Wall + test.stopIn
		tracker := trackerOf(stamped, write(narrow))
		after := func(d time.Duration, received wire.Slot) (time.Duration, int) {
			left := tracker.Advance(receipts(received, 0), 0, wire.Time{Mono: start.Mono + d, Wall: start.Wall + d}, test.bound)
			return left, int(tracker.Released())
		}
		if left, n := after(-time.Second, 0); left != 0 || n != 0 {
			t.Errorf("%s: before R5 holds, %v is left and %d are released", test.name, left, n)
		}
		if test.wait > 0 {
			after(0, 2)
			if left, n := after(test.wait-1, 2); left != 1 || n != 0 {
				t.Errorf("%s: 1ns too soon, %v is left and %d are released", test.name, left, n)
			}
		}
		if left, n := after(test.wait, 2); left != 0 || n != 2 {
			t.Errorf("%s: after %v, %v is left and %d are released", test.name, test.wait, left, n)
		}
	}
}

func TestAdvanceNamesTheSoonestStop(t *testing.T) {
	stamped := func(stop time.Duration) Needs { return Needs{Audiences: []*roster.Audience{narrow}, StopTime: stop} }
	tracker := trackerOf(stamped(30*ms), stamped(10*ms), stamped(20*ms))
	if left := tracker.Advance(receipts(3, 0), 0, wire.Time{}, ms); left != 11*ms {
		t.Errorf("wake in %v, want 11ms", left)
	}
}

func TestAPeersWordNeedsNoEvidenceOrClock(t *testing.T) {
	stamped := write(wide)
	stamped.StopTime = time.Hour
	tracker := trackerOf(stamped, write(wide))
	tracker.Advance(reports{}.evidence(), 1, wire.Time{}, ms)
	if released := tracker.Released(); released != 1 {
		t.Errorf("released %v, want 1", released)
	}
}

// due finds, the slow way, the slot through which a log may be released.
func due(log []Needs, evidence *Evidence) (slot wire.Slot) {
	for _, needs := range log {
		uncleared := func(a *roster.Audience) bool { return evidence.Cleared(a, 0) <= slot }
		if slices.ContainsFunc(needs.Audiences, uncleared) {
			break
		}
		slot++
	}
	return slot
}

func TestSlotsAreReleasedNoSoonerAndNoLaterThanDue(t *testing.T) {
	anyNeeds := rapid.SampledFrom([]Needs{write(narrow), write(wide), write(narrow, wide), {}})
	rapid.Check(t, func(t *rapid.T) {
		tracker := NewTracker(0)
		var log []Needs
		check := func(evidence *Evidence) {
			tracker.Advance(evidence, 0, wire.Time{}, 0)
			if got, want := tracker.Released(), due(log, evidence); got != want {
				t.Fatalf("released through %d, want %d", got, want)
			}
		}
		var ofH, ofFar wire.Slot
		for range 12 {
			for _, needs := range rapid.SliceOfN(anyNeeds, 0, 4).Draw(t, "chosen") {
				log = append(log, needs)
				tracker.Add(wire.Slot(len(log)), needs)
			}
			ofH += wire.Slot(rapid.IntRange(0, 6).Draw(t, "h"))
			ofFar += wire.Slot(rapid.IntRange(0, 2).Draw(t, "far"))
			check(receipts(ofH, ofFar))
		}
		check(receipts(99, 99))
		if len(tracker.queues)+len(tracker.unreleased) != 0 {
			t.Fatalf("an idle tracker keeps %+v", tracker)
		}
	})
}
