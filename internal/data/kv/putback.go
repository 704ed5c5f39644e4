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

// This file keeps the putback.History, and judges by it the pushes that undo a pop. From version.HeldPops on,
// that has only the pops without a holder's name, such as those of 0.11's edges. escrow.go has the others.

// recordPops is numbered by the last command of a slot, and has that slot's events.
const recordPops byte = 'q'

// workPerEvent is for each that a push has had to look at. It is billed, but no allowance need cover it.
const workPerEvent = 4

// popNotes is what an op has to do with the history and the escrow.
type popNotes struct {
	nonce     []byte // see NamePop
	heldName  []byte // the holder and the number of formHeldPop
	hasPopped bool
	reply     []byte   // valid until the next op runs
	cleared   []uint64 // the hashes of those keys that the history follows

	escrow           *escrowNotes // usually nil
	hasRenamedSource bool         // see follows

	restoredDeadline int64 // for a key that a push creates
}

// CheckPutBack refuses a push that this cluster could not judge. Any goroutine may call it.
func (m *Machine) CheckPutBack() error {
	if m.Level() < version.PutBack {
		return fmt.Errorf("ERR unknown command '%s': it needs feature level %d, which `perch upgrade` switches on", putback.Word, version.PutBack)
	}
	return nil
}

// NamePop gives a pop without a token its ID. It comes just before Meter. Any goroutine may call it.
// Below version.HeldPops it gets the nonce instead, which takes the token's place in its receipt:
//
//	formNamedPop | nonce:64 | the command
func (m *Machine) NamePop(command []byte, id putback.ID, nonce []byte) []byte {
	if m.Level() < version.PutBack {
		return command
	}
	if m.Level() >= version.HeldPops {
		return heldPop(command, id)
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
	if !isPush || !o.isJudged() {
		return true, 0
	}
	verdict := o.machine.pops.Judge(o.hashes[0], receipt, max(o.clock, o.guessedTime()))
	o.restoredDeadline = verdict.Deadline
	return verdict.MayRun, workPerEvent * verdict.Steps
}

// isJudged is for an op whose token has a receipt.
func (o *op) isJudged() bool { return len(o.hashes) == 1 && o.machine.Level() >= version.PutBack }

// undoesPops reports whether the op is a return, or stands in for one.
func (o *op) undoesPops() bool {
	_, isPush := putback.ReceiptIn(o.token)
	return o.isReturn() || isPush && o.isJudged() && o.machine.Level() < version.HeldPops
}

// noteCleared is for a key that a command deletes or replaces as a whole, even if it does not exist: a pop may have emptied it.
func (c *call) noteCleared(i int) {
	if c.op.follows(c.keys[i]) {
		c.op.noteKeyEvent(keyEvent{kind: keyCleared, key: c.keys[i]})
	}
	c.noteClearedHash(i)
}

// noteWrittenWhole is for a key that gets a whole new value. Its held elements stay unless the command is meant to replace what it had.
func (c *call) noteWrittenWhole(i int, replaces bool) {
	if replaces {
		c.noteCleared(i)
	} else {
		c.noteClearedHash(i)
	}
}

// noteEmptied is noteCleared for a command that works on one kind of collection.
func (c *call) noteEmptied(kind putback.Kind) {
	if c.op.follows(c.keys[0]) {
		c.op.noteKeyEvent(keyEvent{kind: keyTrimmedAway, key: c.keys[0], trimmed: kind})
	}
	c.noteClearedHash(0)
}

// noteClearedHash tells only the history.
func (c *call) noteClearedHash(i int) {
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
		c.noteEmptied(putback.OfList)
	}
}

// noteRemovedAll is the same for ZREMRANGEBYRANK and its kin.
func (c *call) noteRemovedAll(by measure) {
	from, to := c.args[2], c.args[3]
	switch {
	case by == byRank && string(from) == "0" && string(to) == "-1",
		by == byScore && resp.Is(from, "-INF") && resp.Is(bytes.TrimPrefix(to, []byte("+")), "INF"),
		by == byName && string(from) == "-" && string(to) == "+":
		c.noteEmptied(putback.OfSortedSet)
	}
}

// settlePops is for an op that has run. One without an entry or a change has been undone.
func (o *op) settlePops(changes []machine.Mutation) []machine.Mutation {
	m, isHeld := o.machine, false
	if o.escrow != nil || o.hasPopped {
		changes, isHeld = o.settleEscrow(changes)
	}
	if o.hasPopped && !isHeld && len(o.changes) > 0 && m.Level() >= version.PutBack {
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
	return changes
}

// flushPops appends what a FLUSHALL must save.
func (m *Machine) flushPops(changes []machine.Mutation) []machine.Mutation {
	m.pops = putback.History{}
	if m.Level() < version.PutBack {
		return changes
	}
	if m.escrow.Clear(); m.Level() >= version.HeldPops {
		changes = append(changes, dropAllRecords(putback.Record))
	}
	return append(changes, dropAllRecords(recordPops))
}

// savePops ends a slot.
func (m *Machine) savePops(changes []machine.Mutation) []machine.Mutation {
	m.shedEscrow()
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
