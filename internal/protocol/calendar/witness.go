package calendar

import "time"

// A Witness notices when most voters' clocks step against this node's monotonic one, and says what the log should make of that.
//
// Only a node that was running before a step can see it. So one witness is enough for a Hold, and the others learn the old time from
// the log. A witness may be mistaken, if its host has hidden a pause from it. Any node that has watched throughout then ends the hold.
//
// The zero value has seen nothing. All times that it is told are on the monotonic clock.
type Witness struct {
	// steady follows the voters' calendar no faster than clocks are slewed. It is zero if this node has none to go by.
	steady       Calendar
	steadyAt     time.Duration
	watchedSince time.Duration // the time of day at which it was first set

	reading Calendar // the last that most voters' clocks have shown
	isFresh bool     // they show it now
	isSure  bool     // and agree on it

	logged     Hold
	loggedAt   time.Duration // when its Serial was first seen
	wasHeld    bool          // this node has seen the one before it on
	fromLogged Calendar      // its old time, or somewhat less, since the log is always behind
}

// NoteLog takes the log's Hold, once a beat.
func (w *Witness) NoteLog(now time.Duration, logged Hold) {
	if logged.Serial != w.logged.Serial {
		w.loggedAt, w.wasHeld, w.fromLogged = now, w.logged.IsOn(), Calendar(logged.Old-now)
	}
	w.logged, w.isFresh, w.isSure = logged, false, false
	w.fromLogged = max(w.fromLogged, Calendar(logged.Old-now))
}

// NotePassed follows NoteLog while the clocks disagree. It takes what a LowerBound has found.
func (w *Witness) NotePassed(now, passed time.Duration) {
	if least := Calendar(passed - now); w.steady != 0 && time.Duration(least-w.steady) > MaxStep {
		w.follow(now, least)
	}
}

// NoteSure follows NoteLog while they agree.
func (w *Witness) NoteSure(now time.Duration, reading Calendar) {
	w.isSure = true
	w.follow(now, reading)
}

func (w *Witness) follow(now time.Duration, reading Calendar) {
	w.reading, w.isFresh = reading, true
	switch {
	case w.steady == 0 && w.logged.IsOn(), w.lagsBehindUndoing(now):
		return
	case w.steady == 0:
		w.steady, w.watchedSince = reading, now+time.Duration(reading)
	case !w.seesStep():
		slew := Calendar(2 * maxSlew(now-w.steadyAt)) // This node's own clocks may be slewed the other way.
		w.steady = min(max(reading, w.steady-slew), w.steady+slew)
	case w.isBelieved(now):
		w.steady = reading
	default:
		return
	}
	w.steadyAt = now
	if w.logged.IsOn() && !w.isBack() && !w.refutes() { // It started after the step, and before it had heard of the hold.
		w.steady = 0
	}
}

func (w *Witness) seesStep() bool {
	return w.steady != 0 && time.Duration(w.reading-w.steady).Abs() > MaxStep
}

// lagsBehindUndoing reports whether a node that has started during a hold may have yet to see the clocks go back.
func (w *Witness) lagsBehindUndoing(now time.Duration) bool {
	return w.steady == 0 && w.wasHeld && w.logged.Verdict == Undone && now < w.loggedAt+readingLife && !w.isBack()
}

// isBelieved reports whether the log has come to believe the step that this node sees. Old readings may have hidden it until after the verdict.
func (w *Witness) isBelieved(now time.Duration) bool {
	if w.logged.Verdict != Believed || w.steadyAt > w.loggedAt+readingLife {
		return false
	}
	sinceVerdict, most := now+time.Duration(w.reading)-w.logged.New, now-min(w.steadyAt, w.loggedAt)
	return sinceVerdict >= -MaxStep && sinceVerdict <= most+maxSlew(most)+MaxStep
}

// isBack reports whether the clocks show the log's old time. That has stood still for any outage, so they may be well beyond it.
func (w *Witness) isBack() bool {
	return time.Duration(w.reading-w.fromLogged).Abs() <= min(w.logged.Step().Abs()/2, longestHold)
}

// refutes reports whether this node has seen the clocks go from the old time to the new without a step.
// It must have watched, before the hold began, for as long as the step is large.
func (w *Witness) refutes() bool {
	step := w.logged.Step()
	beganByNewTime := w.logged.Began + step
	return w.steady != 0 && !w.seesStep() && !w.isBack() && w.watchedSince <= beganByNewTime-step.Abs()
}

// HasWatched reports whether this node would see a step.
func (w *Witness) HasWatched() bool { return w.steady != 0 }

// IsSure reports whether the clocks agree now.
func (w *Witness) IsSure() bool { return w.isSure }

// Confirmation returns the motion that believes what the clocks show now. There is none if that is the old time.
func (w *Witness) Confirmation(now time.Duration, serial uint64) (_ Motion, isNew bool) {
	isBack := w.logged.IsOn() && w.isBack() || w.logged.Verdict == Undone && w.logged.Serial > serial
	return Motion{Serial: serial, Verdict: Believed, New: now + time.Duration(w.reading)}, !isBack
}

// Hold returns the two times as this node has them now. The log may not know of the step yet.
func (w *Witness) Hold(now time.Duration) Hold { return w.logged.After(w.hold(now)) }

// IsHolding reports whether there are two times.
func (w *Witness) IsHolding(now time.Duration) bool {
	return w.logged.IsOn() || w.seesStep() || w.lagsBehindUndoing(now)
}

// hold returns the motion that begins a hold or renews it.
func (w *Witness) hold(now time.Duration) Motion {
	m := Motion{Serial: w.logged.Serial, Verdict: Held, Old: now + time.Duration(w.fromLogged), New: now + time.Duration(w.reading)}
	switch {
	case w.seesStep():
		m.Old = now + time.Duration(w.steady)
	case !w.isSure, w.isBack():
		m.New = m.Old + w.logged.Step()
	}
	return m
}

// Motion returns what this node should put in the log now, if anything. The leader keeps a hold's times up to date.
func (w *Witness) Motion(now time.Duration, isLeader bool) (_ Motion, isDue bool) {
	m := w.hold(now)
	switch {
	case !w.logged.IsOn():
		return m, w.isFresh && w.seesStep()
	case !w.isSure:
		return m, isLeader
	case w.refutes():
		m.Verdict = Believed
	case w.isBack() && !w.seesStep():
		if now-w.loggedAt < MaxStep+together { // This node may have yet to see the step.
			return m, isLeader
		}
		m.Verdict = Undone
	case w.logged.Left() == 0 && w.logged.After(m).Left() == 0:
		m.Verdict = Believed
	default:
		return m, isLeader
	}
	return m, true
}
