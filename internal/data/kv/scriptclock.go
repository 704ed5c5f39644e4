package kv

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/perchdb/perch/internal/machine"
)

// maxScriptLag is how far, in milliseconds, a script's own date may be behind and still be raised. If it is
// further behind, the voters' clocks have been set back, and TIME must not stand still until they catch up.
const maxScriptLag = 60_000

// A scriptClock keeps the TIME of scripts from going back in log order.
//
// A command is dated by its origin, and one from far away reaches the log after commands with later dates.
// A token bucket that stored TIME would refill twice for each step back. So TIME is the newest date of any
// script so far. Like the cache, the clock changes in Order. Lifetimes still count from a command's own date.
type scriptClock struct {
	newest atomic.Int64 // local reads look at it too
}

func (c *scriptClock) load(state machine.Scanner) {
	c.newest.Store(0)
	state.Scan(machine.Records, []byte{recordScriptTime}, []byte{recordScriptTime + 1}, func(_, record []byte) bool {
		c.newest.Store(int64(binary.BigEndian.Uint64(record)))
		return false
	})
}

// raise returns the TIME of a script with the given date.
func (c *scriptClock) raise(date int64) int64 {
	if newest := c.newest.Load(); date < newest && newest-date <= maxScriptLag {
		return newest
	}
	return date
}

// orderTime is Order's part. A read's date is only a guess, and so does not move the clock.
func (o *op) orderTime() {
	clock := &o.machine.scripts.clock
	o.toldTime = clock.raise(o.time)
	if o.command.Kind != Write || o.time == 0 || o.toldTime == clock.newest.Load() {
		return
	}
	clock.newest.Store(o.toldTime)
	record := binary.BigEndian.AppendUint64(nil, uint64(o.toldTime))
	o.others = append(o.others, machine.Mutation{Space: machine.Records, Key: []byte{recordScriptTime}, Value: record})
}

// toldTime returns what TIME says in a script, in milliseconds.
func (c *call) toldTime() int64 {
	if c.isLogged() {
		return c.op.toldTime
	}
	if c.localTime == 0 {
		c.localTime = c.scripts.clock.raise(c.now())
	}
	return c.localTime
}
