package kv

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/version"
)

// An origin prepares a command by what it has applied so far, and so may guess wrongly. From version.Revised
// on, the log then defers the command (see machine.Deferral), and its origin prepares it better:
//
//   - A command that passes its allowance comes again with the largest.
//   - A read or a WATCH that meets an overdue key comes again with its keys marked, so that it may end them.
//   - A write that meets a key which only may be due comes again as it is: see dueTime.
//   - A command that lacks an input comes again with new ones: see inputs.go.
const (
	// formResent stands in place of formMetered before a write that was deferred. Its origin has set
	// aside all of a script's allowance, so the log's own account neither lowers that nor pays for it.
	formResent byte = 0x25

	// formResume | connection:64
	formResume byte = 0x7c
)

const recordSuspended byte = 'P'

// replyDeferred reaches a client only if its read went through the log alone.
var replyDeferred = []byte("-NOLEASE the read went through the log, and must be sent again\r\n")

// suspensions has the connections whose commands are being deferred, each with the first such command. On disk:
//
//	recordSuspended | connection:64  ->  number:64
type suspensions map[uint64]number

func loadSuspensions(state machine.Scanner) suspensions {
	suspended := suspensions{}
	scanRecords(state, recordSuspended, 0, func(connection uint64, value []byte) bool {
		suspended[connection] = number(binary.BigEndian.Uint64(value))
		return true
	})
	return suspended
}

// mayBeDeferred is false for a formWaryRead, which has its own way back to its origin.
func (o *op) mayBeDeferred() bool {
	return o.meter >= formMetered && o.meter != formWaryRead && o.machine.isRevised()
}

// deferralBeforeRun comes before Order, so that the op has no effect at all. It returns nil if the op may run.
func (o *op) deferralBeforeRun() *machine.Deferral {
	if !o.mayBeDeferred() {
		return nil
	}
	_, follows := o.machine.suspended[o.connection]
	lacksInputs := !follows && o.lacksInputs()
	if !follows && !lacksInputs && !o.meetsKeyThatItMayNotEnd() {
		return nil
	}
	return &machine.Deferral{Connection: o.connection, Follows: follows, LacksInputs: lacksInputs}
}

// deferOverdraft is for an op that has passed its allowance. Only its origin would know that of a read which no other node runs.
func (o *op) deferOverdraft(granted int) {
	if o.allowance < maxWork && o.runsEverywhere() && o.mayBeDeferred() {
		o.deferral = &machine.Deferral{Connection: o.connection, Outgrew: o.allowance == granted}
	}
}

// suspend appends what a deferral must save.
func (m *Machine) suspend(changes []machine.Mutation, d *machine.Deferral) []machine.Mutation {
	if d == nil || d.Connection == 0 || d.Follows {
		return changes
	}
	m.suspended[d.Connection] = m.batch.current()
	changes = append(changes, slotRecord(appendNumber(nil, recordSuspended, d.Connection), m.batch.current()))
	const sweepEvery = 1024
	if len(m.suspended)%sweepEvery == 0 {
		changes = m.sweepSuspensions(changes)
	}
	return changes
}

// keptSuspensions is how many of the newest stale ones are spared, from version.Shares on. A node may be cut off for longer than
// tokens last, and not have ended. It has told its clients that the writes behind a deferred one will not run, and still sends those.
const keptSuspensions = 1 << 15

// sweepSuspensions forgets the connections whose nodes ended before they could resume them.
func (m *Machine) sweepSuspensions(changes []machine.Mutation) []machine.Mutation {
	through := m.horizon
	if m.Level() >= version.Shares {
		stale := slices.DeleteFunc(slices.Collect(maps.Values(m.suspended)), func(n number) bool { return n > m.horizon })
		if len(stale) <= keptSuspensions {
			return changes
		}
		slices.Sort(stale)
		through = stale[len(stale)-keptSuspensions-1]
	}
	for _, connection := range slices.Sorted(maps.Keys(m.suspended)) {
		if m.suspended[connection] <= through {
			changes = resumeOp{machine: m, connection: connection}.Settle(changes)
		}
	}
	return changes
}

// PrepareAgain implements machine.Machine.
func (m *Machine) PrepareAgain(command []byte, d machine.Deferral) []byte {
	parsed := m.parse(command)
	defer m.loopParser.recycle(parsed)
	again := bytes.Clone(WithoutInputs(command)) // The log has it.
	switch {
	case d.LacksInputs: // It has met nothing yet.
	case opOf(parsed).command.Kind == Write:
		again[0] = formResent
	default:
		again[0] = formEndingRead
	}
	binary.BigEndian.PutUint16(again[5:], math.MaxUint16)
	if d.Outgrew {
		askForAllWork(again)
	}
	return again
}

// Resume implements machine.Machine.
func (m *Machine) Resume(connection uint64) []byte { return appendNumber(nil, formResume, connection) }

type resumeOp struct {
	inert
	machine    *Machine
	connection uint64
}

func (o resumeOp) Settle(changes []machine.Mutation) []machine.Mutation {
	delete(o.machine.suspended, o.connection)
	return append(changes, o.machine.record(recordSuspended, o.connection, nil))
}
