package calendar

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// MaxDateError is more than the dates of two simultaneous writes can differ by.
const MaxDateError = 2 * time.Second

// Skew is how far the dates that nodes give to writes are seen to be from the voters' time. A node goes
// by its own clock while that is within calendarSlack. An error that a round trip could explain is not seen.
type Skew struct{ Ahead, Behind time.Duration }

// MaxLateness is the most that NotTooEarly adds to the right time.
func MaxLateness() time.Duration { return slowestReading/2 + maxSlew(readingLife) - dateSlack }

// Unmeasured returns the skew to allow for where nobody has measured it.
func Unmeasured() Skew { return Skew{Ahead: MaxLateness(), Behind: calendarSlack} }

// Union returns a skew that covers both.
func (s Skew) Union(other Skew) Skew {
	return Skew{max(s.Ahead, other.Ahead), max(s.Behind, other.Behind)}
}

// SkewOf returns that of a node whose clock seemed ahead of this node's by an offset, in an exchange of the given length.
func (t TimeOfDay) SkewOf(now wire.Time, offset, roundTrip time.Duration) Skew {
	return t.SkewWithin(Skew{}, now, offset, roundTrip)
}

// SkewWithin is SkewOf if the voters' time may itself be ahead of the Calendar, or behind it, by some play.
func (t TimeOfDay) SkewWithin(play Skew, now wire.Time, offset, roundTrip time.Duration) (skew Skew) {
	ahead := now.Wall + offset - (now.Mono + time.Duration(t.Calendar))
	doubt := roundTrip + time.Millisecond
	least, most := ahead-play.Ahead, ahead+play.Behind
	if max(least, -most) > calendarSlack+doubt { // It goes by the calendar.
		return Skew{}
	}
	if most > doubt {
		skew.Ahead = most + doubt
	}
	if least < -doubt {
		skew.Behind = doubt - least
	}
	return skew
}

// IsRead reports whether the peer's clock counts towards a calendar.
func (l *Link) IsRead(now wire.Time) bool {
	_, ok := l.reading(now, 0, 0)
	return ok
}

// Blur returns that of a Dating, from the links to the voters.
func Blur(now wire.Time, links []*Link, isVoter bool) time.Duration {
	trips, voters := make([]time.Duration, 0, 8), len(links)
	if isVoter {
		trips = append(trips, 0)
		voters++
	}
	for _, l := range links {
		if roundTrip, _, _ := l.Best(); l.IsRead(now) {
			trips = append(trips, roundTrip)
		}
	}
	if len(trips) <= voters/2 {
		return 0
	}
	slices.Sort(trips)
	return trips[voters/2] / 2
}

// readingGap is by how much the ages of the quickest readings at the two ends of a link can differ.
const readingGap = 500 * time.Millisecond

// Lateness returns how late a node at either end may date writes, because its readings are slow or old: see NotTooEarly.
func (l *Link) Lateness(now wire.Time) Skew {
	theirs, ok := l.reading(now, 0, 0)
	if !ok {
		return Skew{}
	}
	// The other end's reading may be somewhat older.
	late := time.Duration(theirs.Latest-theirs.Earliest)/2 + maxSlew(readingGap) - dateSlack
	if roundTrip, _, _ := l.Best(); late <= roundTrip/2 { // as in SkewOf
		return Skew{}
	}
	return Skew{Ahead: late}
}

// LatenessAfter returns how late a node may date writes if it returns now from a silence, in which its readings have aged.
func LatenessAfter(silence time.Duration) Skew {
	const priorAge = time.Second // While exchanges go on, no reading in use is older.
	if silence > readingLife+priorAge {
		return Skew{} // It has no reading left, and gives no dates.
	}
	return Skew{Ahead: max(maxSlew(min(silence+priorAge, readingLife))-dateSlack, 0)}
}

// maxSlew returns how far a time daemon may have moved a clock in an interval. It slews by up to a twelfth.
func maxSlew(interval time.Duration) time.Duration { return interval / 11 }

// NotReached is the counterpart of Passed: a time that the right one is certainly not beyond.
func (t TimeOfDay) NotReached(now wire.Time) wire.Time {
	now = t.Calendar.Correct(now)
	now.Wall = max(now.Wall, now.Mono+time.Duration(t.Latest))
	return now
}
