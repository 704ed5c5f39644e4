package kv

import (
	"sync"

	"github.com/perchdb/perch/internal/machine"
)

// blanks are machines without a state. One is enough to parse a command, and to estimate one that looks at no value.
var blanks = sync.Pool{New: func() any {
	m := new(Machine)
	m.loopParser.machine = m
	return m
}}

// maxEarlySize keeps a large command from being parsed once more for nothing.
const maxEarlySize = 4 << 10

// estimateEarly spares the loop the estimate of a command such as a plain SET, whose cost no state can change.
func (q *quote) estimateEarly(blank *Machine) {
	if len(q.command) > maxEarlySize {
		return
	}
	own := q.machine
	q.machine = blank
	if q.parse(); q.op != nil && q.op.costsTheSameInAnyState() && !own.looksForOverdueKeys(q.op) {
		q.early = q.Estimate(machine.Glance)
	}
	q.Shelve()
	q.machine = own
}

func (o *op) costsTheSameInAnyState() bool {
	if o.command.Keys.Step == 0 { // a transaction or a script, among others
		return false
	}
	if o.retry.final { // Its origin judges it by the quota.
		return false
	}
	return o.blind() || tariffOf(o.command, o.args).perByte == 0
}

// hasEarlyEstimate is false while some writes must wait, since that estimate has counted no lifetimes, and found no turn.
func (q *quote) hasEarlyEstimate() bool {
	return q.early.Known && !q.machine.brake.IsOn() && !q.machine.turns.IsOn()
}
