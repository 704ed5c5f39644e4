package kv

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/batch"
	"github.com/perchdb/perch/internal/protocol/calendar"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A Limit is where a restore stops. The zero Limit allows everything.
type Limit struct {
	Position *uint64   // of the last write to run
	Time     time.Time // see Cut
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

	limit Limit
	Cut

	statedSkew bool // The cluster had that level when the last span began.
}

// NewLimited takes over a machine that is not beyond the limit.
func NewLimited(m *Machine, limit Limit) *Limited {
	l := &Limited{Machine: m, limit: limit, Cut: Cut{time: limit.Time}, statedSkew: m.statesSkew()}
	m.hasStopped = l.HasStopped
	return l
}

// Enter comes before the writes of a span. One that was on its way while the level was raised states
// no skew, and may be in the next span. So what writes state is enough only from the span after that.
func (l *Limited) Enter(span Span) {
	span.isSkewStated, l.statedSkew = l.statedSkew, l.statesSkew()
	l.Cut.Enter(span)
}

// HasStopped reports whether the limit has been reached.
func (l *Limited) HasStopped() bool {
	return l.isMade || !l.limit.Allows(l.stream.last+1, time.Time{})
}

func (m *Machine) stopsHere() bool { return m.hasStopped != nil && m.hasStopped() }

// Parse implements machine.Machine.
func (l *Limited) Parse(command []byte) machine.Op {
	return &limitedOp{Op: l.Machine.Parse(command), machine: l, commands: slices.Collect(batch.Commands(command))}
}

func (l *Limited) stopsBefore(command []byte) bool {
	if !l.WantsMore() {
		return l.HasStopped()
	}
	parsed := l.parse(command)
	if o := opOf(parsed); o != nil && o.command.Kind == Write {
		l.judge(o, l.stream.last)
	}
	l.loopParser.recycle(parsed)
	return l.HasStopped()
}

// Skim shows a machine that has stopped the dates of a later entry.
func (l *Limited) Skim(command []byte) {
	for c := range batch.Commands(command) {
		l.stopsBefore(c)
	}
}

// CheckStart is for a saved state of which nothing says that it is from before the limit's time. It goes by the dates
// of the writes, and reports false if one of the last is later. Any other that is not clearly earlier puts the cut in doubt.
func (l *Limited) CheckStart(state machine.Scanner) (mayBeEarly bool) {
	const lastWrites = 10_000 // Dates need not rise, so one is too few. A clock that was wrong long ago must not count.
	s := &l.stream
	l.isInDoubt = s.last > 0 && s.first > s.last // They are all trimmed.
	mayBeEarly = true
	var sure uint64 // The trimmed writes are no clearer than the first that is left.
	scanEntries(state, s.first, func(e *savedEntry) bool {
		var b body
		b.parse(e.body)
		late := time.UnixMilli(b.time).Sub(l.limit.Time)
		switch {
		case b.time != 0 && late > 0 && s.last-e.position <= lastWrites:
			mayBeEarly = false
		case b.time == 0, late > -calendar.Unmeasured().Behind:
			l.doubt(sure)
		case late < -longestDelay:
			l.isInDoubt = false
		}
		sure = e.position
		return mayBeEarly
	})
	return mayBeEarly
}

// longestDelay is how long CheckStart takes a write to be on its way to the leader, at most.
const longestDelay = time.Hour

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
		for _, later := range o.commands[o.ran+1:] {
			l.stopsBefore(later)
		}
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
