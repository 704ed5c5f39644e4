package kv

import (
	"bytes"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/calendar"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A node that doubts the time dates no command, and the logClock may have stood still for long. So it refuses those
// that name a key which is overdue by its best guess. But it can look only at the keys that it has applied, and that
// a command declares. From version.Timed on, the guess goes with the command, and the log refuses the rest.
//
// A guess never ends a key, and never moves the logClock.

var replyDeadlineInDoubt = []byte("-NOLEASE too few of the voters' clocks are seen to agree to tell whether a key has expired\r\n")

// IsDeadlineInDoubt reports whether the log has refused a read for a key that may or may not have expired.
func IsDeadlineInDoubt(reply []byte) bool { return bytes.Equal(reply, replyDeadlineInDoubt) }

// Doubt returns by how much true time may be before a command's date. Pass it to ForScripts. Any goroutine may call it.
//
// That is totalDoubt if the date is a guess, as a read's may be. For a write without a date, it is more by the guess.
func (m *Machine) Doubt(date wire.Time, dating calendar.Dating, now wire.Time) time.Duration {
	switch {
	case dating.InDoubt(now) && date.Wall != 0:
		return totalDoubt * time.Millisecond
	case dating.InDoubt(now) && m.Level() >= version.Timed:
		return totalDoubt*time.Millisecond + max(dating.Suspect(now).Wall, 0).Truncate(time.Millisecond)
	}
	return date.Wall - dating.NotTooLate(now).Wall
}

// takeDoubt undoes Doubt, in milliseconds.
func (o *op) takeDoubt(doubt int64) {
	if doubt > totalDoubt {
		o.guess = doubt - totalDoubt
	} else {
		o.doubt = doubt
	}
}

// guessedTime returns the time by which a key seems overdue to an op that may not end it, or zero.
func (o *op) guessedTime() int64 {
	guess := o.guess
	if o.doubt == totalDoubt {
		guess = o.time
	} else if o.doubt > 0 && o.runsScripts && o.marksKeys() && o.machine.scripts.closesTime() {
		guess = o.dueTime() // It has been deferred for its declared keys, but a script may name others.
	}
	if guess == 0 || o.blind() || o.machine.Level() < version.Timed {
		return 0
	}
	return guess
}

// namesDoubtfulKey is for a write that has ended its overdue keys, and has not run.
func (o *op) namesDoubtfulKey() bool {
	guess := o.guessedTime()
	if guess == 0 || o.command.Kind != Write {
		return false
	}
	for i, key := range o.keys {
		if o.machine.passedDeadline(key, o.hashes[i], guess) != 0 {
			return true
		}
	}
	return false
}

// refuseInDoubt leaves a write without any effect. Its origin refuses it, and those behind it on its connection.
func (o *op) refuseInDoubt(why error) {
	o.entry, o.changes = nil, nil
	o.deferral = &machine.Deferral{Connection: o.connection, Refusal: why}
}
