package kv

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/calendar"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// From version.HeldTime on, the log holds its time after most voters' clocks have stepped (R41): see calendar.Hold.
//
// A node that has started since then may know no better than to date its commands by the new time, and to close that. So meanwhile
// only the hold's own motions move the logClock. Every other date is a guess (see guess.go), and a closing does nothing.
//
//	formMotion | serial:64 | verdict:64 | old:64 | new:64
//	recordHold | 0:64  ->  serial:64 | verdict:64 | old:64 | new:64 | began:64 | since:64
const (
	formMotion byte = 0x76
	motionSize      = 1 + 4*8

	recordHold byte = 'H'
)

func (m *Machine) holdsTime() bool { return m.Level() >= version.HeldTime }

// Hold implements machine.Machine.
func (m *Machine) Hold() (_ calendar.Hold, isOffered bool) {
	return *m.scripts.clock.hold.Load(), m.holdsTime()
}

// LastDate implements calendar.Past.
func (m *Machine) LastDate() time.Duration { return sinceEpoch(m.scripts.clock.newest.Load()) }

// FirstDeadlineAfter implements calendar.Past. It sees only what is saved.
func (m *Machine) FirstDeadlineAfter(after time.Duration) (first time.Duration) {
	m.state.Scan(machine.Records, indexAt(after.Milliseconds()+1), indexAt(math.MaxInt64), func(entry, _ []byte) bool {
		first = sinceEpoch(min(int64(numberOf(entry)), math.MaxInt64/int64(time.Millisecond)))
		return false
	})
	return first
}

// MoveHold implements machine.Machine.
func (*Machine) MoveHold(m calendar.Motion) []byte {
	return appendWords([]byte{formMotion}, int64(m.Serial), int64(m.Verdict), int64(m.Old), int64(m.New))
}

func (c *logClock) isHeld() bool { return c.hold.Load().IsOn() }

func (c *logClock) loadHold(state machine.Scanner) {
	var h calendar.Hold
	scanRecords(state, recordHold, 0, func(_ uint64, record []byte) bool {
		m := parseMotion(record)
		h = calendar.Hold{Serial: m.Serial, Verdict: m.Verdict, Old: m.Old, New: m.New, Began: timeIn(record, 4), Since: timeIn(record, 5)}
		return false
	})
	c.hold.Store(&h)
}

func appendWords(dst []byte, words ...int64) []byte {
	for _, word := range words {
		dst = binary.BigEndian.AppendUint64(dst, uint64(word))
	}
	return dst
}

func timeIn(words []byte, i int) time.Duration {
	return time.Duration(binary.BigEndian.Uint64(words[8*i:]))
}

func parseMotion(words []byte) calendar.Motion {
	return calendar.Motion{Serial: binary.BigEndian.Uint64(words), Verdict: calendar.Verdict(words[15]), Old: timeIn(words, 2), New: timeIn(words, 3)}
}

type motionOp struct {
	inert
	machine *Machine
	motion  calendar.Motion
}

func (o motionOp) Settle(changes []machine.Mutation) []machine.Mutation {
	m := o.machine
	c := &m.scripts.clock
	before := *c.hold.Load()
	h := before.After(o.motion)
	if h == before || !m.holdsTime() {
		return changes
	}
	c.hold.Store(&h)
	if h.IsOn() {
		newest := c.newest.Load()
		if newest > (h.Old + calendar.MaxStep).Milliseconds() { // A date by the new time was quicker than the witness.
			newest = c.closed.Load()
		}
		c.newest.Store(max(newest, h.Passed().Milliseconds()))
		c.agenda.Forget()
	} else if h.Verdict == calendar.Believed { // A node that wakes may still date a lifetime by the old time: see timeRefusal.
		c.newest.Store(max(c.newest.Load(), (h.New - calendar.MaxStep).Milliseconds()))
	}
	record := appendWords(nil, int64(h.Serial), int64(h.Verdict), int64(h.Old), int64(h.New), int64(h.Began), int64(h.Since))
	return append(changes, m.record(recordHold, 0, record))
}

// heldBack returns a time by which chores may end keys.
func (c *logClock) heldBack(now wire.Time) wire.Time {
	if c.isHeld() {
		now.Wall = min(now.Wall, sinceEpoch(c.newest.Load()))
	}
	return now
}

// mayRevive reports whether a key that is due, and that the log has no room to end, would return if the last step were taken back.
func (c *logClock) mayRevive(deadline, now int64) bool {
	return c.hold.Load().MayTakeBack(sinceEpoch(deadline), sinceEpoch(now))
}

// distrustDate comes first for an op that meets a hold. It leaves the op as an origin in doubt would have sent it.
func (o *op) distrustDate() {
	switch {
	case o.isReap:
		o.time = min(o.time, o.machine.scripts.clock.newest.Load())
	case o.time == 0:
	case o.command.Kind == Write:
		o.guess, o.time, o.doubt = o.time, 0, 0
	default:
		o.doubt = totalDoubt
	}
}

// timeRefusal says why a write may neither give a key a deadline nor look at the time, if it may not. It is for after Order.
func (o *op) timeRefusal() error {
	switch {
	case o.time != 0 && o.clock-o.time <= maxClockLead, o.command.Kind != Write, o.isReap, !o.machine.holdsTime():
		return nil
	case o.time == 0:
		return machine.ErrClocksInDoubt
	}
	return machine.ErrTimeGoingBack // A lifetime would count from the logClock.
}
