package kv

import (
	"encoding/binary"
	"math"
	"sync/atomic"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/policy/expiry"
	"github.com/perchdb/perch/internal/protocol/calendar"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// These are in milliseconds.
const (
	// maxClockLag is how far a command's own date may be behind the clock and still be raised.
	// Below version.Revised, one that is further behind sets the clock back.
	maxClockLag = 60_000

	// maxClockLead is how far the clock may be ahead of the voters' before the leader sets it back. A date
	// cannot do that, since one that has been long on its way looks just the same.
	maxClockLead = 3_000

	// totalDoubt goes with a date that is only a guess.
	totalDoubt = math.MaxInt32
)

// A logClock is the state's time. It comes from the dates in the log alone, so it is the same on every node.
//
// A command is dated by its origin, and one from far away reaches the log after commands with later dates.
// A token bucket that stored TIME would refill twice for each step back. So the clock has the newest date so far.
//
// Scripts see it as TIME, keys end by it, and no lifetime counts from before it. Below version.Mended
// it serves only for TIME, and only scripts move it.
type logClock struct {
	// Local reads look at these too. Invariant: closed <= newest.
	newest atomic.Int64
	closed atomic.Int64 // see closing.go
	saved  savedClock

	hold atomic.Pointer[calendar.Hold] // never nil: see hold.go

	isSteady atomic.Bool // no date sets it back, but only the chore

	agenda expiry.Agenda // Nodes differ in it, and no result depends on it.
}

// A savedClock is on disk as follows. The closed time is left out while it is zero.
//
//	recordClock  ->  newest:64 | closed:64
type savedClock struct{ newest, closed int64 }

func parseClock(record []byte) (c savedClock) {
	if len(record) >= 8 {
		c.newest = int64(binary.BigEndian.Uint64(record))
	}
	if len(record) >= 16 {
		c.closed = int64(binary.BigEndian.Uint64(record[8:]))
	}
	return c
}

func loadClock(state machine.Scanner) (saved savedClock) {
	state.Scan(machine.Records, []byte{recordClock}, []byte{recordClock + 1}, func(_, record []byte) bool {
		saved = parseClock(record)
		return false
	})
	return saved
}

// SavedClosedTime is Machine.ClosedTime for a state on disk.
func SavedClosedTime(state machine.Scanner) int64 { return loadClock(state).closed }

func (c *logClock) load(state machine.Scanner) {
	c.saved = loadClock(state)
	c.newest.Store(c.saved.newest)
	c.closed.Store(c.saved.closed)
	c.loadHold(state)
}

func (c *logClock) save(changes []machine.Mutation, spare *spare) []machine.Mutation {
	present := savedClock{c.newest.Load(), c.closed.Load()}
	if c.saved == present {
		return changes
	}
	c.saved = present
	record := appendNumber(spare.take(numberSize+8), recordClock, uint64(present.newest))
	if present.closed != 0 {
		record = binary.BigEndian.AppendUint64(record, uint64(present.closed))
	}
	return append(changes, machine.Mutation{Space: machine.Records, Key: record[:1:1], Value: record[1:]})
}

// raise returns what the clock says once it has been shown a date.
func (c *logClock) raise(date int64) int64 {
	if newest := c.newest.Load(); date < newest && (newest-date <= maxClockLag || c.isSteady.Load()) {
		return newest
	}
	return date
}

// at is raise for a date that is zero if it is not known.
func (c *logClock) at(date int64) int64 {
	if date == 0 {
		return c.newest.Load()
	}
	return c.raise(date)
}

// moveTo seldom stores, since every reader would then miss its cache.
func (c *logClock) moveTo(time int64) {
	if time != c.newest.Load() {
		c.newest.Store(time)
	}
}

// earlyDate is the time that the op's origin vouches for, or zero.
func (o *op) earlyDate() int64 {
	if o.doubt == totalDoubt {
		return 0
	}
	return max(o.time-o.doubt, 0)
}

// dueTime returns the time by which the op must not find a key alive.
//
// Where the voters are far, its date is later than what its origin vouches for. A key that is due between the two may be neither
// ended nor shown. So the op comes again, until the leader has closed that time.
func (o *op) dueTime() int64 {
	clock := &o.machine.scripts.clock
	if o.doubt != totalDoubt && o.machine.scripts.closesTime() {
		return clock.at(o.time)
	}
	return clock.at(o.earlyDate())
}

// orderTime is Order's part.
func (o *op) orderTime() {
	m := o.machine
	clock := &m.scripts.clock
	switch {
	case m.isMended():
		o.clock = clock.at(o.earlyDate())
		if o.marksKeys() {
			clock.moveTo(o.clock)
		}
		if o.runsScripts {
			o.toldTime = o.clock
		}
	case o.runsScripts:
		o.toldTime = clock.raise(o.time)
		if o.command.Kind == Write && o.time != 0 {
			clock.newest.Store(o.toldTime)
			o.others = clock.save(o.others, &m.spare)
		}
	}
}

// now is the time from which the op's lifetimes count, or zero if it has no date.
func (o *op) now() int64 {
	if o.time == 0 {
		return 0
	}
	return max(o.time, o.clock)
}

// redateEntry lets a consumer of the stream work out the same deadlines as the op has.
func (o *op) redateEntry() {
	if o.entry != nil && o.now() != o.time {
		o.entry = appendRedated(nil, o.entry, o.now())
	}
}

func appendRedated(dst, entry []byte, time int64) []byte {
	_, size := cutTime(entry)
	return append(binary.AppendUvarint(dst, uint64(time)), entry[size:]...)
}

// readersNow is the time of a read outside the log: its arrival, or the logClock if that is later.
func (c *call) readersNow() int64 {
	if c.op != nil { // Another node has forwarded it.
		return c.scripts.clock.at(c.op.time)
	}
	return c.scripts.clock.at(c.clock().Wall.Milliseconds())
}

// toldTime returns what TIME says in a script, in milliseconds.
func (c *call) toldTime() int64 {
	if c.isLogged() {
		return c.op.toldTime
	}
	if c.localTime == 0 {
		c.localTime = c.readersNow()
	}
	return c.localTime
}

// The last field is there only if it is not zero.
//
//	formSetClock | from:64 | to:64 | cleared:64
const (
	formSetClock byte = 0x7d
	setClockSize      = numberSize + 8
)

// chores sets the clock back once the voters' clocks have been. No key has a deadline before oldest.
//
// To set the closed time back would revive the closed keys. So it stays until all of them are cleared away.
func (c *logClock) chores(now wire.Time, oldest int64) [][]byte {
	from, to, closed := c.newest.Load(), now.Wall.Milliseconds(), c.closed.Load()
	isCleared := closed != 0 && closed < oldest
	if to <= 0 || from-to <= maxClockLead || from == closed && !isCleared {
		return nil
	}
	chore := setClockCommand(from, to)
	if isCleared {
		chore = binary.BigEndian.AppendUint64(chore, uint64(closed))
	}
	return [][]byte{chore}
}

// idleChores brings up a clock that no write has moved for long. A node that starts would take that time for a gap: see calendar.Gap.
func (c *logClock) idleChores(now wire.Time) [][]byte {
	from, to := c.newest.Load(), now.Wall.Milliseconds()
	if from == 0 || to-from <= calendar.MaxIdle.Milliseconds() {
		return nil
	}
	return [][]byte{setClockCommand(from, to)}
}

func setClockCommand(from, to int64) []byte {
	return binary.BigEndian.AppendUint64(appendNumber(nil, formSetClock, uint64(from)), uint64(to))
}

// A setClock is either chore. It does nothing if a date has moved the clock meanwhile.
type setClock struct {
	inert
	clock             *logClock
	from, to, cleared int64
}

func (c *logClock) parseSetClock(command []byte) setClock {
	s := setClock{clock: c, from: int64(numberOf(command)), to: int64(binary.BigEndian.Uint64(command[numberSize:]))}
	if len(command) > setClockSize {
		s.cleared = int64(binary.BigEndian.Uint64(command[setClockSize:]))
	}
	return s
}

func (s setClock) Order(number) {
	c := s.clock
	if c.newest.Load() != s.from || c.isHeld() {
		return
	}
	if c.closed.Load() == s.cleared {
		c.closed.Store(min(s.cleared, s.to))
	}
	c.newest.Store(max(s.to, c.closed.Load()))
}
