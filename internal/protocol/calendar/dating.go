package calendar

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// Dating is what a node knows of the time of day.
type Dating struct {
	TimeOfDay               // what commands take their time from
	SureUntil time.Duration // on the monotonic clock; zero if it was in doubt when set

	// Play is how far the voters' time may be ahead of the Calendar, or behind it, while some of them are not read.
	Play Skew

	// Blur is half the round trip to a majority of the voters. No error within that can be told from the distance.
	Blur time.Duration
}

// SkewOfDate returns how far a date that this node gives now may be from the voters' time. The time must not be in doubt.
//
// It is zero unless the node's clock is seen to be off, or its readings are so old that it dates late on purpose.
// So the stop of another node adds nothing.
func (d *Dating) SkewOfDate(date, now wire.Time) (skew Skew) {
	ahead, blur := date.Wall-now.Mono-time.Duration(d.Calendar), d.Blur+time.Millisecond
	if most := ahead + d.Play.Behind; most > blur {
		skew.Ahead = most + blur
	}
	if least := ahead - d.Play.Ahead; least < -blur {
		skew.Behind = blur - least
	}
	return skew
}

// InDoubt reports whether the calendar is only a guess. No key is then given a deadline, and only a LowerBound ends any.
func (d Dating) InDoubt(now wire.Time) bool { return now.Mono >= d.SureUntil }

// Due returns the time by which keys end. The wall time is zero while it is in doubt.
func (d Dating) Due(now wire.Time) wire.Time {
	if d.InDoubt(now) {
		return wire.Time{Mono: now.Mono}
	}
	return d.Passed(now)
}

// Overdue is Due for a command that meets a key. It is the true time unless a clock is wrong or the voters are very far.
func (d Dating) Overdue(now wire.Time) wire.Time {
	if d.InDoubt(now) {
		return wire.Time{Mono: now.Mono}
	}
	return d.NotTooLate(now)
}

// Suspect is Overdue, but gives the best guess while the time is in doubt. No key
// may be ended by a guess. A command that meets one which seems overdue is refused instead.
func (d Dating) Suspect(now wire.Time) wire.Time {
	if d.InDoubt(now) {
		return d.Calendar.Correct(now)
	}
	return d.NotTooLate(now)
}

// Date returns the time by which a read may not show a key, and which TIME tells. While the time is in doubt it is a guess.
// No key ends by it: a read waits for the log's word.
func (d Dating) Date(now wire.Time) wire.Time {
	if d.InDoubt(now) {
		return d.Calendar.Correct(now)
	}
	return d.Best(now)
}
