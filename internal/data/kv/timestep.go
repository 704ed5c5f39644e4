package kv

import (
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/protocol/version"
)

// A connection answers the TIME in a transaction itself. But a repeat under ONCE must tell the first copy's. So from
// version.Timed on, such a transaction gets one more step at its end, whose reply the log keeps with the others.
var timeStep = Command{"TIME", Read, 1, noKeys, runTimeStep}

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
	return c.reply(resp.AppendInt(c.out, now))
}

// CutKeptTime takes that step's reply off the end of some replies. The time is zero if it is not known.
func CutKeptTime(replies []byte) (others []byte, kept time.Duration) {
	var last []byte
	for rest := replies; len(rest) > 0; {
		last, rest = resp.CutReply(rest)
	}
	others = replies[:len(replies)-len(last)]
	if last[0] != ':' { // The token was another transaction's.
		return others, 0
	}
	millis, _ := resp.ParseInt(last[1 : len(last)-2])
	return others, time.Duration(millis) * time.Millisecond
}
