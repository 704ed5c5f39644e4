package calendar

import "time"

// A step of most voters' clocks may be a fault or its correction, and nothing tells which at first. So there are two times for a
// while. The log holds its own time to the earlier, and refuses whatever the two disagree on (R41).
//
// The log's results rest on this file, so its rules and constants are part of version.HeldTime.

const (
	// MaxStep is the largest step that is believed at once.
	MaxStep = 2 * time.Second

	// A step is believed once it has lasted for as long as it is large, within these bounds.
	shortestHold = 10 * time.Second
	longestHold  = 10 * time.Minute

	// For this long after that, the time is expected to go back. Otherwise a true correction would leave a doubt for ever.
	probation = 24 * time.Hour
)

// A Verdict is what has been made of a step.
type Verdict uint8

const (
	Undone   Verdict = iota // the clocks have gone back, or never stepped
	Held                    // neither time is believed
	Believed                // the new time counts
)

// A Hold is what the log knows of the last step. Its times are since 1970.
type Hold struct {
	Serial  uint64 // counts the changes of Verdict
	Verdict Verdict

	// Old is the time of the last motion as the clocks would have had it without the step, and New as they have it.
	Old, New time.Duration

	// Began is Old as of the first motion, and Since as of the last that changed the size of the step.
	Began, Since time.Duration
}

// A Motion is a node's word on a step, for the log.
type Motion struct {
	Serial   uint64 // of the Hold that its maker knew
	Verdict  Verdict
	Old, New time.Duration
}

// IsOn reports whether time is held.
func (h Hold) IsOn() bool { return h.Verdict == Held }

// Step returns how far the clocks have gone forward.
func (h Hold) Step() time.Duration { return h.New - h.Old }

// Passed returns a time that has passed whichever of the two is right.
func (h Hold) Passed() time.Duration { return min(h.Old, h.New) - calendarSlack }

// Left returns how much longer the step must last to be believed.
func (h Hold) Left() time.Duration {
	return max(min(max(h.Step().Abs(), shortestHold), longestHold)-(h.Old-h.Since), 0)
}

// MayTakeBack reports whether a deadline has passed only by a step that was believed, and that may yet prove wrong.
func (h Hold) MayTakeBack(deadline, now time.Duration) bool {
	return h.Verdict == Believed && deadline > now-h.Step() && deadline <= h.New+probation
}

// After returns the Hold that follows a motion. One whose maker had missed a verdict changes nothing.
func (h Hold) After(m Motion) Hold {
	switch {
	case m.Serial != h.Serial, m.Verdict != Held && !h.IsOn():
		return h
	case !h.IsOn():
		return Hold{Serial: h.Serial + 1, Verdict: Held, Old: m.Old, New: m.New, Began: m.Old, Since: m.Old}
	case m.Verdict != Held:
		h.Serial++
		h.Verdict = m.Verdict
		if m.Verdict == Believed { // The clocks may have gone back since the last motion.
			h.New = min(h.New, m.New)
		}
		return h
	case m.Old < h.Old:
		return h
	case (m.New - m.Old - h.Step()).Abs() > MaxStep:
		h.Since = m.Old
	}
	h.Old, h.New = m.Old, m.New
	return h
}
