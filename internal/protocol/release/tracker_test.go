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

// write returns the needs of a write to the keys named by each byte of keys.
func write(audience *roster.Audience, keys string) Needs {
	needs := Needs{Audiences: []*roster.Audience{audience}}
	for _, key := range []byte(keys) {
		needs.Hashes = append(needs.Hashes, uint64(key))
	}
	return needs
}

func trackerOf(log ...Needs) *Tracker[int] {
	t := NewTracker[int]()
	for i, needs := range log {
		t.Add(wire.Slot(i+1), needs, i+1)
	}
	return t
}

// drain does what a replica does after Advance.
func drain(t *Tracker[int]) (released, settled []int) {
	for {
		if slot, ok := t.NextSettled(); ok {
			settled = append(settled, slot)
		} else if slot, ok := t.NextReleased(); ok {
			released = append(released, slot)
		} else {
			return released, settled
		}
	}
}

func with(needs Needs, change func(*Needs)) Needs {
	change(&needs)
	return needs
}

func tied(n *Needs) { n.Ties = []uint64{7} }

// In each log, far has yet to receive slot 1.
func TestNothingPassesASlotThatWaits(t *testing.T) {
	both := []*roster.Audience{narrow, wide}
	for name, log := range map[string][]Needs{
		"another range":            {write(wide, "a"), write(narrow, "b")},
		"a no-op":                  {write(wide, "a"), {}},
		"the same key":             {write(wide, "a"), write(narrow, "a")},
		"a chain of keys":          {write(wide, "a"), write(narrow, "abb"), write(narrow, "b")},
		"a tie":                    {with(write(wide, "a"), tied), with(write(narrow, "b"), tied)},
		"a write to both ranges":   {{Audiences: both}},
		"R8, R15: behind a change": {write(wide, ""), write(narrow, "ac"), write(narrow, "d"), {}},
		"one that comes after all": {write(wide, "a"), write(narrow, "b"), {AfterAll: true}},
	} {
		tracker := trackerOf(log...)
		tracker.Advance(receipts(9, 0), 0, wire.Time{}, 0)
		if released, settled := drain(tracker); released != nil || settled != nil {
			t.Errorf("%s: released %v and settled %v before far caught up", name, released, settled)
		}
		tracker.Advance(receipts(9, 9), 0, wire.Time{}, 0)
		released, settled := drain(tracker)
		if len(settled) != len(log) || !slices.IsSorted(settled) || len(released) != len(log) || released[0] != 1 {
			t.Errorf("%s: released %v and settled %v", name, released, settled)
		}
	}
}

// In each log all slots are released, and slot 1 is of a user that has no turn for now.
func TestWhatMayRunBeforeASlotThatIsReleased(t *testing.T) {
	for _, test := range []struct {
		name        string
		log         []Needs
		early, late []int // carried out before that user's turn, and from then on
	}{
		{"another key", []Needs{write(wide, "a"), write(narrow, "b")}, []int{2}, []int{1}},
		{"a no-op", []Needs{write(wide, "a"), {}}, []int{2}, []int{1}},
		{"not the same key", []Needs{write(wide, "a"), write(narrow, "a")}, nil, []int{1, 2}},
		{"nor a chain of keys", []Needs{write(wide, "a"), write(narrow, "abb"), write(narrow, "b")}, nil, []int{1, 2, 3}},
		{"nor a tie", []Needs{with(write(wide, "a"), tied), with(write(narrow, "b"), tied)}, nil, []int{1, 2}},
		{"nor one that comes after all", []Needs{write(wide, "a"), {AfterAll: true}, write(narrow, "b")}, []int{3}, []int{1, 2}},
		{"nothing, if it is a wall", []Needs{{Wall: true}, write(narrow, "b"), {}}, nil, []int{1, 2, 3}},
	} {
		test.log[0].User = 1
		tracker := trackerOf(test.log...)
		tracker.Advance(receipts(9, 9), 0, wire.Time{}, 0)
		if first, _ := tracker.PeekReleased(); first != 1 {
			t.Fatalf("%s: slot %d has the first turn", test.name, first)
		}
		tracker.Rest()
		early, tooSoon := drain(tracker)
		tracker.EndRest()
		late, settled := drain(tracker)
		if !slices.Equal(early, test.early) || !slices.Equal(late, test.late) {
			t.Errorf("%s: ran %v and then %v, want %v and then %v", test.name, early, late, test.early, test.late)
		}
		if tooSoon != nil || len(settled) != len(test.log) || !slices.IsSorted(settled) {
			t.Errorf("%s: settled %v and then %v", test.name, tooSoon, settled)
		}
	}
}

func TestNothingPassesAStopTime(t *testing.T) {
	stamped := write(narrow, "a")
	stamped.StopTime = 100 * ms
	tracker := trackerOf(stamped, write(narrow, "b"))
	tracker.Advance(receipts(9, 9), 0, wire.Time{}, ms)
	if released, _ := drain(tracker); released != nil {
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
		stamped := write(narrow, "a")
		stamped.StopTime = start.Wall + test.stopIn
		tracker := trackerOf(stamped, write(narrow, "a"))
		after := func(d time.Duration, received wire.Slot) (time.Duration, int) {
			left := tracker.Advance(receipts(received, 0), 0, wire.Time{Mono: start.Mono + d, Wall: start.Wall + d}, test.bound)
			released, _ := drain(tracker)
			return left, len(released)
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
	stamped := write(wide, "a")
	stamped.StopTime = time.Hour
	tracker := trackerOf(stamped, write(wide, "b"))
	tracker.Advance(reports{}.evidence(), 1, wire.Time{}, ms)
	if released, _ := drain(tracker); !slices.Equal(released, []int{1}) {
		t.Errorf("released %v, want [1]", released)
	}
}

var anyNeeds = rapid.Custom(func(t *rapid.T) Needs {
	audience := rapid.SampledFrom([]*roster.Audience{narrow, wide}).Draw(t, "audience")
	needs := write(audience, rapid.StringMatching("[a-e]{0,2}").Draw(t, "keys"))
	needs.User = uint32(rapid.IntRange(0, 2).Draw(t, "user"))
	needs.Chain = rapid.SampledFrom([]uint32{0, 0, 1, 'a'}).Draw(t, "chain") // The last is also a key's hash.
	switch rapid.IntRange(0, 9).Draw(t, "kind") {
	case 4:
		return Needs{}
	case 5:
		needs.Audiences = []*roster.Audience{narrow, wide}
	case 6:
		needs.Ties = []uint64{7}
	case 7:
		needs.AfterAll = true
	case 8:
		needs.Wall = true
	}
	return needs
})

// waitsFor restates the comments on Needs, for one pair of slots.
func waitsFor(later, earlier Needs) bool {
	shared := slices.ContainsFunc(slices.Concat(later.Hashes, later.Ties), func(hash uint64) bool {
		return slices.Contains(earlier.Hashes, hash) || slices.Contains(earlier.Ties, hash)
	})
	chained := later.Chain != 0 && later.Chain == earlier.Chain
	return shared || chained || earlier.Wall || later.AfterAll
}

// naive knows, the slow way, which slots may be carried out.
type naive struct {
	log      []Needs
	released map[int]bool
	settled  int
}

func (n *naive) due(slot int, evidence *Evidence) bool {
	needs := n.log[slot-1]
	for i, earlier := range n.log[:slot-1] {
		if !n.released[i+1] && waitsFor(needs, earlier) {
			return false
		}
	}
	for i, earlier := range n.log[:slot] {
		uncleared := func(a *roster.Audience) bool { return evidence.Cleared(a, 0) < wire.Slot(i+1) }
		if slices.ContainsFunc(earlier.Audiences, uncleared) {
			return false
		}
	}
	return !n.released[slot]
}

func (n *naive) check(t *rapid.T, tracker *Tracker[int], evidence *Evidence) {
	tracker.Advance(evidence, 0, wire.Time{}, 0)
	released, settled := drain(tracker)
	for _, slot := range released {
		if !n.due(slot, evidence) {
			t.Fatalf("slot %d is released too soon, or twice", slot)
		}
		n.released[slot] = true
	}
	for _, slot := range settled {
		if n.settled++; slot != n.settled || !n.released[slot] {
			t.Fatalf("slot %d is settled out of turn", slot)
		}
	}
	for slot := 1; slot <= len(n.log); slot++ {
		if n.due(slot, evidence) || n.released[n.settled+1] {
			t.Fatalf("slot %d is kept from release, or slot %d from settling", slot, n.settled+1)
		}
	}
}

func TestSlotsAreReleasedNoSoonerAndNoLaterThanDue(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tracker, model := NewTracker[int](), &naive{released: map[int]bool{}}
		var ofH, ofFar wire.Slot
		for range 12 {
			for _, needs := range rapid.SliceOfN(anyNeeds, 0, 4).Draw(t, "chosen") {
				model.log = append(model.log, needs)
				tracker.Add(wire.Slot(len(model.log)), needs, len(model.log))
			}
			ofH += wire.Slot(rapid.IntRange(0, 6).Draw(t, "h"))
			ofFar += wire.Slot(rapid.IntRange(0, 2).Draw(t, "far"))
			model.check(t, tracker, receipts(ofH, ofFar))
		}
		model.check(t, tracker, receipts(99, 99))
		if left := len(tracker.unsettled) + len(tracker.queues) + len(tracker.unreleased) + tracker.last.Len() + tracker.chains.Len(); left != 0 {
			t.Fatalf("an idle tracker keeps %+v", tracker)
		}
	})
}
