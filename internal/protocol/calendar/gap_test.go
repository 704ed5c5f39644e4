package calendar

import (
	"testing"
	"time"
)

// A past has one key.
type past struct{ last, deadline time.Duration }

func (p past) LastDate() time.Duration { return p.last }

func (p past) FirstDeadlineAfter(after time.Duration) time.Duration {
	if p.deadline <= after {
		return 0
	}
	return p.deadline
}

func TestWhichGapsMayBeSteps(t *testing.T) {
	const (
		last = time.Duration(rightToday)
		hour = time.Hour
		week = 7 * longOutage
	)
	setBack := Hold{Verdict: Believed, Old: last, New: last - week}
	for name, c := range map[string]struct {
		found, keyEnds, otherClock time.Duration // after the log's last date
		lacksTail                  bool
		logged                     Hold
		mayBeStep                  bool
	}{
		"a night":                        {found: 12 * hour, otherClock: 12 * hour, keyEnds: hour},
		"a week, with a brief key":       {found: week, otherClock: week, keyEnds: hour},
		"a week, with a lasting key":     {found: week, otherClock: week, keyEnds: 2 * week, mayBeStep: true},
		"a week, with a key of days":     {found: week, otherClock: week, keyEnds: week / 2, mayBeStep: true},
		"a week, with unknown keys":      {found: week, otherClock: week, lacksTail: true, mayBeStep: true},
		"a clock before the deadline":    {found: 2 * hour, otherClock: hour / 2, keyEnds: hour, mayBeStep: true},
		"a clock after the deadline":     {found: 2 * hour, otherClock: hour, keyEnds: hour / 2},
		"a clock behind the log":         {found: 2 * hour, otherClock: -hour, keyEnds: hour},
		"all behind the log":             {found: -week, otherClock: -week, mayBeStep: true},
		"all an hour behind":             {found: -hour, otherClock: -hour},
		"most an hour behind":            {found: -hour, mayBeStep: true},
		"behind, as was just believed":   {found: -week, otherClock: -week, logged: setBack},
		"behind, by more than that step": {found: -2 * week, otherClock: -2 * week, logged: setBack, mayBeStep: true},
	} {
		gap := Gap{
			Past: past{last, last + c.keyEnds}, Logged: c.logged, IsWhole: !c.lacksTail,
			Found: last + c.found, Clocks: []time.Duration{last + c.found, last + c.otherClock},
		}
		if _, got := gap.OldTime(); got != c.mayBeStep {
			t.Errorf("%s: it may be a step: %v", name, got)
		}
	}
}
