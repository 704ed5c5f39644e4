package kv

import (
	"bytes"
	"strconv"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/protocol/version"
)

// A connection answers the TIME in a transaction itself. But a repeat under ONCE must tell the first copy's. So from
// version.Timed on, such a transaction gets one more step at its end, whose reply the log keeps with the others.
var timeStep = Command{"TIME", Read, 1, noKeys, runTimeStep}

// timeMark begins that reply from version.MarkedTime on. Before, it was a number like any other.
const timeMark = "TIME "

// lookupStep is Lookup for the steps of a transaction in the log.
func lookupStep(name []byte) *Command {
	command := Lookup(name)
	if command == nil && string(name) == timeStep.Name {
		return &timeStep
	}
	return command
}

// KeepTime adds that step, unless the transaction is full or some node could not run it. Any goroutine may call it.
func (m *Machine) KeepTime(t *Transaction) {
	if m.Level() < version.Timed {
		return
	}
	longer := *t
	if longer.Add(&timeStep, [][]byte{[]byte(timeStep.Name)}) == nil {
		*t = longer
	}
}

// runTimeStep replies with the logClock in milliseconds, or else with its origin's guess if the transaction has no date.
func runTimeStep(c *call) error {
	var now int64
	if o := c.op; o != nil {
		now = max(o.clock, o.guessedTime())
	}
	if c.op != nil && c.op.machine.Level() >= version.MarkedTime {
		return c.reply(resp.AppendStatus(c.out, timeMark+strconv.FormatInt(now, 10)))
	}
	return c.reply(resp.AppendInt(c.out, now))
}

// CutKeptTime takes that step's reply off the end of a transaction's replies, if they have one. They may be those
// of another transaction that has used the same token. The time is zero if it is not known. Any goroutine may call it.
func (m *Machine) CutKeptTime(replies []byte) (others []byte, kept time.Duration, found bool) {
	last := lastOf(replies)
	digits, isMarked := bytes.CutPrefix(last, []byte("+"+timeMark))
	if !isMarked {
		digits, found = bytes.CutPrefix(last, []byte(":"))
	}
	millis, _ := resp.ParseInt(bytes.TrimSpace(digits))
	const year2001 = 1e12 // The first copy may have run just before the level was raised.
	if !isMarked && (!found || m.Level() >= version.MarkedTime && millis < year2001) {
		return replies, 0, false
	}
	return replies[:len(replies)-len(last)], time.Duration(millis) * time.Millisecond, true
}

// endsWithMarkedTime looks at the last bytes first, which saves a walk along most replies.
func endsWithMarkedTime(replies []byte) bool {
	const longest = 32
	mark := []byte("+" + timeMark)
	return bytes.Contains(replies[max(len(replies)-longest, 0):], mark) && bytes.HasPrefix(lastOf(replies), mark)
}

func lastOf(replies []byte) (last []byte) {
	for len(replies) > 0 {
		last, replies = resp.CutReply(replies)
	}
	return last
}
