package calendar

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// calendarSlack is more than the error of measuring a clock across an ocean.
	calendarSlack = 250 * time.Millisecond

	// A lifetime is counted from one node's date, and found to be over by another's. Each may
	// be wrong by dateSlack, so that together they shorten it by calendarSlack at most.
	dateSlack = calendarSlack / 2

	// readingLife is how long a reading of a peer's clock counts. It outlasts a takeover or a
	// restart, and is too short for this node's monotonic clock to drift by the slack.
	readingLife = 10 * time.Second

	// An exchange that took longer than this, as across a pause, says too little to count.
	slowestReading = time.Second

	// together is how recently the exchanges that confirm a calendar must all have begun.
	together = slowestReading * 3 / 2
)

// A Calendar tells the time of day as most voters have it. Keys expire by it, so that
// a minority whose clocks are an hour out neither ends any ban nor lengthens one. No
// promise about the order of reads and writes rests on it.
//
// It is what the wall clock would read when the monotonic one reads zero, so a step of
// this node's own wall clock does not move it. The zero Calendar knows nothing.
type Calendar time.Duration

// A TimeOfDay is what the voters' clocks say.
type TimeOfDay struct {
	Calendar Calendar // the best guess

	// The right calendar is within these, whichever minority of the voters is wrong and however
	// the delay of each exchange was split between its two ways.
	Earliest, Latest Calendar
}

// NewCalendar takes the median of the voters' clocks: those read over the links by exchanges that
// began after a time and, on a voter, its own. Of two in the middle, it takes the nearer to its own.
// It is zero unless a majority has been read.
//
// It is sure if it is right whichever minority of the voters is wrong. That asks more
// than a median of those that are heard, since the wrong ones may be most of them.
func NewCalendar(now wire.Time, links []*Link, voter bool, since time.Duration) (_ TimeOfDay, sure bool) {
	own, voters := Calendar(now.Wall-now.Mono), len(links)
	var read, earliest, latest []Calendar
	add := func(r TimeOfDay) {
		read = append(read, r.Calendar)
		earliest = append(earliest, r.Earliest)
		latest = append(latest, r.Latest)
	}
	if voter {
		add(TimeOfDay{own, own, own})
		voters++
	}
	for _, l := range links {
		if theirs, ok := l.reading(now, own, since); ok {
			add(theirs)
		}
	}
	n, minority := len(read), voters/2 // An even number may be split in halves, of which one is wrong.
	if 2*n <= voters {
		return TimeOfDay{}, false
	}
	slices.Sort(read)
	slices.Sort(earliest)
	slices.Sort(latest)
	c := min(max(own, read[(n-1)/2]), read[n/2])
	// Any minority+1 clocks include a right one, so the truth lies between these two.
	sure = c.near(read[minority]) && c.near(read[n-1-minority])
	return TimeOfDay{Calendar: c, Earliest: earliest[n-1-minority], Latest: latest[minority]}, sure
}

func (c Calendar) near(other Calendar) bool { return time.Duration(c-other).Abs() <= calendarSlack }

// IsDisputed reports whether some voter's clock is more than a step away.
func (c Calendar) IsDisputed(now wire.Time, links []*Link) bool {
	return slices.ContainsFunc(links, func(l *Link) bool {
		theirs, ok := l.reading(now, c, 0)
		return ok && time.Duration(theirs.Calendar-c).Abs() > MaxStep
	})
}

// reading returns the peer's calendar, by the quickest recent exchange. A queue on one way
// shifts that by half the wait, so own is taken unless they differ by more than the round trip.
func (l *Link) reading(now wire.Time, own Calendar, since time.Duration) (theirs TimeOfDay, ok bool) {
	var best sample
	for _, s := range l.samples[:min(l.count, len(l.samples))] {
		counts := now.Mono-s.at < readingLife && s.roundTrip < slowestReading && s.at-s.roundTrip >= since
		if counts && (!ok || s.roundTrip < best.roundTrip) {
			best, ok = s, true
		}
	}
	doubt := Calendar(best.roundTrip/2 + maxSlew(now.Mono-best.at))
	theirs = TimeOfDay{best.calendar, best.calendar - doubt, best.calendar + doubt}
	if time.Duration(best.calendar-own).Abs() <= best.roundTrip {
		theirs.Calendar = own
	}
	return theirs, ok
}

// A Confirmer keeps old readings from moving a calendar.
//
// A reading counts for readingLife, so that a voter's restart puts nothing in doubt. But its clock
// may have been mended meanwhile, and another have gone wrong in the same way. The two would look
// like a majority, though they were never wrong together. So a calendar that has moved counts
// only once it is also found by exchanges that all began after it was first seen, and close together.
type Confirmer struct {
	confirmed Calendar

	proposed   Calendar // zero unless one is waiting
	proposedAt time.Duration
}

// Confirms reports whether a calendar that NewCalendar is sure of may be used.
func (k *Confirmer) Confirms(c Calendar, now wire.Time, links []*Link, voter bool) bool {
	if k.confirmed.near(c) {
		k.proposed = 0
		return true
	}
	if !k.proposed.near(c) {
		k.proposed = c
		k.proposedAt = now.Mono
	}
	since := max(k.proposedAt, now.Mono-together)
	fresh, sure := NewCalendar(now, links, voter, since)
	if !sure || !fresh.Calendar.near(c) {
		return false
	}
	*k = Confirmer{confirmed: c}
	return true
}

// Forget follows a reading that NewCalendar is not sure of. A calendar must hold throughout its wait.
func (k *Confirmer) Forget() { k.proposed = 0 }

// Best returns this node's own time, as far as that can be right. Outside [Earliest, Latest] it is provably wrong.
func (t TimeOfDay) Best(now wire.Time) wire.Time {
	now = t.Calendar.Correct(now)
	if t.Latest != 0 && t.Earliest <= t.Latest {
		now.Wall = min(max(now.Wall, now.Mono+time.Duration(t.Earliest)), now.Mono+time.Duration(t.Latest))
	}
	return now
}

// NotTooEarly returns the time from which a lifetime counts. That is the best guess, unless the
// right time may be over dateSlack later.
func (t TimeOfDay) NotTooEarly(now wire.Time) wire.Time {
	now = t.Best(now)
	if t.Latest != 0 {
		now.Wall = max(now.Wall, now.Mono+time.Duration(t.Latest)-dateSlack)
	}
	return now
}

// NotTooLate is its counterpart, for a command that deletes its key if a stated deadline has passed.
func (t TimeOfDay) NotTooLate(now wire.Time) wire.Time {
	now = t.Best(now)
	if t.Earliest != 0 {
		now.Wall = min(now.Wall, now.Mono+time.Duration(t.Earliest)+dateSlack)
	}
	return now
}

// NotTooLateKnowing is NotTooLate for a node that has another way to tell that some time has passed.
func (t TimeOfDay) NotTooLateKnowing(now wire.Time, passed time.Duration) time.Duration {
	return max(t.NotTooLate(now).Wall, min(t.Best(now).Wall, passed+dateSlack))
}

// Passed returns a time that has certainly passed. The leader ends keys by it.
func (t TimeOfDay) Passed(now wire.Time) wire.Time {
	now = t.Calendar.Correct(now)
	now.Wall = min(now.Wall, now.Mono+time.Duration(t.Earliest))
	return now
}

// Correct replaces the wall time if it is plainly wrong.
func (c Calendar) Correct(now wire.Time) wire.Time {
	if c != 0 && !c.near(Calendar(now.Wall-now.Mono)) {
		now.Wall = now.Mono + time.Duration(c)
	}
	return now
}
