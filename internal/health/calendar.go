package health

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/wire"
)

const (
	// calendarSlack is more than the error of measuring a clock across an ocean.
	calendarSlack = 250 * time.Millisecond

	// readingLife is how long a reading of a peer's clock counts. It outlasts a takeover or a
	// restart, and is too short for this node's monotonic clock to drift by the slack.
	readingLife = 10 * time.Second

	// An exchange that took longer than this, as across a pause, says too little to count.
	slowestReading = time.Second
)

// A Calendar tells the time of day as most voters have it. Keys expire by it, so that
// a minority whose clocks are an hour out neither ends any ban nor lengthens one. No
// promise about the order of reads and writes rests on it.
//
// It is what the wall clock would read when the monotonic one reads zero, so a step of
// this node's own wall clock does not move it. The zero Calendar knows nothing.
type Calendar time.Duration

// NewCalendar takes the median of the voters' clocks: those read over the links and, on a
// voter, its own. Of two in the middle, it takes the nearer to its own. It is zero unless
// a majority has been read.
//
// It is sure if it is right whichever minority of the voters is wrong. That asks more
// than a median of those that are heard, since the wrong ones may be most of them.
func NewCalendar(now wire.Time, links []*Link, voter bool) (c Calendar, sure bool) {
	own, voters := Calendar(now.Wall-now.Mono), len(links)
	var read []Calendar
	if voter {
		read, voters = append(read, own), voters+1
	}
	for _, l := range links {
		if theirs, ok := l.reading(now, own); ok {
			read = append(read, theirs)
		}
	}
	n, minority := len(read), (voters-1)/2
	if 2*n <= voters {
		return 0, false
	}
	slices.Sort(read)
	c = min(max(own, read[(n-1)/2]), read[n/2])
	// Any minority+1 clocks include a right one, so the truth lies between these two.
	return c, c.near(read[minority]) && c.near(read[n-1-minority])
}

func (c Calendar) near(other Calendar) bool { return time.Duration(c-other).Abs() <= calendarSlack }

// reading returns the peer's calendar, by the quickest recent exchange. A queue on one way
// shifts that by half the wait, so own is taken unless they differ by more than the round trip.
func (l *Link) reading(now wire.Time, own Calendar) (theirs Calendar, ok bool) {
	var best sample
	for _, s := range l.samples[:min(l.count, len(l.samples))] {
		if now.Mono-s.at < readingLife && s.roundTrip < slowestReading && (!ok || s.roundTrip < best.roundTrip) {
			best, ok = s, true
		}
	}
	if time.Duration(best.calendar-own).Abs() <= best.roundTrip {
		return own, ok
	}
	return best.calendar, ok
}

// Correct replaces the wall time if it is plainly wrong.
func (c Calendar) Correct(now wire.Time) wire.Time {
	if c != 0 && !c.near(Calendar(now.Wall-now.Mono)) {
		now.Wall = now.Mono + time.Duration(c)
	}
	return now
}
