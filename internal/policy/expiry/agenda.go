package expiry

import (
	"math/bits"
	"sync/atomic"
	"time"
)

// These are in milliseconds, as are all times of day in this file.
const (
	// Step is the usual least distance between two closings. A read of a key that has just fallen due may wait that long.
	Step = 10

	// span is how much time the agenda covers. A key that lives longer is on disk before its deadline comes near.
	span = 1 << 17

	// lookAhead is more than a round of chores and the longest stop time together.
	lookAhead = 1000

	// maxJump is how far the clocks may jump without holding closings back.
	maxJump = 2000
)

// An Agenda tells the leader which times are worth closing (R33): those at which a key may fall due.
// An idle cluster whose deadlines are far away then logs nothing. A time that it has in vain
// costs a slot, and one that it lacks makes reads of that key slow. No answer depends on it.
//
// It also withholds closings after the clocks have jumped. One closing ends any number of keys for good, so
// a second in which most voters' clocks are a year ahead would end every key with a TTL. After a jump, and
// after a start, keys therefore end by the leader's paced chore alone, until no deadline is long past.
//
// The loop calls Next and Allows, and the applier all else. The zero value allows no closing.
type Agenda struct {
	// There is a bit for each millisecond in (from, from+span).
	ring [span / 64]atomic.Uint64
	from atomic.Int64

	// ceiling is the most by which a closing's time may exceed the monotonic clock. It is zero while closings are withheld.
	ceiling atomic.Int64
}

// Note takes a deadline that a key has been given.
func (a *Agenda) Note(deadline int64) {
	if from := a.from.Load(); deadline > from && deadline < from+span {
		word, bit := a.word(deadline), uint64(1)<<(deadline%64)
		if word.Load()&bit == 0 {
			word.Or(bit)
		}
	}
}

func (a *Agenda) word(at int64) *atomic.Uint64 { return &a.ring[at%span/64] }

// Next returns the first time in (after, through] at which a key may fall due, or zero.
func (a *Agenda) Next(after, through int64) int64 {
	from := a.from.Load()
	through = min(through, from+span-1)
	for at := max(after, from) + 1; at <= through; at += 64 - at%64 {
		if rest := a.word(at).Load() >> (at % 64); rest != 0 {
			if at += int64(bits.TrailingZeros64(rest)); at <= through {
				return at
			}
			break
		}
	}
	return 0
}

// Allows reports whether a time may be closed when the monotonic clock reads mono.
func (a *Agenda) Allows(through int64, mono time.Duration) bool {
	ceiling := a.ceiling.Load()
	return ceiling != 0 && through-mono.Milliseconds() <= ceiling
}

// Withholds reports whether keys must end without closings.
func (a *Agenda) Withholds() bool { return a.ceiling.Load() == 0 }

// Forget follows a change of the whole state. That is like a start.
func (a *Agenda) Forget() { a.ceiling.Store(0) }

// Review is called a few times a second. first returns the earliest saved deadline
// in (after, through] that is not closed, or zero.
func (a *Agenda) Review(now int64, mono time.Duration, first func(after, through int64) int64) {
	a.moveTo(now - maxJump)
	end := now + lookAhead
	deadline := first(0, end)
	hasJumped := !a.Allows(now, mono)
	if hasJumped && deadline != 0 && deadline < now-maxJump {
		a.ceiling.Store(0)
		return
	}
	a.ceiling.Store(now - mono.Milliseconds() + maxJump)

	// Each deadline needs a time on the agenda within a Step after it. Each search of the disk passes a Step or more.
	for covered := int64(0); deadline != 0; deadline = first(covered, end) {
		covered = max(deadline, covered+Step, a.from.Load()+1)
		a.Note(covered)
		for next := a.Next(covered, covered+Step); next != 0 && covered < end; next = a.Next(covered, covered+Step) {
			covered = next
		}
	}
}

// moveTo drops the times up to a new start. A start that goes back a little is only the jitter of measuring clocks.
func (a *Agenda) moveTo(from int64) {
	old := a.from.Load()
	if from < old-maxJump || from >= old+span {
		for i := range a.ring {
			a.ring[i].Store(0)
		}
	} else if from <= old {
		return
	} else {
		for at := a.Next(old, from); at != 0; at = a.Next(at, from) {
			a.word(at).And(^(uint64(1) << (at % 64)))
		}
	}
	a.from.Store(max(from, 0))
}
