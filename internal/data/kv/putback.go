package kv

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/putback"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/version"
)

// This file keeps the putback.History, and judges by it the pushes that undo a pop.

// recordPops is numbered by the last command of a slot, and has that slot's events.
const recordPops byte = 'q'

// workPerEvent is for each that a push has had to look at. It is billed, but no allowance need cover it.
const workPerEvent = 4

// popNotes is what an op has to do with the history.
type popNotes struct {
	nonce     []byte // see NamePop
	hasPopped bool
	reply     []byte   // valid until the next op runs
	cleared   []uint64 // the hashes of those keys that the history follows

	restoredDeadline int64 // for a key that a push creates
}

// CheckPutBack refuses a push that this cluster could not judge. Any goroutine may call it.
func (m *Machine) CheckPutBack() error {
	if m.Level() < version.PutBack {
		return fmt.Errorf("ERR unknown command '%s': it needs feature level %d, which `perch upgrade` switches on", putback.Word, version.PutBack)
	}
	return nil
}

// NamePop gives a pop without a token a putback.NewNonce, which takes the token's place in its receipt. It comes just before Meter.
// Any goroutine may call it.
//
//	formNamedPop | nonce:64 | the command
func (m *Machine) NamePop(command, nonce []byte) []byte {
	if m.Level() < version.PutBack {
		return command
	}
	return slices.Concat([]byte{formNamedPop}, nonce, command)
}

func (p *parser) parseNamedPop(command []byte) staged {
	if form := command[numberSize]; form == formNamedPop || isMeter(form) {
		return unreadable{err: errUnreadable}
	}
	parsed := p.parse(command[numberSize:])
	if o := opOf(parsed); o != nil {
		o.nonce = command[1:numberSize]
	}
	return parsed
}

// AsPop returns what undoes a write, if anything may.
func (c *Command) AsPop(args [][]byte) (_ putback.Pop, isPop bool) {
	if c != &writeTransaction {
		return putback.Parse(args)
	}
	var t putback.Transaction
	for command, step := range steps(args) {
		t.Add(step, command.Kind == Read)
	}
	return t.Pop()
}

// judgePutBack reports whether the op may run, as any may that undoes no pop.
func (o *op) judgePutBack() (mayRun bool, work int) {
	receipt, isPush := putback.ReceiptIn(o.token)
	if !isPush || len(o.hashes) != 1 || o.machine.Level() < version.PutBack {
		return true, 0
	}
	verdict := o.machine.pops.Judge(o.hashes[0], receipt, max(o.clock, o.guessedTime()))
	o.restoredDeadline = verdict.Deadline
	return verdict.MayRun, workPerEvent * verdict.Steps
}

// noteCleared is for a key that a command deletes or replaces as a whole, even if it does not exist: a pop may have emptied it.
func (c *call) noteCleared(i int) {
	if c.op.machine.pops.Follows(c.hashes[i]) {
		c.op.cleared = append(c.op.cleared, c.hashes[i])
	}
}

// noteRetyped is for each value that is stored. One of a type that has no pops has replaced the key.
func (c *call) noteRetyped(i int, kind byte) {
	if kind &^= flagLarge; kind == typeString || kind == typeHash {
		c.noteCleared(i)
	}
}

// noteTrimmedAway is for LTRIM. A range that is empty in any long list is a way to delete it. Any other takes some items, as a pop does.
func (c *call) noteTrimmedAway() {
	start, _ := resp.ParseInt(c.args[2])
	stop, _ := resp.ParseInt(c.args[3])
	if start > stop && (start < 0) == (stop < 0) || start == -1 && stop == 0 {
		c.noteCleared(0)
	}
}

// noteRemovedAll is the same for ZREMRANGEBYRANK and its kin.
func (c *call) noteRemovedAll(by measure) {
	from, to := c.args[2], c.args[3]
	switch {
	case by == byRank && string(from) == "0" && string(to) == "-1",
		by == byScore && resp.Is(from, "-INF") && resp.Is(bytes.TrimPrefix(to, []byte("+")), "INF"),
		by == byName && string(from) == "-" && string(to) == "+":
		c.noteCleared(0)
	}
}

// settlePops is for an op that has run. One without an entry or a change has been undone.
func (o *op) settlePops() {
	m := o.machine
	if o.hasPopped && len(o.changes) > 0 && m.Level() >= version.PutBack {
		pop, _ := o.command.AsPop(o.args)
		name := o.token
		if len(name) == 0 {
			name = o.nonce
		}
		for key, receipt := range pop.Receipts(name, o.reply) {
			m.pops.Popped(gate.Hash(key), receipt)
		}
	}
	for i := range o.changes {
		if ch := &o.changes[i]; ch.record == nil && ch.oldDeadline != 0 {
			m.pops.Emptied(ch.hash, ch.oldDeadline)
		}
	}
	if o.entry != nil || len(o.changes) > 0 {
		for _, hash := range o.cleared {
			m.pops.Cleared(hash)
		}
	}
}

// flushPops appends what a FLUSHALL must save.
func (m *Machine) flushPops(changes []machine.Mutation) []machine.Mutation {
	m.pops = putback.History{}
	if m.Level() < version.PutBack {
		return changes
	}
	return append(changes, dropAllRecords(recordPops))
}

// savePops ends a slot.
func (m *Machine) savePops(changes []machine.Mutation) []machine.Mutation {
	number := uint64(m.batch.current())
	if record := m.pops.TakeRecord(number); len(record) > 0 {
		changes = append(changes, m.record(recordPops, number, record))
	}
	if through := m.pops.Forget(uint64(m.horizon)); through != 0 {
		changes = append(changes, dropRecords(recordPops, 0, through+1))
	}
	return changes
}

func loadPops(state machine.Scanner) (history putback.History) {
	scanRecords(state, recordPops, 0, func(number uint64, record []byte) bool {
		history.Load(number, record)
		return true
	})
	return history
}

// LeavesTokenUnused reports whether the log has turned a push away for want of room, so that it may run if it is sent again.
func LeavesTokenUnused(reply []byte) bool { return bytes.Equal(reply, replyTokensFull) }
