package kv

import (
	"encoding/binary"
	"math"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/machine"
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
	newest atomic.Int64 // local reads look at it too
	saved  int64

	isSteady atomic.Bool // no date sets it back, but only the chore
}

func (c *logClock) load(state machine.Scanner) {
	c.saved = 0
	state.Scan(machine.Records, []byte{recordClock}, []byte{recordClock + 1}, func(_, record []byte) bool {
		c.saved = int64(binary.BigEndian.Uint64(record))
		return false
	})
	c.newest.Store(c.saved)
}

func (c *logClock) save(changes []machine.Mutation, spare *spare) []machine.Mutation {
	if c.saved == c.newest.Load() {
		return changes
	}
	c.saved = c.newest.Load()
	record := appendNumber(spare.take(numberSize), recordClock, uint64(c.saved))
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

// earlyDate is the time that the op's origin vouches for, or zero.
func (o *op) earlyDate() int64 {
	if o.doubt == totalDoubt {
		return 0
	}
	return max(o.time-o.doubt, 0)
}

// orderTime is Order's part.
func (o *op) orderTime() {
	m := o.machine
	clock := &m.scripts.clock
	switch {
	case m.isMended():
		o.clock = clock.at(o.earlyDate())
		if o.marksKeys() && o.clock != clock.newest.Load() {
			clock.newest.Store(o.clock)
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
		_, size := binary.Uvarint(o.entry)
		o.entry = append(binary.AppendUvarint(nil, uint64(o.now())), o.entry[size:]...)
	}
}

// toldTime returns what TIME says in a script, in milliseconds.
func (c *call) toldTime() int64 {
	if c.isLogged() {
		return c.op.toldTime
	}
	if c.localTime == 0 {
		c.localTime = c.scripts.clock.raise(c.now())
		c.cramped = c.cramped || c.firstDeadline != 0 && c.needsTheLogsWord(c.firstDeadline)
	}
	return c.localTime
}

// ToldTime returns what TIME has said in the last read's scripts, or zero.
func (r *Reader) ToldTime() time.Duration { return time.Duration(r.call.localTime) * time.Millisecond }

// formSetClock | from:64 | to:64
const (
	formSetClock byte = 0x7d
	setClockSize      = numberSize + 8
)

// chores sets the clock back once the voters' clocks have been.
func (c *logClock) chores(now wire.Time) [][]byte {
	from, to := c.newest.Load(), now.Wall.Milliseconds()
	if to <= 0 || from-to <= maxClockLead {
		return nil
	}
	return [][]byte{binary.BigEndian.AppendUint64(appendNumber(nil, formSetClock, uint64(from)), uint64(to))}
}

// A setClock is that chore. It does nothing if a date has moved the clock meanwhile.
type setClock struct {
	inert
	clock   *logClock
	command []byte
}

func (s setClock) Order(number) {
	to := int64(binary.BigEndian.Uint64(s.command[numberSize:]))
	s.clock.newest.CompareAndSwap(int64(numberOf(s.command)), to)
}
