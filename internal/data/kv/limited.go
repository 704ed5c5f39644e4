package kv

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/batch"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A Limit is where a restore stops. The zero Limit allows everything.
type Limit struct {
	Position *uint64   // of the last write to run
	Time     time.Time // the first write that is dated later does not run, nor any after it
}

// Allows reports whether a write with the given position and date is within the limit.
func (l Limit) Allows(position uint64, date time.Time) bool {
	if l.Position != nil && position > *l.Position {
		return false
	}
	return l.Time.IsZero() || !date.After(l.Time)
}

// A Limited is a machine that runs a log up to a limit, and ignores the rest.
//
// The limit may lie inside a batch. That cannot be cut beforehand, since only
// running a command shows whether it takes a position: a repeat under ONCE takes none.
type Limited struct {
	*Machine

	// Flushes are the positions of the FLUSHALLs and FLUSHDBs that it has run.
	Flushes []uint64

	// Undated is the position of the first write that has run although it may be later than the limit's time, or zero.
	// A write has no date if its node was in doubt about the clocks.
	Undated uint64

	limit  Limit
	isPast bool // it has run every write that was acknowledged before the limit's time
	isLate bool // it has met a write that is dated after the limit
}

// NewLimited takes over a machine that is not beyond the limit.
func NewLimited(m *Machine, limit Limit) *Limited {
	l := &Limited{Machine: m, limit: limit}
	m.hasStopped = l.HasStopped
	return l
}

// HasStopped reports whether the limit has been reached.
func (l *Limited) HasStopped() bool {
	return l.isLate || !l.limit.Allows(l.stream.last+1, time.Time{})
}

func (m *Machine) stopsHere() bool { return m.hasStopped != nil && m.hasStopped() }

// Pass says that the log which has run so far ended at about the given time.
func (l *Limited) Pass(end time.Time) {
	l.isPast = end.After(l.limit.Time)
	if !l.isPast {
		l.Undated = 0
	}
}

// Parse implements machine.Machine.
func (l *Limited) Parse(command []byte) machine.Op {
	return &limitedOp{Op: l.Machine.Parse(command), machine: l, commands: slices.Collect(batch.Commands(command))}
}

func (l *Limited) stopsBefore(command []byte) bool {
	if l.HasStopped() || l.limit.Time.IsZero() {
		return l.HasStopped()
	}
	parsed := l.parse(command)
	if o := opOf(parsed); o != nil && o.command.Kind == Write {
		l.judge(o.time)
	}
	l.loopParser.recycle(parsed)
	return l.isLate
}

// judge takes the date of the next write, in milliseconds.
func (l *Limited) judge(date int64) {
	switch {
	case time.UnixMilli(date).After(l.limit.Time):
		l.isLate = true
	case date != 0:
		l.Undated = 0
	case l.isPast:
		l.isLate = true
	case l.Undated == 0:
		l.Undated = l.stream.last + 1
	}
}

func (l *Limited) isFlush(command []byte) bool {
	o := opOf(l.parse(command))
	return o != nil && o.command.Keys == everything
}

type limitedOp struct {
	machine.Op
	machine  *Limited
	commands [][]byte
	ran      int
}

func (o *limitedOp) Apply(slot wire.Slot, wantReply bool, changes []machine.Mutation) (machine.Result, []machine.Mutation) {
	l, command := o.machine, o.commands[o.ran]
	if l.stopsBefore(command) {
		if o.ran > 0 {
			changes = l.endBatch(changes)
		}
		return machine.Result{}, changes
	}
	o.ran++
	isFlush := o.Footprint().Total && l.isFlush(command)
	before := l.stream.last
	result, changes := o.Op.Apply(slot, wantReply, changes)
	if isFlush && l.stream.last > before {
		l.Flushes = append(l.Flushes, l.stream.last)
	}
	return result, changes
}
